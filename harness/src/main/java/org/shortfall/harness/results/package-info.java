/** What a run measured, as load processes record it and as files carry it between hosts. */
@NullMarked
package org.shortfall.harness.results;

import org.jspecify.annotations.NullMarked;
