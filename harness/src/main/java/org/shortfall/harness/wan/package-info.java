/** A wide-area network for a loopback cluster: delay, jitter and cuts between its sites. */
@NullMarked
package org.shortfall.harness.wan;

import org.jspecify.annotations.NullMarked;
