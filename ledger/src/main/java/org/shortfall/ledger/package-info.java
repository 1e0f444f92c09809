/** A shard's replicated state. */
@NullMarked
package org.shortfall.ledger;

import org.jspecify.annotations.NullMarked;
