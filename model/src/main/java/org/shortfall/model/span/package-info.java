/** The contents of a clearing house's SPAN risk parameter file, as the journal stores them. */
@NullMarked
package org.shortfall.model.span;

import org.jspecify.annotations.NullMarked;
