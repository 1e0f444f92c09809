/** A cluster of real node processes on this machine. */
@NullMarked
package org.shortfall.harness.local;

import org.jspecify.annotations.NullMarked;
