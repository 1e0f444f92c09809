package org.shortfall.consensus;

import java.util.ArrayDeque;
import java.util.function.Predicate;

/**
 * Finds the latest of one follower's stamps at which its leader is known to have been in office. With nine voters those two are no
 * majority, so a stamp waits for others: each echoes a heartbeat that left after the stamp arrived, or the follower's own poll.
 */
final class LeaderProofs {
    private static final int MOST_WAITING = 256;

    record Waiting(long followerStamp, long leaderStamp) {}

    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private long provenStamp;
    private long askedStamp;

    /** @param leaderStamp above all that the leader has sent, and no higher than its next */
    void onAck(long followerStamp, boolean wantsReply, long leaderStamp) {
        if (waiting.size() == MOST_WAITING) {
            waiting.removeLast();
        }
        waiting.add(new Waiting(followerStamp, leaderStamp));
        askedStamp = wantsReply ? followerStamp : askedStamp;
    }

    /** Returns whether the follower has asked for a proof, and there is a new one. */
    boolean prove(Predicate<Waiting> hasMajority) {
        long before = provenStamp;
        while (!waiting.isEmpty() && hasMajority.test(waiting.getFirst())) {
            provenStamp = waiting.removeFirst().followerStamp;
        }
        return before < provenStamp && before < askedStamp;
    }

    long provenStamp() {
        return provenStamp;
    }
}
