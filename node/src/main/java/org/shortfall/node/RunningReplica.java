package org.shortfall.node;

import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.shortfall.audit.Audit;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Clock;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.Grant;
import org.shortfall.model.Input;
import org.shortfall.replica.Replica;
import org.shortfall.replica.ReplicaSettings;
import org.shortfall.replica.Stages;
import org.shortfall.replica.peers.Disputes;
import org.shortfall.storage.DataFolder;
import org.shortfall.transport.NetworkLoop;
import org.shortfall.transport.PeerMesh;

/** A replica with its threads, sockets and files, from one start to its stop. */
final class RunningReplica implements AutoCloseable {
    private static final Duration HAND_OVER_PATIENCE = Duration.ofSeconds(2);
    // Long enough for clients to hear that this node has retired, and for its last replies to leave.
    private static final Duration DRAIN = Duration.ofMillis(150);

    private final Opened opened = new Opened();
    private final NetworkLoop loop;
    private final StageThreads threads;
    private final Replica replica;
    private final List<NetworkLoop> clientLoops;
    private final Runnable fetchFromParent;
    private ClusterLinks clusterLinks;

    RunningReplica(
            ClusterFolder cluster,
            NodeConfig node,
            boolean mayUpgrade,
            Disputes disputes,
            Consumer<Throwable> onFailure,
            Consumer<String> onDiverged,
            Runnable onReplaced,
            Runnable fetchFromParent) {
        this.fetchFromParent = fetchFromParent;
        try {
            DataFolder folder = opened.keep(DataFolders.open(cluster, node, mayUpgrade));
            loop = opened.keep(new NetworkLoop(node.name() + "-sequencer"));
            threads = new StageThreads(node.name(), onFailure);
            Sizing sizing = Sizing.of(cluster.config(), node);
            Stages stages = threads.start(loop, sizing);
            PeerLinks links = new PeerLinks(
                    node.name(),
                    cluster.path().resolve(node.name() + ".audit.log"),
                    opened.keep(new PeerStartsFile(cluster, node)),
                    loop,
                    threads,
                    onDiverged,
                    onReplaced);
            Supplier<Audit> files = DataFolders.history(cluster, node, folder);
            replica = CompletableFuture.supplyAsync(
                            () -> new Replica(
                                    settings(cluster.config(), node, sizing),
                                    folder,
                                    files,
                                    disputes,
                                    stages,
                                    Clock.SYSTEM,
                                    new SecureRandom(),
                                    links),
                            loop)
                    .join();
            opened.keep(replica::close);
            opened.keep(threads);
            opened.keep(new RoomWatch(node.name(), replica.room(), threads));
            // A new shard's node must know that it is one before it can be asked for a vote.
            ClusterLinks.adoptTables(cluster.config(), node, replica);
            PeerMesh mesh = opened.keep(PeerMesh.start(cluster, node, loop, links));
            stages.sequencer().execute(() -> links.connect(mesh, replica));
            var _ = loop.every(StageThreads.STUCK_AFTER_NS, threads::logIfStuck);
            ClockWatch clock = new ClockWatch(node.name());
            var _ = loop.every(
                    ClockWatch.INTERVAL_NS, () -> replica.priceStatus(prices -> clock.note(prices.clockErrorMs())));
            clientLoops = IntStream.range(0, sizing.clientLoops())
                    .mapToObj(i -> opened.keep(new NetworkLoop(node.name() + "-clients-" + i)))
                    .toList();
            clusterLinks = new ClusterLinks(cluster, node, replica, clientLoops, fetchFromParent);
            opened.keep(() -> clusterLinks.close());
        } catch (RuntimeException e) {
            close();
            throw e instanceof java.util.concurrent.CompletionException
                            && e.getCause() instanceof RuntimeException cause
                    ? cause
                    : e;
        }
    }

    private static ReplicaSettings settings(ClusterConfig config, NodeConfig node, Sizing sizing) {

        return new ReplicaSettings(
                node.shard(),
                node.site(),
                Voters.names(config, node),
                Voters.settings(config, node),
                // Tests and `check` lower this at all three nodes, to meet many snapshots in a short run. Leave it
                // otherwise:
                // at half, twice as many seconds had longer waits, and starts were no quicker (journal/stalls.md).
                Long.getLong("shortfall.snapshotEveryBytes", ReplicaSettings.SNAPSHOT_EVERY_BYTES),
                sizing.windowBytes(),
                config.feedClockErrorNs(),
                node.shard() == FirmOrder.DECIDING_SHARD && config.shardCount() > 1);
    }

    Optional<String> lackOfRoom(List<Input> inputs) {
        return replica.room().lackOfOwnRoom(inputs, replica.service().names());
    }

    OptionalLong agreedTimeNs() {
        return replica.agreedClock().settledNs();
    }

    Grant grantOf(String tokenHash) {
        return replica.grantOf(tokenHash);
    }

    /** Hands leadership over and lets clients move away, so that a planned stop costs no answer. */
    void retire() throws InterruptedException {
        loop.execute(() -> threads.run(replica::retire));
        Instant deadline = Instant.now().plus(HAND_OVER_PATIENCE);
        awaitUntil(deadline, () -> !replica.isLeader());
        Thread.sleep(DRAIN);
        awaitUntil(deadline, replica::mayStop);
    }

    private void awaitUntil(Instant deadline, Supplier<Boolean> condition) throws InterruptedException {
        while (!CompletableFuture.supplyAsync(condition, loop).join()
                && Instant.now().isBefore(deadline)) {
            Thread.sleep(5);
        }
    }

    /** Takes a configuration with a later slot table. The replica runs on, and its clients must connect again. */
    void relink(ClusterFolder cluster, NodeConfig node) {
        clusterLinks.close();
        clusterLinks = new ClusterLinks(cluster, node, replica, clientLoops, fetchFromParent);
    }

    @Override
    public void close() {
        opened.close();
    }
}
