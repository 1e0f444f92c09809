package org.shortfall.harness.local;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.NodeReport;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.WitnessReport;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.cluster.WitnessConfig;
import org.shortfall.commands.Scratch;
import org.shortfall.harness.wan.WanProfile;
import org.shortfall.harness.wan.WanProxy;
import org.shortfall.node.Node;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.provision.Provisioner;
import org.shortfall.provision.Topologies;

/**
 * A new cluster on free loopback ports: a process for each node, with real files, and WAN delays between the sites.
 * Closing it, or the end of this JVM, kills the nodes and deletes the files.
 */
public final class LocalCluster implements AutoCloseable {
    /** On a disk, where the usual temporary folder is often in memory and would make an fsync free. */
    public static final Path DEFAULT_PARENT = Path.of("/var/tmp");

    private static final Duration START_UP_LIMIT = Duration.ofMinutes(2);
    private static final long POLL_NS = 100_000_000;

    /**
     * How to make one.
     *
     * @param shortfallCommand runs the {@code shortfall} command, once its arguments are added
     * @param parent where its folder is made
     */
    public record Options(
            List<String> shortfallCommand,
            Path parent,
            int shards,
            boolean tls,
            WanProfile wan,
            int basePort,
            boolean hasWitnesses) {
        /** With three members for each shard. */
        public Options(
                List<String> shortfallCommand, Path parent, int shards, boolean tls, WanProfile wan, int basePort) {
            this(shortfallCommand, parent, shards, tls, wan, basePort, false);
        }

        /** On ports that are free. */
        public Options(List<String> shortfallCommand, Path parent, int shards, boolean tls, WanProfile wan) {
            this(shortfallCommand, parent, shards, tls, wan, Topologies.freeBasePort());
        }

        /** Such as "3 nodes". */
        public String describeProcesses() {
            int nodes = ClusterConfig.REPLICAS * shards;
            return nodes + " nodes" + (hasWitnesses ? " and " + WitnessConfig.PER_SITE * nodes + " witnesses" : "");
        }
    }

    private final Scratch scratch;
    private final WanProxy wan;
    private final List<NodeProcess> processes;
    private boolean closed;

