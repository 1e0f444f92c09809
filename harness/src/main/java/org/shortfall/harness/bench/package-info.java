/** The benchmark's steps, and the whole of it on one machine. */
@NullMarked
package org.shortfall.harness.bench;

import org.jspecify.annotations.NullMarked;
