/** Seeded simulation of whole replicas. */
@NullMarked
package org.shortfall.simulator;

import org.jspecify.annotations.NullMarked;
