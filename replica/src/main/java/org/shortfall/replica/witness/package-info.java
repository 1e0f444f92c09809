/** A voter that holds only the journal. */
@NullMarked
package org.shortfall.replica.witness;

import org.jspecify.annotations.NullMarked;
