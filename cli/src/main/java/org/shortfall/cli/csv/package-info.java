/** Reading, checking and writing CSV files. Nothing here talks to a cluster. */
@NullMarked
package org.shortfall.cli.csv;

import org.jspecify.annotations.NullMarked;
