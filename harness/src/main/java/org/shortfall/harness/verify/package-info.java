/** Checks a run's answers against the generator's own record and against recomputation. */
@NullMarked
package org.shortfall.harness.verify;

import org.jspecify.annotations.NullMarked;
