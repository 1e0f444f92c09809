package org.shortfall.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.Access;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.model.Build;
import org.shortfall.model.Input;
import org.shortfall.replica.peers.Disputes;
import org.shortfall.transport.Tls;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node. It ends when it is closed, or at a fault that it must not outlive, such as a failed fsync. */
public final class Node implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    private static final Duration WATCH_INTERVAL = Duration.ofMillis(100);

    private final SlotWatch slots = new SlotWatch();
    private final NodeConfig config;
    private final Disputes disputes;
    private final Instant certificateExpiry;
    private final CertificateWatch certificates;
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private final AtomicBoolean rebuilding = new AtomicBoolean();
    private boolean hasStoodDown;
    private volatile ClusterFolder cluster;
    private volatile RunningReplica running;

    private Node(ClusterFolder cluster, NodeConfig config, boolean mayUpgrade) {
        this.cluster = cluster;
        this.config = config;
        disputes = new Disputes(cluster.config().memberNumber(config));
        // The replay can find damage, and ask for a rebuild, before the replica's constructor has returned.
        synchronized (this) {
            running = startReplica(mayUpgrade);
        }
        certificateExpiry = Tls.expiry(cluster, config);
        certificates = new CertificateWatch(certificateExpiry);
        LOG.info(
                "{} runs Shortfall {}, and listens {} ms after its JVM started",
                config.name(),
                Build.VERSION,
                ManagementFactory.getRuntimeMXBean().getUptime());
    }

    /** Makes the data folder of a node or a witness of a new cluster. Only such folders can found one. */
    public static void initialise(ClusterFolder cluster, VoterConfig node) {
        DataFolders.initialise(cluster, node);
    }

    /** Makes the data folder of a node of a forked shard. Such a node first fetches its parent's state. */
    public static void initialiseForked(ClusterFolder cluster, NodeConfig node) {
        DataFolders.initialiseForked(cluster, node);
    }

    /** Of the certificates that the node started with, which its links to its peers keep. */
    public Instant certificateExpiry() {
        return certificateExpiry;
    }

    /** The configuration that the node has now. */
    public ClusterFolder cluster() {
        return cluster;
    }

    /** Returns once the node listens. With a missing or empty data folder it rebuilds from its peers. */
    public static Node start(ClusterFolder cluster, String name) {
        return start(cluster, name, false);
    }

    /** With {@code mayUpgrade}, it also opens a folder from before version 7 of the rules. */
    public static Node start(ClusterFolder cluster, String name, boolean mayUpgrade) {
        JvmHeap.requireMeasurable(ManagementFactory.getGarbageCollectorMXBeans().stream()
                .map(GarbageCollectorMXBean::getName)
                .toList());
        return new Node(cluster, cluster.config().node(name), mayUpgrade);
    }

    /** Admits the cluster's admin token, and those in this node's journal. */
    public Access access() {
        return Access.of(cluster.nodeCredentials(), hash -> running.grantOf(hash));
    }

    /** The wall time that this node's shard agrees on, unless the node can't tell. */
    public OptionalLong agreedTimeNs() {
        return running.agreedTimeNs();
    }

    /** Why this process has no room for these inputs, if it has none. */
    public Optional<String> lackOfRoom(List<Input> inputs) {
        return running.lackOfRoom(inputs);
    }

    /**
     * Waits until the node is closed, or has taken a later slot table from its cluster's file, and says whether it runs on.
     *
     * @throws IllegalStateException if a fault stopped it
     */
    public boolean awaitEndOrReshard() throws InterruptedException {
        while (true) {
            try {
                ended.get(WATCH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                return false;
            } catch (TimeoutException _) {
                certificates.warningAt(Instant.now()).ifPresent(warning -> LOG.warn("{}: {}", config.name(), warning));
                Optional<ClusterFolder> grown = slots.laterThan(cluster);
                if (grown.isPresent()) {
                    return reshard(grown.get());
                }
            } catch (ExecutionException e) {
                throw new IllegalStateException(config.name() + " stopped: " + describe(e.getCause()), e);
            }
        }
    }

    private synchronized boolean reshard(ClusterFolder grown) {
        if (isRunning()) {
            LOG.info(
                    "{} takes the slot table for {} shards",
                    config.name(),
                    grown.config().shardCount());
            cluster = grown;
            running.relink(grown, config);
        }
        return true;
    }

    @Override
    public void close() {
        if (!ended.isDone()) {
            Stopping.await(config.name(), this::stop);
            ended.complete(true);
        }
    }

    private synchronized void stop() {
        if (isRunning()) {
            try {
                running.retire();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
            running.close();
        }
        ended.complete(true);
    }

    static String describe(@Nullable Throwable fault) {
        return String.valueOf(fault instanceof IllegalStateException ? fault.getMessage() : fault);
    }

    private RunningReplica startReplica(boolean mayUpgrade) {
        return new RunningReplica(
                cluster,
                config,
                mayUpgrade,
                disputes,
                this::fail,
                reason -> rebuildSoon(reason, () -> {}),
                () -> Thread.ofPlatform().name(config.name() + "-stand-down").start(this::standDown),
                () -> rebuildSoon(
                        "none of its shard's nodes has the accounts, and it fetches them from the parent",
                        () -> DataFolders.fetchFromParent(cluster, config)));
    }

    private void rebuildSoon(String reason, Runnable whileStopped) {
        if (rebuilding.compareAndSet(false, true)) {
            Thread.ofPlatform()
                    .name(config.name() + "-rebuild")
                    .uncaughtExceptionHandler((_, e) -> fail(e))
                    .start(() -> rebuild(reason, whileStopped));
        }
    }

    private synchronized void rebuild(String reason, Runnable whileStopped) {
        if (isRunning()) {
            LOG.error("{} starts again, because {}", config.name(), reason);
            running.close();
            whileStopped.run();
            rebuilding.set(false);
            running = startReplica(false);
        }
    }

    /** The process stays up, since a supervisor would start it again, and that start would displace the process that replaced it. */
    private synchronized void standDown() {
        if (isRunning()) {
            hasStoodDown = true;
            logReplaced(config.name());
            running.close();
        }
    }

    static void logReplaced(String name) {
        LOG.error(
                "{} has been replaced by a later process of that name, and takes no more part in its shard."
                        + " Two machines run this node: turn the old one off for good. If this one is to stay, then restart its node",
                name);
    }

    private boolean isRunning() {
        return !ended.isDone() && !hasStoodDown;
    }

    private void fail(Throwable failure) {
        LOG.error("{} stops", config.name(), failure);
        ended.completeExceptionally(failure);
    }
}
