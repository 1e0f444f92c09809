/** Keeps the figures of every account equal to the reference calculation as fills and marks come. */
@NullMarked
package org.shortfall.margin.engine;

import org.jspecify.annotations.NullMarked;
