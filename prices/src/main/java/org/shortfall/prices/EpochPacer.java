package org.shortfall.prices;

import java.util.ArrayDeque;
import java.util.function.IntSupplier;
import org.shortfall.model.Timing;

/**
 * Says when the leader may cut. A round, the time from one epoch to the next, lengthens with the work that an epoch causes,
 * so that conflation absorbs the load. An epoch that only waits behind fills lengthens nothing, since prices come first.
 */
final class EpochPacer {
    static final long SHORTEST_NS = 5 * Durations.MS;

    /** A round adds to every age, and a failover needs the other four fifths of the limit. */
    static final long LONGEST_NS = Timing.ROUND_NS;

    /**
     * A round is four times as long as the busiest thread's work on it, so most of a gain in that work stays as slack. But a
     * tick may wait a whole round, so past this length twice the work is enough. journal/overload.md has the trials.
     */
    private static final long BRISK_NS = LONGEST_NS / 2;

    private static final long MOST_WORK_NS = 2 * LONGEST_NS;
    private static final int MOST_UNSWEPT = 4;

    private final IntSupplier unsweptEpochs;
    private final ArrayDeque<Long> uncommittedCutsNs = new ArrayDeque<>();
    private long lastWorkNs = MOST_WORK_NS;
    private long earlierWorkNs;
    private long roundWorkNs;
    private long roundNs = SHORTEST_NS;
    private long cutAtNs;
    private volatile long earliestCutAtNs;
    private volatile long leastRoundNs;
    private boolean firstOfTerm;

    EpochPacer(IntSupplier unsweptEpochs) {
        this.unsweptEpochs = unsweptEpochs;
    }

    /**
     * How long the last round was meant to take. Followers wait this long before they relay marks. If it were
     * understated, they would think that a slow leader had lost its feeds, and would slow it further by sending it all
     * their marks.
     */
    long intervalNs() {
        return roundNs;
    }

    int unsweptEpochs() {
        return unsweptEpochs.getAsInt();
    }

    void beginTerm(long nowNs) {
        uncommittedCutsNs.clear();
        lastWorkNs = MOST_WORK_NS;
        earlierWorkNs = 0;
        roundWorkNs = 0;
        roundNs = SHORTEST_NS;
        cutAtNs = nowNs - LONGEST_NS;
        earliestCutAtNs = nowNs;
        firstOfTerm = true;
    }

    /**
     * An epoch took the ledger's busiest thread this long. The median of the last three counts, because a single slow one has
     * usually met a garbage collection or lost its core, and the ticks behind it have waited long enough.
     */
    void epochTook(long workNs) {
        Invariants.check(workNs >= 0, "an epoch took less than no time");
        long medianNs = Math.clamp(workNs, Math.min(lastWorkNs, earlierWorkNs), Math.max(lastWorkNs, earlierWorkNs));
        roundWorkNs += (medianNs - roundWorkNs) / 2;
        earlierWorkNs = lastWorkNs;
        lastWorkNs = Math.min(workNs, MOST_WORK_NS);
    }

    /** Any thread may call it. */
    void setLeastRound(long leastNs) {
        leastRoundNs = leastNs;
    }

    /** Whether the time that was planned at the last cut has passed. Any thread may ask. */
    boolean isCutNear(long nowNs) {
        return nowNs - earliestCutAtNs >= 0;
    }

    /**
     * No epoch is cut while the workers have a longest round's work on earlier ones, as it would only queue. Their count is
     * limited too, since the time that a worker waits for a core between slices is not measured as work.
     */
    boolean mayCut(long nowNs) {
        return firstOfTerm
                || (nowNs - cutAtNs >= plannedNs(nowNs)
                        && unsweptEpochs() * Math.max(roundWorkNs, LONGEST_NS / MOST_UNSWEPT) < LONGEST_NS);
    }

    /** Call for each epoch proposed. */
    void proposed(long nowNs) {
        Invariants.check(nowNs - cutAtNs >= 0, "an epoch was cut before its predecessor");
        if (nowNs != cutAtNs) {
            roundNs = Math.min(plannedNs(nowNs), Timing.FRESH_NS);
            uncommittedCutsNs.add(nowNs);
        }
        cutAtNs = nowNs;
        earliestCutAtNs = nowNs + plannedNs(nowNs);
        firstOfTerm = false;
    }

    void committed(long epochCutAtNs) {
        while (!uncommittedCutsNs.isEmpty() && uncommittedCutsNs.getFirst() - epochCutAtNs <= 0) {
            uncommittedCutsNs.removeFirst();
        }
    }

    /**
     * Once a commit has taken longer than the longest round, rounds grow by half of the excess. They then need fewer
     * bytes, which relieves a narrow link, and a leader that is cut off proposes ever more seldom. What flow control asks
     * for stops at twice the longest, so that a follower which has stopped makes nobody else stale.
     */
    private long plannedNs(long nowNs) {
        long overdueNs = uncommittedCutsNs.isEmpty() ? 0 : nowNs - uncommittedCutsNs.getFirst() - LONGEST_NS;
        long ownNs = Math.clamp(Math.clamp(BRISK_NS, 2 * roundWorkNs, 4 * roundWorkNs), SHORTEST_NS, LONGEST_NS);
        return Math.max(Math.clamp(leastRoundNs, ownNs, 2 * LONGEST_NS), overdueNs / 2);
    }
}
