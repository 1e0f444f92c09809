/** Sends the workload to a cluster through the public client, on schedule, and times the answers. */
@NullMarked
package org.shortfall.harness.drive;

import org.jspecify.annotations.NullMarked;
