/** Margin rules, the incremental engine and the reference calculation. */
@NullMarked
package org.shortfall.margin;

import org.jspecify.annotations.NullMarked;
