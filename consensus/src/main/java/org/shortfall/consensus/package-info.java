/** The sequencer core, free of I/O, threads and clocks. */
@NullMarked
package org.shortfall.consensus;

import org.jspecify.annotations.NullMarked;
