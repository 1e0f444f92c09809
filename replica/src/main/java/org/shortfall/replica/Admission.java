package org.shortfall.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.shortfall.model.PeakRate;
import org.shortfall.model.Timing;

/**
 * How many bytes of clients' inputs the leader may journal now. An epoch must wait for every input ahead of it in the
 * journal, so inputs that the ledgers have no time for wait outside, where epochs pass them.
 *
 * <p>A window keeps the leader's own ledger a short queue of work. A follower that lags says so at every beat, with how
 * much it has applied, and the leader then admits a little less than that. So the shard goes at the pace of its slowest
 * ledger, and that one gains.
 */
final class Admission {
    /** The window grows from this, which is about two full batches of fills. */
    static final long LEAST_WINDOW_BYTES = 32 << 10;

    /** Of what a lagging follower applies. It gains by the rest. */
    private static final double GRANTED_SHARE = 0.75;

    /** Of the leader's own best rate. No follower can slow the shard further, however slow it is. */
    private static final double LEAST_SHARE = 0.25;

    /** Of the wait behind epochs. The best rate is reached between them, so allowing for all of it would overfill the queue. */
    private static final double EPOCHS_SHARE = 0.6;

    private record Proposal(long index, long inputBytes, long atNs) {}

    /** What a lagging follower has room for. */
    private static final class Credit {
        long bytes;
        long lagNs;
        long grantedAtNs;
    }

    private final Deque<Proposal> uncommitted = new ArrayDeque<>();
    private final Deque<Proposal> unapplied = new ArrayDeque<>();
    private final Map<Integer, Credit> credits = new HashMap<>();
    private final PeakRate rate;
    private long outstandingBytes;
    private long commitNs;
    private long epochsNs;
    private long longestCommitNs = Timing.commitNs(0);

    Admission(long nowNs) {
        rate = new PeakRate(nowNs);
    }

    void setFarRoundTrip(long roundTripNs) {
        longestCommitNs = Timing.commitNs(roundTripNs);
    }

    /** The work that the epochs in the ledger's queue will take. */
    void setEpochWork(long workNs) {
        epochsNs = (long) (EPOCHS_SHARE * Math.min(workNs, Timing.ROUND_NS));
    }

    /** A follower calls this too, so that it knows its ledger's rate when it comes to lead. */
    void onProgress(long commitIndex, long appliedIndex, long appliedBytes, long nowNs) {
        while (!uncommitted.isEmpty() && uncommitted.element().index <= commitIndex) {
            unapplied.add(uncommitted.remove());
        }
        while (!unapplied.isEmpty() && unapplied.element().index <= appliedIndex) {
            outstandingBytes -= unapplied.remove().inputBytes;
        }
        rate.add(appliedBytes, nowNs);
        commitNs = uncommitted.isEmpty() ? 0 : Math.min(nowNs - uncommitted.element().atNs, longestCommitNs);
        credits.values().removeIf(credit -> nowNs - credit.grantedAtNs >= Timing.SILENCE_NS);
    }

    void onProposed(long index, long inputBytes, long nowNs) {
        if (inputBytes > 0) {
            uncommitted.add(new Proposal(index, inputBytes, nowNs));
            outstandingBytes += inputBytes;
            credits.values().forEach(credit -> credit.bytes -= inputBytes);
        }
    }

    void onLag(int member, Lag lag, long nowNs) {
        long grantedBytes = (long) Math.max(GRANTED_SHARE * lag.appliedBytes(), LEAST_SHARE * peakBytesInBeat());
        Credit credit = credits.computeIfAbsent(member, _ -> new Credit());
        credit.bytes = Math.clamp(credit.bytes + grantedBytes, -windowBytes(), windowBytes());
        credit.lagNs = lag.ns();
        credit.grantedAtNs = nowNs;
    }

    void onLeaderChanged() {
        uncommitted.clear();
        unapplied.clear();
        credits.clear();
        outstandingBytes = 0;
    }

    /** While this is above zero, one more batch of any size may go. */
    long roomBytes(Priority priority) {
        long roomBytes = windowBytes() - outstandingBytes;
        for (Credit credit : credits.values()) {
            roomBytes = priority.waitsFor(credit.lagNs) ? Math.min(roomBytes, credit.bytes) : roomBytes;
        }
        return roomBytes;
    }

    /**
     * The window also allows for the time that inputs wait for their commit, and behind epochs. Otherwise a long wait of
     * either kind would lower the rate, and so the window, and so the rate again.
     */
    private long windowBytes() {
        return Math.max(LEAST_WINDOW_BYTES, rate.over(Timing.QUEUE_NS + commitNs + epochsNs));
    }

    private long peakBytesInBeat() {
        return Math.max(LEAST_WINDOW_BYTES * Timing.BEAT_NS / Timing.QUEUE_NS, rate.over(Timing.BEAT_NS));
    }
}
