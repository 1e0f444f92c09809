/** The shortfall command. */
@NullMarked
package org.shortfall.cli;

import org.jspecify.annotations.NullMarked;
