/** Tick conflation, price epochs and freshness. */
@NullMarked
package org.shortfall.prices;

import org.jspecify.annotations.NullMarked;
