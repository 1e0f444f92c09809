package org.shortfall.fix;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.prometheus.metrics.model.registry.Collector;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.ClientOptions;
import org.shortfall.client.ClusterDirectory;
import org.shortfall.client.Revocations;
import org.shortfall.client.ShardSender;
import org.shortfall.cluster.Access;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixDial;
import org.shortfall.cluster.FixHealth;
import org.shortfall.cluster.FixSession;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.fix.reports.Booker;
import org.shortfall.model.FirmOrder;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.naming.Directory;
import org.shortfall.transport.NetworkLoop;
import org.shortfall.transport.Sockets;
import org.shortfall.transport.Tls;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.ConfigError;
import quickfix.SessionID;
import quickfix.SessionSettings;

/** A node's FIX sessions: those that it accepts, and those that it dials. With none to accept, the port is not opened. */
public final class FixGateway implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FixGateway.class);
    private static final int MOST_LOOPS = 4;
    private static final long TICK_MS = 50;
    private static final long RELAY_MS = 1000;
    private static final long REFRESH_MS = 1000;

    /** A stop waits this long to tell the cluster how far its sessions came, which spares their next node a resend. */
    private static final long LAST_WORD_MS = 1000;

    private final ClusterFolder folder;
    private final NodeConfig node;

    private final List<FixSession> sessions;
    private final FixMetrics counts;
    private final List<DropCopy> dropCopies = new CopyOnWriteArrayList<>();
    private final List<FixHealth> unstarted = new CopyOnWriteArrayList<>();
    private final List<EngineThread> engines = new CopyOnWriteArrayList<>();
    private final List<NetworkLoop> loops;
    private final ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("fix-tick").daemon().factory());
    private @Nullable ShardSender fillSender;
    private @Nullable ShardSender reportSender;
    private @Nullable ClusterDirectory directory;

    private FixGateway(ClusterFolder folder, NodeConfig node) {
        this.folder = folder;
        this.node = node;
        sessions = folder.config().fixSessions().stream()
                .filter(session ->
                        session.dial() == null || session.dial().nodes().contains(node.name()))
                .toList();
        counts = new FixMetrics(sessions);
        loops = IntStream.range(0, Math.min(sessions.size(), MOST_LOOPS))
                .mapToObj(index -> new NetworkLoop(node.name() + "-fix-" + index))
                .toList();
    }

    /** Returns once the port listens. */
    public static FixGateway start(ClusterFolder folder, NodeConfig node, Access access) {
        FixGateway gateway = new FixGateway(folder, node);
        try {
            gateway.listen(access);
            for (FixSession session : gateway.sessions) {
                if (session.dial() != null) {
                    gateway.dial(session, session.dial());
                }
            }
            gateway.listenToOtherShards();
            return gateway;
        } catch (ConfigError | UncheckedIOException e) {
            gateway.close();
            throw new InvalidInputException("can't accept FIX on port " + node.fixPort() + ": " + e.getMessage());
        }
    }

    private void listen(Access access) throws ConfigError {
        List<FixSession> accepted =
                sessions.stream().filter(session -> session.dial() == null).toList();
        if (accepted.isEmpty()) {
            return;
        }
        var tls = folder.config().tls() ? Tls.forGateway(folder, node) : null;
        SessionSettings settings = EngineSettings.accepting(accepted);
        Map<SessionID, EngineThread> byId = new HashMap<>();
        for (FixSession session : accepted) {
            byId.put(EngineSettings.idOf(session), open(session, settings, Map.of()));
        }
        Doorkeeper doorkeeper = new Doorkeeper(byId, access, new Revocations(shards().client()), counts, tls);
        repeat(doorkeeper::tick, TICK_MS);
        Sockets.listen(node.listenAddress(node.fixPort()).resolve(), loops, doorkeeper::accept);
    }

    /** A session that can't be dialled does not keep the replica from starting. */
    private void dial(FixSession session, FixDial dial) {
        try {
            FixDialer dialer = new FixDialer(folder, session.fixVersion(), dial);
            SessionSettings settings = EngineSettings.dialing(session, dial);
            EngineThread engine = open(session, settings, dialer.fields());
            NetworkLoop loop = loops.get(engines.size() % loops.size());
            DialSchedule schedule = new DialSchedule(session);
            repeat(
                    () -> {
                        if (schedule.isOpenAt(Scheduler.SYSTEM.wallNs())
                                || engine.dropCopy.receiver().wasDropped()) {
                            dialer.keepConnected(engine, loop);
                        }
                    },
                    TICK_MS);
        } catch (InvalidInputException | ConfigError e) {
            onCannotDial(session, e);
        }
    }

    private void onCannotDial(FixSession session, Exception failure) {
        LOG.error("Can't dial {}: {}", session.senderCompId(), failure.getMessage());
        counts.setState(session, FixHealth.State.FAILED, false);
        unstarted.add(new FixHealth(
                session.source(), FixHealth.State.FAILED, "it can't be dialled: the node's log says why"));
    }

    private EngineThread open(FixSession session, SessionSettings settings, Map<Integer, String> fields)
            throws ConfigError {
        Shards cluster = shards();
        if (directory == null) {
            directory = new ClusterDirectory(cluster.client(), FirmOrder.DECIDING_SHARD);
            // Fetching the instruments takes seconds, and a session may move to this node at any moment, at its full
            // rate.
            repeat(directory::refreshInBackground, REFRESH_MS);
        }
        DropCopy dropCopy = new DropCopy(
                session,
                node.name(),
                settings,
                fields,
                new NumbersFile(folder.dataFolder(node).resolve("fix"), EngineSettings.idOf(session)),
                new Booker(session, cluster.client(), directory),
                new Reporter(session, node.name(), cluster, Scheduler.SYSTEM),
                counts,
                Scheduler.SYSTEM);
        dropCopies.add(dropCopy);
        repeat(dropCopy::tick, TICK_MS);
        engines.add(new EngineThread(dropCopy, session.dial() != null));
        return engines.getLast();
    }

    private Shards shards() {
        if (fillSender == null || reportSender == null) {
            fillSender = new ShardSender(ClientOptions.ofNode(folder, node));
            reportSender = new ShardSender(ClientOptions.ofNode(folder, node));
        }
        return new Shards(fillSender.client(), reportSender::send, fillSender::send);
    }

    /** For every session, since the only node that dials one may be the one that has gone. */
    private void listenToOtherShards() {
        if (folder.config().shardCount() > 1) {
            for (FixSession session : folder.config().fixSessions()) {
                repeat(
                        new SessionStateRelay(
                                new CopyFinder(session, shards(), Scheduler.SYSTEM), shards(), node.shard())::tick,
                        RELAY_MS);
            }
        }
    }

    private void repeat(Runnable task, long periodMs) {
        var _ = ticker.scheduleWithFixedDelay(() -> tick(task), 0, periodMs, MILLISECONDS);
    }

    /** An exception would cancel all later ticks. */
    private static void tick(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            LOG.warn("A FIX session's timer failed", e);
        }
    }

    /** How many of a counterparty's messages have had this result since the start. */
    public long count(String senderCompId, Result result) {
        return counts.get(senderCompId, result);
    }

    long count(String senderCompId, Incident incident) {
        return counts.get(senderCompId, incident);
    }

    Directory knownInstruments() {
        return requireNonNull(directory).lastKnown();
    }

    public List<Collector> metrics() {
        return counts.collectors();
    }

    /** One for each of this node's sessions. */
    public List<FixHealth> health() {
        return Stream.concat(
                        dropCopies.stream().map(dropCopy -> dropCopy.receiver().health()), unstarted.stream())
                .toList();
    }

    /** Takes no more messages, and tells the cluster how each session has ended. So it comes before the node's own stop. */
    public void stopSessions() {
        awaitBriefly(dropCopy -> dropCopy.receiver().logOut());
        dropSessions();
    }

    private void dropSessions() {
        ticker.close();
        awaitBriefly(DropCopy::stop);
    }

    private void awaitBriefly(Function<DropCopy, CompletableFuture<?>> step) {
        CompletableFuture.allOf(dropCopies.stream().map(step).toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> true)
                .completeOnTimeout(false, LAST_WORD_MS, MILLISECONDS)
                .join();
    }

    /** Drops the connections. What is unsaved has not been received, and is asked for after the next start. */
    @Override
    public void close() {
        dropSessions();
        dropCopies.forEach(DropCopy::close);
        Stream.of(fillSender, reportSender).filter(Objects::nonNull).forEach(ShardSender::close);
        loops.forEach(NetworkLoop::close);
        engines.forEach(EngineThread::close);
    }
}
