package org.shortfall.client;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Limits;
import org.shortfall.model.Timing;

/**
 * How a client reaches its cluster.
 *
 * @param site the home site
 * @param pinned whether it stays with the home site even when that can't serve
 * @param timeout how long a call is tried before its outcome is given up as unknown. For a list of inputs it counts
 *     from when some of them were last answered
 * @param maxInFlight how many inputs may be unanswered at once, and apart from them how many reads
 * @param waitsForRoom whether a call past that bound blocks its caller, or fails at once as overloaded
 * @param pinnedShard a shard for which it stays with the home site in any case, or 0
 * @param node set only for a node's own client, which is admitted as that node whatever becomes of any API token
 */
public record ClientOptions(
        ClusterFolder folder,
        String site,
        String apiToken,
        boolean pinned,
        Duration timeout,
        int maxInFlight,
        boolean waitsForRoom,
        int pinnedShard,
        @Nullable NodeConfig node) {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10).plusNanos(Timing.SLACK_NS);
    public static final int MAX_IN_FLIGHT = 262_144;

    public ClientOptions {
        var _ = folder.config().site(site);
        Limits.whole(
                "the timeout in milliseconds",
                timeout.toMillis(),
                1,
                Duration.ofDays(1).toMillis());
        Limits.whole("maxInFlight", maxInFlight, 1, MAX_IN_FLIGHT);
        Limits.whole("the pinned shard", pinnedShard, 0, folder.config().shardCount());
    }

    /** It needs the node's private key, or in a cluster without TLS its {@code node.token}. */
    public static ClientOptions ofNode(ClusterFolder folder, NodeConfig node) {
        String token = folder.nodeCredentials().nodeToken();
        return new ClientOptions(folder, node.site(), token, false, DEFAULT_TIMEOUT, MAX_IN_FLIGHT, true, 0, node);
    }

    public static ClientOptions of(Path clusterFolder, String site, String apiToken) {
        return of(ClusterFolder.open(clusterFolder), site, apiToken);
    }

    public static ClientOptions of(ClusterFolder folder, String site, String apiToken) {
        return new ClientOptions(folder, site, apiToken, false, DEFAULT_TIMEOUT, MAX_IN_FLIGHT, true, 0, null);
    }

    public ClientOptions pinnedToSite() {
        return new ClientOptions(folder, site, apiToken, true, timeout, maxInFlight, waitsForRoom, pinnedShard, node);
    }

    public ClientOptions pinnedToSiteFor(int shard) {
        return new ClientOptions(folder, site, apiToken, pinned, timeout, maxInFlight, waitsForRoom, shard, node);
    }

    boolean isPinnedFor(int shard) {
        return pinned || shard == pinnedShard;
    }

    public ClientOptions withTimeout(Duration newTimeout) {
        return new ClientOptions(
                folder, site, apiToken, pinned, newTimeout, maxInFlight, waitsForRoom, pinnedShard, node);
    }

    public ClientOptions withMaxInFlight(int newMaxInFlight) {
        return new ClientOptions(
                folder, site, apiToken, pinned, timeout, newMaxInFlight, waitsForRoom, pinnedShard, node);
    }

    /** For callers that must never block, such as a server's event loop. */
    public ClientOptions failingWhenFull() {
        return new ClientOptions(folder, site, apiToken, pinned, timeout, maxInFlight, false, pinnedShard, node);
    }

    /** Leaves out the API token. */
    @Override
    public String toString() {
        return "a client of " + folder.path() + " at site " + site;
    }
}
