package org.shortfall.consensus;

import java.util.List;

/**
 * Who a voter is, its bounds on memory, and when it pairs.
 *
 * @param self the replicas are 0, 1 and 2. Among nine voters, replica n has the witnesses n + 3 and n + 6 at its site
 * @param priorities one for each voter; leadership moves to a higher one, and the first of equals wins a tie
 * @param windowBytes the most that may be on its way to one follower, as entries or as snapshot chunks
 * @param maxUncommittedBytes the uncommitted tail at which proposals are pushed back
 * @param maxLogBytes the log since the latest snapshot at which the log stops growing until the next snapshot
 * @param slackBytes how much of the log behind the latest snapshot is always kept
 * @param maxRetainedBytes how much of the log behind the latest snapshot may be kept for a peer that is catching up, and how
 *     much a follower takes that its own state machine has yet to apply
 * @param pairAfterNs how long the third member must be out of touch before the other two form a {@link Partnership}
 * @param slackNs how much longer than usual a peer or the disk may be silent before it counts as failed
 */
public record Settings(
        int self,
        List<Integer> priorities,
        long windowBytes,
        long maxUncommittedBytes,
        long maxLogBytes,
        long slackBytes,
        long maxRetainedBytes,
        long pairAfterNs,
        long slackNs) {
    public static final int VOTERS = 3;

    /**
     * Longer than the pauses and blips of a healthy site, because it can't replace either of the others while they are
     * paired. Those are far more common than a crash in an outage's first seconds.
     */
    public static final long PAIR_AFTER_NS = 10_000 * AwakeClock.MS;

    private static final long MIB = 1 << 20;

    public Settings {
        priorities = List.copyOf(priorities);
        if ((priorities.size() != VOTERS && priorities.size() != Quorum.NINE)
                || self < 0
                || self >= priorities.size()) {
            throw new IllegalArgumentException("a shard has three or nine voters, numbered from 0");
        }
        if (windowBytes <= 0 || maxUncommittedBytes <= 0 || maxLogBytes <= maxUncommittedBytes) {
            throw new IllegalArgumentException(
                    "bounds must be positive, and the log must outsize its uncommitted tail");
        }
    }

    /** Bounds that suit a snapshot every 100 MB and a far link of 35 ms. */
    public static Settings of(int self, List<Integer> priorities, long slackNs) {
        return new Settings(
                self, priorities, 8 * MIB, 16 * MIB, 512 * MIB, 32 * MIB, 512 * MIB, PAIR_AFTER_NS, slackNs);
    }

    /** The same, with no more kept for a replica that is behind than a heap of this size can spare. */
    public Settings withinHeap(long heapBytes) {
        return new Settings(
                self,
                priorities,
                windowBytes,
                maxUncommittedBytes,
                maxLogBytes,
                Math.min(slackBytes, heapBytes / 64),
                Math.min(maxRetainedBytes, heapBytes / 8),
                pairAfterNs,
                slackNs);
    }

    public boolean hasWitnesses() {
        return priorities.size() > VOTERS;
    }

    public static boolean isWitness(int voter) {
        return Quorum.isWitness(voter);
    }

    int priority(int voter) {
        return priorities.get(voter);
    }

    /** The most that one message carries. Small enough that it does not hold up the ones behind it. */
    int batchBytes() {
        return Math.clamp(windowBytes / 8, 1, 128 << 10);
    }
}
