package org.shortfall.protocol.service;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Added;
import org.shortfall.model.FeedStatus;

/**
 * A node's own account of itself.
 *
 * @param role {@code leader}, {@code follower} or {@code candidate}
 * @param leader the node that it follows
 * @param verified whether its vote and its disk count towards a majority, and it has copied what it lacked of the fill index
 * @param explanation what it is doing or waiting for, in plain words
 * @param counters totals since the process started, by name, such as {@code leader_changes}
 * @param gauges present values, by name, such as {@code resident_bytes}
 */
public record NodeStatus(
        String name,
        String site,
        int shard,
        String role,
        long term,
        @Nullable String leader,
        boolean verified,
        boolean serving,
        String explanation,
        long position,
        long epoch,
        List<Peer> peers,
        List<FeedStatus> feeds,
        Map<String, Long> counters,
        Map<String, Long> gauges,
        String version) {
    /**
     * Another voter of the shard.
     *
     * @param lagEntries how far it is behind, as the leader sees it; zero elsewhere
     * @param witnessCounts whether it is a witness that is in touch and verified, and whose disk works and has room
     */
    public record Peer(
            String name,
            long silentMs,
            long lagEntries,
            long bytesSent,
            @Added boolean witnessCounts) {}
}
