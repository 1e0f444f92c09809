/** The least that a durable write can take: a bare message over the same hops, with one fsync. */
@NullMarked
package org.shortfall.harness.floor;

import org.jspecify.annotations.NullMarked;
