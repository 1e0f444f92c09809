package org.shortfall.ledger.snapshot;

import org.shortfall.protocol.ByteReader;

/** A part of the replicated state that saves and restores itself, as a run of small items. */
public interface Section {
    /**
     * Captures the present state. This holds up the shard, so it copies as little as it can. The items are written
     * later, while the state moves on. Equal states must give equal items, since the state hash is taken over them.
     */
    Items freeze();

    /** Reads one item. Items come back in the order in which they were written. */
    void restore(ByteReader item);
}
