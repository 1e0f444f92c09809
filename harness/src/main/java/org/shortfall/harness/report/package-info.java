/** Turns merged results into figures, for a person or as JSON. */
@NullMarked
package org.shortfall.harness.report;

import org.jspecify.annotations.NullMarked;
