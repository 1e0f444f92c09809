package org.shortfall.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.shortfall.consensus.Settings;
import org.shortfall.model.PeakRate;
import org.shortfall.model.Timing;

/**
 * How many bytes of clients' inputs the leader may journal now. An epoch must wait for every input ahead of it in the
 * journal, so inputs that the ledgers have no time for wait outside, where epochs pass them.
 *
 * <p>The leader has a window, which keeps its ledger a short queue of work, and so has a follower while it lags. So the shard goes at the pace
 * of its slowest ledger, and that one is always busy and never far behind.
 */
final class Admission {
    /** A window grows from this, which is about two full batches of fills. */
    static final long LEAST_WINDOW_BYTES = 32 << 10;

    /** Of the leader's own best rate. No follower can slow the shard further, however slow it is. */
    private static final double LEAST_SHARE = 0.25;

    /** Of the wait behind an epoch. The best rate is reached between them, so allowing for all of it would overfill the queue. */
    private static final double EPOCHS_SHARE = 0.6;

    private static final long CAPACITY_FADES_OVER_NS = 40 * Timing.FRESH_NS;

    private record Proposal(long bytesBefore, long atNs) {}

    private record Follower(Pace pace, long heardAtNs) {}

    /** The entries with inputs that some member may not have applied, by index. */
    private final NavigableMap<Long, Proposal> proposals = new TreeMap<>();

    private final Map<Integer, Follower> followers = new HashMap<>();
    private final IntToLongFunction roundTripsNs;

    /** It soon follows a shard that has slowed, so a follower's pace and the floor go by it. */
    private final PeakRate rate;

    /** It lasts from one burst to the next, so that the leader's window is open when that comes, or until it proves too high. */
    private PeakRate capacity;

    private long proposedBytes;
    private long commitIndex;
    private long appliedIndex;
    private long epochNs;
    private long nowNs;

    /** What may go although a follower's window is full. */
    private long floorBytes;

    /** @param roundTripsNs by member, with no queue on the way */
    Admission(IntToLongFunction roundTripsNs, long nowNs) {
        this.roundTripsNs = roundTripsNs;
        this.nowNs = nowNs;
        rate = new PeakRate(nowNs);
        capacity = new PeakRate(CAPACITY_FADES_OVER_NS, nowNs);
    }

    /** Of one epoch. Allowing for all that are queued would widen a ledger's window as it falls behind. */
    void setEpochWork(long workNs) {
        epochNs = workNs;
    }

    /**
     * How long a round must be for the shard to keep moving. While inputs wait, epochs may take two thirds of a ledger's
     * time. And a follower that lags although it has no more inputs than the floor lets through needs fewer epochs.
     */
    long leastRoundNs(long waitingBytes) {
        long mostWorkNs = epochNs;
        long mostLagNs = 0;
        for (Follower follower : followers.values()) {
            Pace pace = follower.pace;
            if (Priority.LIVE.waitsFor(pace.lagNs())) {
                mostWorkNs = Math.max(mostWorkNs, pace.epochNs());
                if (bytesAfter(pace.appliedIndex()) <= LEAST_WINDOW_BYTES + floorOver(waitNs(pace.appliedIndex()))) {
                    mostLagNs = Math.max(mostLagNs, pace.lagNs() - waitNs(appliedIndex));
                }
            }
        }
        return Math.max(mostLagNs, waitingBytes > LEAST_WINDOW_BYTES ? 3 * mostWorkNs / 2 : 0);
    }

    /** A follower calls this too, for its own {@link #pace}. */
    void onProgress(long newCommitIndex, long newAppliedIndex, long appliedBytes, long newNowNs) {
        rate.add(appliedBytes, newNowNs);
        // A follower's rate may be that of a replay, which values nothing.
        capacity.add(proposals.isEmpty() ? 0 : appliedBytes, newNowNs);
        floorBytes =
                Math.min(floorBytes + floorOver(Math.min(newNowNs - nowNs, Timing.BEAT_NS)), floorOver(Timing.BEAT_NS));
        commitIndex = newCommitIndex;
        appliedIndex = newAppliedIndex;
        nowNs = newNowNs;
        if (waitNs(appliedIndex) > allowedNs(epochNs) + Timing.LAG_NS) {
            capacity = new PeakRate(CAPACITY_FADES_OVER_NS, nowNs);
        }
        followers.values().removeIf(follower -> nowNs - follower.heardAtNs >= Timing.SILENCE_NS);
        while (!proposals.isEmpty()
                && proposals.firstKey() <= appliedIndex
                && !Priority.BACKLOG.waitsFor(waitNs(Long.MIN_VALUE))) {
            proposals.pollFirstEntry();
        }
    }

