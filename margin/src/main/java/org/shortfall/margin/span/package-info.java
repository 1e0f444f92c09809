/** Margin by a clearing house's SPAN file, in exact decimals. It depends on positions and the file, and on no mark. */
@NullMarked
package org.shortfall.margin.span;

import org.jspecify.annotations.NullMarked;
