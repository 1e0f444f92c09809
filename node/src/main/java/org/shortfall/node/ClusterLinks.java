package org.shortfall.node;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShardSender;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.cluster.Access;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Clock;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Reason;
import org.shortfall.node.session.Sessions;
import org.shortfall.protocol.Fork;
import org.shortfall.protocol.service.Failure;
import org.shortfall.protocol.service.Query;
import org.shortfall.replica.Replica;
import org.shortfall.replica.files.Forks;
import org.shortfall.replica.queries.QueryException;
import org.shortfall.transport.ClientPort;
import org.shortfall.transport.NetworkLoop;

/** A replica's links to its clients and to the other shards. They hold for one slot table, and the replica outlives them. */
final class ClusterLinks implements AutoCloseable {
    // A node that has stopped leading goes on carrying for no longer than this.
    private static final Duration OTHER_SHARD_PATIENCE = Duration.ofSeconds(3);

    private final Opened opened = new Opened();

    ClusterLinks(
            ClusterFolder cluster,
            NodeConfig node,
            Replica replica,
            List<NetworkLoop> clientLoops,
            Runnable fetchFromParent) {
        try {
            adoptTables(cluster.config(), node, replica);
            opened.keep(new SessionDeclarer(cluster, node, replica.state()));
            if (cluster.config().shardCount() > 1) {
                ShardSender sender = opened.keep(
                        new ShardSender(ClientOptions.ofNode(cluster, node).withTimeout(OTHER_SHARD_PATIENCE)));
                opened.keep(new Courier(sender, node, replica));
                opened.keep(new NumberCourier(sender, node, replica));
                opened.keep(new OtherShardWatch(sender, node, replica));
                opened.keep(new LagWatch(
                        sender.client(), node, replica.propagationLag(), replica.unconfirmedTokens(), Clock.SYSTEM));
                if (node.shard() == FirmOrder.DECIDING_SHARD) {
                    opened.keep(new NoticeCloser(node, replica));
                }
                opened.keep(new UpgradeWatch(
                        node.shard(),
                        sender.client()::status,
                        replica.versions()::onOtherShards,
                        replica.versions()::onOtherNodes,
                        replica::stop));
                if (!cluster.config().fixSessions().isEmpty()) {
                    opened.keep(new SessionLagWatch(sender.client(), node, replica.state()));
                }
                opened.keep(new ChildWatch(
                        sender.client(), node, replica.forks(), () -> DataFolders.forkCopy(cluster, node)));
                cluster.config()
                        .slots()
                        .thatForked(node.shard())
                        .ifPresent(birth -> opened.keep(
                                new ParentWatch(sender.client(), node, birth, replica.forks(), fetchFromParent)));
                replica.forks()
                        .reachOtherShardsBy(
                                (shard, query, onRecovery) -> ask(sender.client(), shard, query, onRecovery));
                replica.forks()
                        .readParentsHistoryBy((shard, query) ->
                                ask(sender.client(), shard, query, () -> {}).join());
            }
            Access access =
                    Access.of(cluster.nodeCredentials(), replica::grantOf).withNodesOf(cluster);
            opened.keep(ClientPort.listen(
                    cluster, node, clientLoops, new Sessions(cluster.config(), node, replica.service(), access)));
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    static void adoptTables(ClusterConfig cluster, NodeConfig node, Replica replica) {
        int shard = node.shard();
        replica.forks()
                .adopt(
                        cluster.slots().lineage().stream()
                                .map(slots -> new Fork(slots.version(), shard, slots.childrenOf(shard), slots.shards()))
                                .toList(),
                        cluster.slots()
                                .thatForked(shard)
                                .map(birth -> new Forks.Birth(birth.version(), birth.parentOf(shard)))
                                .orElse(null));
    }

    @Override
    public void close() {
        opened.close();
    }

    /** The client has tried every node of that shard, so a failure that may pass is not sent on to this shard's other nodes. */
    private static <R> CompletableFuture<R> ask(
            ShortfallClient client, int shard, Query<R> query, Runnable onRecovery) {
        return client.query(shard, query, Consistency.CONFIRMED)
                .thenApply(seen -> {
                    if (seen.behind().values().stream().anyMatch(why -> why.cause() == Reason.Cause.RECOVERED)) {
                        onRecovery.run();
                    }
                    return seen.value();
                })
                .exceptionally(failure -> {
                    Failure.Cause cause = ShortfallException.is(ShortfallException.Reason.NOT_FOUND, failure)
                            ? Failure.Cause.NOT_FOUND
                            : ShortfallException.is(ShortfallException.Reason.INVALID, failure)
                                    ? Failure.Cause.INVALID
                                    : Failure.Cause.FAILED;
                    throw new QueryException(
                            cause,
                            String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure)
                                    .getMessage()));
                });
    }
}