    Pace pace(long lagNs) {
        return new Pace(appliedIndex, lagNs, rate.over(Timing.FRESH_NS), epochNs);
    }

    void onPace(int member, Pace pace, long heardAtNs) {
        Follower known = followers.get(member);
        // Reports can overtake each other.
        if (known == null || pace.appliedIndex() >= known.pace.appliedIndex()) {
            followers.put(member, new Follower(pace, heardAtNs));
        }
    }

    void onProposed(long index, long inputBytes, long atNs) {
        if (inputBytes > 0) {
            proposals.put(index, new Proposal(proposedBytes, atNs));
            proposedBytes += inputBytes;
            floorBytes = Math.max(floorBytes - inputBytes, -floorOver(Timing.BEAT_NS) - LEAST_WINDOW_BYTES / 2);
        }
    }

    void onLeaderChanged() {
        proposals.clear();
        followers.clear();
    }

    /** While this is above zero, one more batch of any size may go. */
    long roomBytes(Priority priority) {
        long peakBytes = Math.max(rate.over(Timing.FRESH_NS), capacity.over(Timing.FRESH_NS));
        long roomBytes = roomBytes(new Pace(appliedIndex, 0, peakBytes, epochNs), 0);
        for (Map.Entry<Integer, Follower> follower : followers.entrySet()) {
            Pace pace = follower.getValue().pace;
            if (priority.waitsFor(pace.lagNs())) {
                long reportNs = roundTripsNs.applyAsLong(follower.getKey()) + Timing.BEAT_NS;
                roomBytes = Math.min(roomBytes, Math.max(floorBytes, roomBytes(pace, reportNs)));
            }
        }
        return roomBytes;
    }

    /**
     * A window also allows for the time that inputs wait for their commit, behind an epoch, and to be reported. Otherwise a
     * long wait would lower the rate, and so the window, and so the rate again. The best rate may have been for cheaper
     * inputs, or before the machine slowed, so the window shrinks steeply once its oldest input is overdue.
     */
    private long roomBytes(Pace pace, long reportNs) {
        long allowedNs = allowedNs(pace.epochNs()) + reportNs;
        double onTime = Math.min(1, (double) (allowedNs + Timing.LAG_NS) / Math.max(1, waitNs(pace.appliedIndex())));
        long windowBytes = (long) (onTime * onTime * pace.bytesOver(Timing.QUEUE_NS + allowedNs));
        return Math.max(LEAST_WINDOW_BYTES, windowBytes) - bytesAfter(pace.appliedIndex());
    }

    private long bytesAfter(long index) {
        Map.Entry<Long, Proposal> first = proposals.higherEntry(index);
        return first == null ? 0 : proposedBytes - first.getValue().bytesBefore;
    }

    private long allowedNs(long epochWorkNs) {
        long farNs = 0;
        for (int member = 0; member < Settings.VOTERS; member++) {
            farNs = Math.max(farNs, roundTripsNs.applyAsLong(member));
        }
        return Math.min(waitNs(commitIndex), Timing.commitNs(farNs))
                + (long) (EPOCHS_SHARE * Math.min(epochWorkNs, Timing.ROUND_NS));
    }

    /** How long ago the first inputs after this index were proposed. */
    private long waitNs(long index) {
        Map.Entry<Long, Proposal> first = proposals.higherEntry(index);
        return first == null ? 0 : Math.max(0, nowNs - first.getValue().atNs);
    }

    private long floorOver(long durationNs) {
        return (long)
                (LEAST_SHARE * Math.max(LEAST_WINDOW_BYTES * durationNs / Timing.QUEUE_NS, rate.over(durationNs)));
    }
}
