package org.shortfall.node;

import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.WitnessConfig;
import org.shortfall.model.Build;
import org.shortfall.model.Clock;
import org.shortfall.model.InvalidInputException;
import org.shortfall.replica.witness.Witness;
import org.shortfall.replica.witness.WitnessSeeding;
import org.shortfall.storage.DataFolder;
import org.shortfall.transport.NetworkLoop;
import org.shortfall.transport.PeerMesh;
import org.shortfall.transport.Tls;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running witness. It ends when it is closed, or at a fault that it must not outlive, such as a failed fsync. */
public final class WitnessNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final long CERTIFICATE_CHECKED_EVERY_NS = TimeUnit.MINUTES.toNanos(1);

    private final ClusterFolder cluster;
    private final WitnessConfig config;
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private final Opened opened = new Opened();

    private WitnessNode(ClusterFolder cluster, WitnessConfig config) {
        this.cluster = cluster;
        this.config = config;
    }

    /** Returns once the witness listens. With a missing or empty data folder it catches up from the leader. */
    public static WitnessNode start(ClusterFolder cluster, WitnessConfig config) {
        WitnessNode node = new WitnessNode(cluster, config);
        node.open();
        LOG.info("{} runs Shortfall {}, as a witness of shard {}", config.name(), Build.VERSION, config.shard());
        return node;
    }

    /** Copies each node's journal to the data folders of its witnesses. It changes nothing if one of the nodes is running. */
    public static void seed(ClusterFolder cluster, List<NodeConfig> nodes) {
        try (Opened folders = new Opened()) {
            Map<NodeConfig, DataFolder> sources = new LinkedHashMap<>();
            for (NodeConfig node : nodes) {
                if (!Files.isDirectory(cluster.dataFolder(node))) {
                    throw new InvalidInputException("%s has no data folder at %s: run this on its host"
                            .formatted(node.name(), cluster.dataFolder(node)));
                }
                sources.put(node, folders.keep(DataFolders.openAsItIs(cluster, node)));
            }
            sources.forEach((node, source) -> {
                Map<String, DataFolder> witnesses = new TreeMap<>();
                cluster.config()
                        .witnessesOf(node)
                        .forEach(witness ->
                                witnesses.put(witness.name(), folders.keep(DataFolders.openToSeed(cluster, witness))));
                WitnessSeeding.seed(source, witnesses, event -> LOG.warn("{}: {}", node.name(), event));
            });
        }
    }

    /** Waits until the witness is closed, and throws {@link IllegalStateException} if a fault stopped it. */
    public void awaitEnd() throws InterruptedException {
        try {
            ended.get();
        } catch (ExecutionException e) {
            throw new IllegalStateException(config.name() + " stopped: " + Node.describe(e.getCause()), e);
        }
    }

    @Override
    public void close() {
        Stopping.await(config.name(), this::stop);
        ended.complete(true);
    }

    private synchronized void stop() {
        opened.close();
        ended.complete(true);
    }

    private synchronized void open() {
        try {
            DataFolder folder = opened.keep(DataFolders.openAsItIs(cluster, config));
            NetworkLoop loop = opened.keep(new NetworkLoop(config.name() + "-sequencer"));
            StageThreads threads = new StageThreads(config.name(), this::fail);
            Witness.Threads stages = threads.startForWitness(loop);
            PeerLinks links = new PeerLinks(
                    config.name(),
                    cluster.path().resolve(config.name() + ".audit.log"),
                    opened.keep(new PeerStartsFile(cluster, config)),
                    loop,
                    threads,
                    reason -> soon(() -> rebuild(reason)),
                    () -> soon(this::standDown));
            Witness witness = CompletableFuture.supplyAsync(
                            () -> new Witness(
                                    Voters.settings(cluster.config(), config),
                                    Voters.names(cluster.config(), config),
                                    folder,
                                    stages,
                                    Clock.SYSTEM,
                                    new SecureRandom(),
                                    links),
                            loop)
                    .join();
            opened.keep(witness::close);
            opened.keep(threads);
            PeerMesh mesh = opened.keep(PeerMesh.start(cluster, config, loop, links));
            stages.sequencer().execute(() -> links.connect(mesh, witness));
            var _ = loop.every(StageThreads.STUCK_AFTER_NS, threads::logIfStuck);
            CertificateWatch certificates = new CertificateWatch(Tls.expiry(cluster, config));
            var _ = loop.every(
                    CERTIFICATE_CHECKED_EVERY_NS,
                    () -> certificates
                            .warningAt(Instant.now())
                            .ifPresent(warning -> LOG.warn("{}: {}", config.name(), warning)));
        } catch (RuntimeException e) {
            opened.close();
            throw e instanceof CompletionException && e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** The witness's own threads can't close it, since closing waits for them. */
    private void soon(Runnable task) {
        Thread.ofPlatform()
                .name(config.name() + "-restart")
                .uncaughtExceptionHandler((_, e) -> fail(e))
                .start(task);
    }

    private synchronized void rebuild(String reason) {
        if (!ended.isDone()) {
            LOG.error("{} starts again, because {}", config.name(), reason);
            opened.close();
            open();
        }
    }

    private synchronized void standDown() {
        Node.logReplaced(config.name());
        opened.close();
    }

    private void fail(Throwable failure) {
        LOG.error("{} stops", config.name(), failure);
        ended.completeExceptionally(failure);
    }
}
