package org.shortfall.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.SlotTable;
import org.shortfall.protocol.service.Query;
import org.shortfall.replica.files.Forks;

/**
 * A forked shard begins only from its parent's state. If none of its nodes has that, as after a recovery from a backup that is
 * older than the fork, this finds out when the parent has it to give.
 */
final class ParentWatch implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final Thread thread;

    /**
     * @param birth the table that forked the node's shard
     * @param fetch starts the replica again, with what the parent has
     */
    ParentWatch(ShortfallClient client, NodeConfig node, SlotTable birth, Forks forks, Runnable fetch) {
        thread = Thread.ofVirtual().name(node.name() + "-parent").start(() -> {
            try {
                do {
                    Thread.sleep(INTERVAL);
                } while (forks.awaitsFirstState()
                        && !(hasNotBegun(client, node, birth.version()) && isOnOffer(client, node, birth)));
                if (forks.awaitsFirstState() && !Thread.interrupted()) {
                    fetch.run();
                }
            } catch (InterruptedException _) {
                // The node is stopping, or has another slot table.
            }
        });
    }

    /** A child's journal begins after the entry that has the number of its table's version. */
    private static boolean hasNotBegun(ShortfallClient client, NodeConfig node, int version) {
        return client.cluster().members(node.shard()).stream()
                .map(member -> client.queryNode(member.name(), new Query.Status())
                        .handle((status, failure) ->
                                failure == null && status.counters().getOrDefault("entries", 0L) <= version))
                .allMatch(CompletableFuture::join);
    }

    private static boolean isOnOffer(ShortfallClient client, NodeConfig node, SlotTable slots) {
        return client.cluster().members(slots.parentOf(node.shard())).stream()
                .map(source -> client.queryNode(source.name(), new Query.ForkFiles(slots.version()))
                        .handle((files, failure) ->
                                failure == null && !files.names().isEmpty()))
                .anyMatch(CompletableFuture::join);
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
