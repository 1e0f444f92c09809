package org.shortfall.prices;

import java.util.ArrayDeque;
import java.util.function.IntSupplier;
import org.shortfall.model.Timing;

/**
 * Says when the leader may cut. A round, in which every feed has its turn, lengthens with the work that its epochs cause,
 * so that conflation absorbs the load. An epoch that only waits behind fills lengthens nothing, since prices come first.
 */
final class EpochPacer {
    static final long SHORTEST_NS = 5 * Durations.MS;

    /** A round adds to every age, and a failover needs the other four fifths of the limit. */
    static final long LONGEST_NS = Timing.ROUND_NS;

    /** A round is this many times as long as the busiest thread's work on it. The rest of its time is for fills. */
    private static final int ROUND_PER_WORK = 3;

    /** Fills wait while an epoch is applied, so a round is divided into turns of about this much work. */
    static final long TURN_WORK_NS = 2 * Durations.MS;

    private final IntSupplier unsweptEpochs;
    private final ArrayDeque<Long> uncommittedCutsNs = new ArrayDeque<>();
    private long roundWorkNs;
    private long roundNs = SHORTEST_NS;
    private int turns = 1;
    private int turnsAtLastCut = 1;
    private long cutAtNs;
    private volatile long earliestCutAtNs;
    private volatile long followersLagNs;
    private boolean firstOfTerm;

    EpochPacer(IntSupplier unsweptEpochs) {
        this.unsweptEpochs = unsweptEpochs;
    }

    /**
     * How long a round of the feeds really takes. Followers wait this long before they relay marks. If it were
     * understated, they would think that a slow leader had lost its feeds, and would slow it further by sending it all
     * their marks.
     */
    long intervalNs() {
        return roundNs;
    }

    /** Into how many epochs a round should be divided. A new leader's prices are already old, so none waits its turn. */
    int wantedTurns() {
        return firstOfTerm ? 1 : (int) Math.max(1, Math.ceilDiv(roundWorkNs, TURN_WORK_NS));
    }

    /** The feeds take this many turns, each with an epoch of its own, in one round. */
    void divideInto(int newTurns) {
        Invariants.check(newTurns >= 1, "a round has no turns");
        turns = newTurns;
    }

    void beginTerm(long nowNs) {
        uncommittedCutsNs.clear();
        roundWorkNs = 0;
        roundNs = SHORTEST_NS;
        turnsAtLastCut = 1;
        cutAtNs = nowNs - LONGEST_NS;
        earliestCutAtNs = nowNs;
        firstOfTerm = true;
    }

    /** An epoch took the ledger's busiest thread this long. One that was dear is forgotten within a few rounds. */
    void epochTook(long workNs) {
        Invariants.check(workNs >= 0, "an epoch took less than no time");
        roundWorkNs += (Math.min(workNs, LONGEST_NS) * turns - roundWorkNs) / (2L * turns);
    }

    /** Any thread may call it. */
    void setFollowersLag(long lagNs) {
        followersLagNs = lagNs;
    }

    /** Whether the time that was planned at the last cut has passed. Any thread may ask. */
    boolean isCutNear(long nowNs) {
        return nowNs - earliestCutAtNs >= 0;
    }

    /** No epoch is cut while the workers have a longest round's work on earlier ones, as it would only queue. */
    boolean mayCut(long nowNs) {
        return firstOfTerm
                || (nowNs - cutAtNs >= plannedNs(nowNs) / turns
                        && unsweptEpochs.getAsInt() * roundWorkNs / turns < LONGEST_NS);
    }

    /** Call for each epoch proposed. */
    void proposed(long nowNs) {
        Invariants.check(nowNs - cutAtNs >= 0, "an epoch was cut before its predecessor");
        if (nowNs != cutAtNs) {
            // Only while feeds take turns are some known to be waiting. Otherwise a late cut may mean a lack of ticks.
            long lastNs = turnsAtLastCut == 1 ? plannedNs(nowNs) : (nowNs - cutAtNs) * turnsAtLastCut;
            roundNs += (Math.min(lastNs, Durations.FRESH) - roundNs) / turnsAtLastCut;
            turnsAtLastCut = turns;
            uncommittedCutsNs.add(nowNs);
        }
        cutAtNs = nowNs;
        earliestCutAtNs = nowNs + plannedNs(nowNs) / turns;
        firstOfTerm = false;
    }

    void committed(long epochCutAtNs) {
        while (!uncommittedCutsNs.isEmpty() && uncommittedCutsNs.getFirst() - epochCutAtNs <= 0) {
            uncommittedCutsNs.removeFirst();
        }
    }

    /**
     * Once a commit has taken longer than the longest round, rounds grow by half of the excess. They then need fewer
     * bytes, which relieves a narrow link, and a leader that is cut off proposes ever more seldom. A round also lasts
     * as long as a follower lags, if epochs alone are too much for it. That stops at
     * twice the longest, so that a follower which has stopped makes nobody else stale.
     */
    private long plannedNs(long nowNs) {
        long overdueNs = uncommittedCutsNs.isEmpty() ? 0 : nowNs - uncommittedCutsNs.getFirst() - LONGEST_NS;
        long ownNs = Math.clamp(ROUND_PER_WORK * roundWorkNs, SHORTEST_NS, LONGEST_NS);
        return Math.max(Math.clamp(followersLagNs, ownNs, 2 * LONGEST_NS), overdueNs / 2);
    }
}
