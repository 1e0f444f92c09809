package org.shortfall.replica.inputs;

import org.shortfall.model.Timing;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Postings;
import org.shortfall.protocol.Translated;

/** The order in which clients' inputs enter the journal. Epochs go before both. */
public enum Priority {
    /** A follower that is further behind than this has lost its clients, so waiting for it would help nobody. */
    LIVE(Timing.LEFT_BEHIND_NS),

    /** Old fills, as from a site that returns or a source that resends. They also wait for a follower that rejoins. */
    BACKLOG(20 * Timing.LEFT_BEHIND_NS);

    private final long givesUpAtLagNs;

    Priority(long givesUpAtLagNs) {
        this.givesUpAtLagNs = givesUpAtLagNs;
    }

    /**
     * A batch is as old as its last trade. A FIX session's batches are always live, because its accounts stay flagged until it
     * has caught up. Only such batches name orders.
     */
    public static Priority of(Body body, long wallNs) {
        LastTrade last = LastTrade.of(body, wallNs);
        return last == null || last.isLive() || isDropCopy(body) ? LIVE : BACKLOG;
    }

    private static boolean isDropCopy(Body body) {
        return (body instanceof Translated translated ? translated.postings() : body) instanceof Postings postings
                && postings.type() == Postings.Type.EXECUTIONS
                && !postings.executions().orders().isBlank();
    }

    boolean waitsFor(long lagNs) {
        return lagNs < givesUpAtLagNs;
    }
}
