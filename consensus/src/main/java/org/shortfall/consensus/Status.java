package org.shortfall.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A voter's view, for operators.
 *
 * @param partner the member without which this node forms no majority while the third is dark, or {@link Sequencer#NOBODY}
 * @param paired it and its partner each hold the other's promise, so that either may restart
 * @param verified its vote and its copies count toward a majority, which takes a disk that is trusted and working
 * @param waitingFor in plain words, why this node cannot serve; null when it can
 */
public record Status(
        Role role,
        long term,
        int leader,
        int partner,
        boolean paired,
        boolean verified,
        boolean damaged,

        long lastIndex,
        long durableIndex,
        long commitIndex,
        long snapshotIndex,
        long suspicionTimeoutNs,
        List<Peer> peers,
        @Nullable String waitingFor) {

    public enum Role {
        LEADER,
        FOLLOWER,
        /** Has no leader, and is looking for one. */
        CANDIDATE
    }

    /**
     * What this node knows of another.
     *
     * @param silentNs time since it was last heard, or -1 if it has not been since this node started
     * @param durableIndex known only to a leader; otherwise 0
     * @param counts it is in touch, verified and has a working disk, so it can be part of a majority
     */
    public record Peer(int id, long silentNs, long durableIndex, boolean counts) {}
}
