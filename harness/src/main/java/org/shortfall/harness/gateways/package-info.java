/** Sends fills and ticks as a broker's own systems would: by HTTP, and as FIX drop copies. */
@NullMarked
package org.shortfall.harness.gateways;

import org.jspecify.annotations.NullMarked;
