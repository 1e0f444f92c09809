package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.MS;
import static org.shortfall.consensus.Sequencer.NOBODY;

/**
 * Decides when a silent leader is lost. The timeout starts short, grows when a leader turns out to have been only
 * late, and shrinks back, so that one default suits both a quiet machine and an overloaded one.
 */
final class FailureDetector {
    private static final long SHORTEST_TIMEOUT_NS = 42 * MS;
    private static final long LONGEST_TIMEOUT_NS = 1000 * MS;
    private static final long HALF_LIFE_NS = 5000 * MS;

    /** A longer silence was a real outage, and no reason to be slower about the next one. */
    private static final long LONGEST_HICCUP_NS = 500 * MS;

    private final AwakeClock clock;
    private long timeoutNs = SHORTEST_TIMEOUT_NS;
    private long adjustedAt;
    private int lastLeader = NOBODY;
    private long heardAt;
    private boolean suspected;

    FailureDetector(AwakeClock clock) {
        this.clock = clock;
    }

    long timeoutNs() {
        return timeoutNs;
    }

    long deadline() {
        return heardAt + timeoutNs;
    }

    void heardLeader(int leader) {
        if (leader == lastLeader) {
            learnFromSilence();
        }
        lastLeader = leader;
        heardAt = clock.now();
        suspected = false;
    }

    /** A suspect that speaks again was a false alarm, even if it has been deposed meanwhile. */
    void heard(int peer) {
        if (suspected && peer == lastLeader) {
            learnFromSilence();
            forget(peer);
        }
    }

    /** Returns whether the leader has now been silent for too long. */
    boolean suspects() {
        suspected = clock.now() >= deadline();
        return suspected;
    }

    /** The term is over, so further silence from a leader in good standing means nothing. */
    void stopWatching() {
        if (!suspected) {
            lastLeader = NOBODY;
        }
    }

    void forget(int peer) {
        if (peer == lastLeader) {
            lastLeader = NOBODY;
            suspected = false;
        }
    }

    void shrinkIfDue() {
        if (clock.since(adjustedAt) >= HALF_LIFE_NS) {
            adjust((timeoutNs + SHORTEST_TIMEOUT_NS) / 2);
        }
    }

    private void learnFromSilence() {
        long silenceNs = clock.since(heardAt);
        long wantedNs = Math.min(silenceNs * 3 / 2, Math.min(2 * timeoutNs, LONGEST_TIMEOUT_NS));
        if (wantedNs > timeoutNs && silenceNs < Math.max(LONGEST_HICCUP_NS, 2 * timeoutNs)) {
            adjust(wantedNs);
        }
    }

    private void adjust(long newTimeoutNs) {
        timeoutNs = newTimeoutNs;
        adjustedAt = clock.now();
    }
}
