/** Random faults for a local cluster of real processes. */
@NullMarked
package org.shortfall.harness.history.faults;

import org.jspecify.annotations.NullMarked;
