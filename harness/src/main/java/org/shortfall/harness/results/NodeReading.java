package org.shortfall.harness.results;

import java.util.Map;
import java.util.stream.Collectors;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.protocol.service.NodeStatus;

/**
 * A node's status at one moment of a run. Counts are totals since its process started.
 *
 * @param farBytesSent by the peer it went to, for the links that leave the metro pair
 */
public record NodeReading(
        long atNs,
        String node,
        String site,
        int shard,
        boolean leader,
        long term,
        boolean serving,
        long position,
        long epoch,
        long residentBytes,
        Map<String, Long> farBytesSent,
        Map<String, Long> counters) {
    public static NodeReading of(ClusterConfig config, long atNs, NodeStatus status) {
        Map<String, Long> farBytesSent = status.peers().stream()
                .filter(peer -> !config.voter(peer.name()).site().equals(status.site()))
                .filter(peer -> isFar(config, status.name()) || isFar(config, peer.name()))
                .collect(Collectors.toMap(NodeStatus.Peer::name, NodeStatus.Peer::bytesSent));
        return new NodeReading(
                atNs,
                status.name(),
                status.site(),
                status.shard(),
                status.role().equals("leader"),
                status.term(),
                status.serving(),
                status.position(),
                status.epoch(),
                status.gauges().getOrDefault("resident_bytes", 0L),
                farBytesSent,
                status.counters());
    }

    private static boolean isFar(ClusterConfig config, String node) {
        return !config.site(config.voter(node).site()).preferred();
    }
}
