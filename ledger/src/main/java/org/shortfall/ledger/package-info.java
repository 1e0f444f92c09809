/** Runs a shard's {@linkplain org.shortfall.ledger.state.ShardState state} on threads: workers, reads, sweeps and snapshots. */
@NullMarked
package org.shortfall.ledger;

import org.jspecify.annotations.NullMarked;
