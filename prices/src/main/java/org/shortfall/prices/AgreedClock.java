package org.shortfall.prices;

import java.util.OptionalLong;
import org.shortfall.model.Clock;

/** The wall time that most of a shard's clocks show, by which a node dates things. Any thread may read it. */
public final class AgreedClock implements Clock {
    private record Vote(long offsetNs, boolean isSettled) {}

    private final Clock own;
    private volatile Vote vote;

    AgreedClock(Clock own, long offsetNs, boolean isSettled) {
        this.own = own;
        vote = new Vote(offsetNs, isSettled);
    }

    void set(long offsetNs, boolean isSettled) {
        vote = new Vote(offsetNs, isSettled);
    }

    @Override
    public long monotonicNs() {
        return own.monotonicNs();
    }

    /** For what can't wait until the vote is settled. Until then it is the likelier of the clocks that this node has heard. */
    @Override
    public long wallNs() {
        return wallNsAt(monotonicNs());
    }

    long wallNsAt(long monotonicNs) {
        return monotonicNs + vote.offsetNs;
    }

    boolean isSettled() {
        return vote.isSettled;
    }

    /** Empty while this node has heard no peer's clock, or only one, which differs from its own. */
    public OptionalLong settledNs() {
        Vote latest = vote;
        return latest.isSettled ? OptionalLong.of(monotonicNs() + latest.offsetNs) : OptionalLong.empty();
    }
}
