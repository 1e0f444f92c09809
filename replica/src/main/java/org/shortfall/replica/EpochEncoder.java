package org.shortfall.replica;

import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.state.PriceChain;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.Epoch;

/** Writes the leader's epochs in the shortest form that the journal's version has. Confined to the price desk's thread. */
final class EpochEncoder {
    private final ReplicaState progress;
    private final PriceChain chain = new PriceChain();
    private long termOfChain = -1;

    EpochEncoder(ReplicaState progress) {
        this.progress = progress;
    }

    byte[] encode(long term, Epoch epoch) {
        Ledger ledger = progress.latest();
        if (ledger == null || !ledger.version().has(RuleChange.PRICES_AS_DELTAS)) {
            return epoch.encode();
        }
        boolean startsChain = term != termOfChain;
        termOfChain = term;
        return chain.encode(epoch, startsChain).encode();
    }
}