    private LocalCluster(Options options, List<FixSession> sessions) {
        ClusterConfig config = Topologies.temporary(options.shards(), options.basePort(), options.tls());
        config = options.hasWitnesses() ? Topologies.withLocalWitnesses(config) : config;
        for (FixSession session : sessions) {
            config = config.withFixSession(session);
        }
        scratch = Scratch.in(options.parent());
        wan = WanProxy.start(Provisioner.create(scratch.path().resolve("cluster"), config), options.wan());
        processes = config.voters().stream()
                .map(node -> new NodeProcess(options.shortfallCommand(), folder(), node))
                .toList();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "local-cluster-exit"));
    }

    /** A scale of the workload at which this machine carries three nodes and their load with ease. */
    public static double comfortableScale() {
        int cores = Runtime.getRuntime().availableProcessors();
        return cores < 8 ? 0.005 : cores < 16 ? 0.02 : 0.1;
    }

    /** Returns once every node is serving. */
    public static LocalCluster start(Options options) {
        return start(options, List.of());
    }

    /** The same, for a cluster that accepts these drop copies. */
    public static LocalCluster start(Options options, List<FixSession> sessions) {
        LocalCluster cluster = new LocalCluster(options, sessions);
        try {
            cluster.processes.forEach(process -> Node.initialise(cluster.folder(), process.voter()));
            cluster.startNodes(_ -> true);
            cluster.awaitServing();
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    public ClusterFolder folder() {
        return wan.folder();
    }

    /** A place for other files, which go when the cluster does. */
    public Path scratch() {
        return scratch.path();
    }

    public WanProxy wan() {
        return wan;
    }

    /** Without the witnesses. */
    public List<NodeProcess> nodes() {
        return processes.stream()
                .filter(process -> process.voter() instanceof NodeConfig)
                .toList();
    }

    /** The nodes, and then the witnesses. */
    public List<NodeProcess> processes() {
        return processes;
    }

    public ShortfallClient openClient(String site) {
        return ShortfallClient.open(ClientOptions.of(folder(), site, folder().adminToken()));
    }

    public void killSite(String site) {
        processes.stream()
                .filter(process -> process.voter().site().equals(site))
                .forEach(NodeProcess::kill);
    }

    public void startSite(String site) {
        startNodes(node -> node.site().equals(site));
    }

    private synchronized void startNodes(Predicate<VoterConfig> chosen) {
        processes.stream()
                .filter(process -> !closed && chosen.test(process.voter()))
                .forEach(NodeProcess::start);
    }

    /** The site whose node leads the first shard, by the latest term that any node knows. */
    public String leaderSite() {
        return leaderSiteAfter(() -> {});
    }

    /** Connects before the wait, since on a busy machine a new client takes seconds. */
    public String leaderSiteAfter(Runnable wait) {
        return leaderAfter(wait).site();
    }

    /** Waits until the first shard has one. */
    public NodeStatus leader() {
        return leaderAfter(() -> {});
    }

    private NodeStatus leaderAfter(Runnable wait) {
        return awaitStatus(
                wait,
                "a leader",
                reports -> reports.stream()
                        .map(NodeReport::status)
                        .filter(status -> status != null
                                && status.shard() == 1
                                && status.role().equals("leader"))
                        .max(Comparator.comparingLong(NodeStatus::term)));
    }

    public void awaitServing() {
        var _ = awaitStatus(
                "every node to serve",
                reports -> Optional.of(reports)
                        .filter(all -> all.stream().allMatch(LocalCluster::serves)
                                && WitnessReport.from(folder().config(), all).stream()
                                        .allMatch(WitnessReport::isVoting)));
    }

    private static boolean serves(NodeReport report) {
        NodeStatus status = report.status();
        return status != null && status.serving() && status.verified();
    }

    private <T> T awaitStatus(String what, Function<List<NodeReport>, Optional<T>> wanted) {
        return awaitStatus(() -> {}, what, wanted);
    }

    private <T> T awaitStatus(Runnable wait, String what, Function<List<NodeReport>, Optional<T>> wanted) {
        try (ShortfallClient client =
                openClient(folder().config().sites().getFirst().name())) {
            var _ = client.status();
            wait.run();
            long deadlineNs = System.nanoTime() + START_UP_LIMIT.toNanos();
            while (true) {
                List<NodeReport> reports = client.status().join();
                Optional<T> found = wanted.apply(reports);
                if (found.isPresent()) {
                    return found.get();
                }
                requireNoCrash();
                if (System.nanoTime() - deadlineNs > 0) {
                    throw new IllegalStateException("gave up waiting for " + what + ": " + reports);
                }
                LockSupport.parkNanos(POLL_NS);
            }
        }
    }

    /** Fails with the log of a node that has ended by itself. */
    public void requireNoCrash() {
        processes.stream()
                .flatMap(process -> process.crash().stream())
                .findFirst()
                .ifPresent(crash -> {
                    throw new IllegalStateException(crash);
                });
    }

    /** Runs a job that would wait long for a node that has crashed, and fails as soon as one does. */
    public <T> T supervise(Supplier<T> job) {
        CompletableFuture<T> result = CompletableFuture.supplyAsync(
                job, task -> Thread.ofPlatform().daemon().name("supervised").start(task));
        while (!result.isDone()) {
            requireNoCrash();
            LockSupport.parkNanos(POLL_NS);
        }
        requireOpen();
        return result.join();
    }

    /** A signal to this process kills the nodes, and the job's broken connections must not pass for the cause. */
    private synchronized void requireOpen() {
        if (closed) {
            throw new IllegalStateException("stopped by a signal before the run had ended");
        }
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            processes.forEach(NodeProcess::kill);
            wan.close();
            scratch.close();
        }
    }
}
