/** Load generator, WAN proxy and history checker. */
@NullMarked
package org.shortfall.harness;

import org.jspecify.annotations.NullMarked;
