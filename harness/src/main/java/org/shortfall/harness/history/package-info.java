/** The history checker: clients that record what a real cluster tells them, and hold it to the promises. */
@NullMarked
package org.shortfall.harness.history;

import org.jspecify.annotations.NullMarked;
