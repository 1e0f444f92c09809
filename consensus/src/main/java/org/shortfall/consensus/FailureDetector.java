package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.MS;
import static org.shortfall.consensus.Sequencer.NOBODY;

/**
 * Decides when a silent leader is lost. The timeout starts short, grows when a leader turns out to have been only
 * late, and shrinks back, so that one default suits both a quiet machine and an overloaded one.
 *
 * <p>Half way through the timeout the leader is in doubt. Votes are gathered from then on, which takes a far round trip,
 * and a leader that speaks before the end keeps its term.
 */
final class FailureDetector {
    private static final long SHORTEST_TIMEOUT_NS = 82 * MS;
    private static final long LONGEST_TIMEOUT_NS = 1000 * MS;
    private static final long HALF_LIFE_NS = 5000 * MS;

    /** A silence longer than this was a real outage and not a late leader, so it does not lengthen the timeout. */
    private static final long LONGEST_HICCUP_NS = 500 * MS;

    private final AwakeClock clock;
    private long timeoutNs = SHORTEST_TIMEOUT_NS;
    private long adjustedAt;
    private int lastLeader = NOBODY;
    private long silentFrom;
    private boolean doubted;

    FailureDetector(AwakeClock clock) {
        this.clock = clock;
    }

    long timeoutNs() {
        return timeoutNs;
    }

    /** A peer that has been silent for this long can't be counted on. */
    long doubtNs() {
        return timeoutNs / 2;
    }

    /** When the leader will be in doubt, or if it is already, lost. */
    long deadline() {
        return silentFrom + (doubted ? timeoutNs : doubtNs());
    }

    /** @param heartbeatNs how long the leader may now take to speak again */
    void heardLeader(int leader, long heartbeatNs) {
        if (leader == lastLeader) {
            learnFromSilence();
        }
        lastLeader = leader;
        silentFrom = clock.now() + heartbeatNs - AwakeClock.HEARTBEAT_NS + clock.slackNs();
        doubted = false;
    }

    /** A doubted leader that speaks again was a false alarm, even if it has been deposed meanwhile. */
    void heard(int peer) {
        if (doubted && peer == lastLeader) {
            learnFromSilence();
            forget(peer);
        }
    }

    /** Takes note of the leader's silence, and returns whether it has lasted the whole timeout. */
    boolean findsLeaderLost() {
        doubted = clock.since(silentFrom) >= doubtNs();
        return clock.since(silentFrom) >= timeoutNs;
    }

    boolean doubts() {
        return doubted;
    }

    /**
     * Called when the term ends. A leader that was not yet in doubt has no more reason to speak, so its silence must
     * not lengthen the timeout.
     */
    void stopWatching() {
        if (!doubted) {
            lastLeader = NOBODY;
        }
    }

    void forget(int peer) {
        if (peer == lastLeader) {
            lastLeader = NOBODY;
        }
    }

    void shrinkIfDue() {
        if (clock.since(adjustedAt) >= HALF_LIFE_NS) {
            adjust((timeoutNs + SHORTEST_TIMEOUT_NS) / 2);
        }
    }

    /**
     * Lengthens the timeout after a false alarm that outlasted it. Shorter silences caused no election and change
     * nothing, because a longer timeout makes prices older during the next failover.
     */
    private void learnFromSilence() {
        long silenceNs = clock.since(silentFrom);
        if (silenceNs >= timeoutNs && silenceNs < Math.max(LONGEST_HICCUP_NS, 2 * timeoutNs)) {
            adjust(Math.min(silenceNs * 3 / 2, Math.min(2 * timeoutNs, LONGEST_TIMEOUT_NS)));
        }
    }

    private void adjust(long newTimeoutNs) {
        timeoutNs = newTimeoutNs;
        adjustedAt = clock.now();
    }
}
