/** Inputs as rows of named fields, which CSV files and HTTP bodies share. */
@NullMarked
package org.shortfall.model.rows;

import org.jspecify.annotations.NullMarked;
