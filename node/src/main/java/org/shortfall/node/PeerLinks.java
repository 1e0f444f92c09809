package org.shortfall.node;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.WitnessConfig;
import org.shortfall.consensus.KnownBoots;
import org.shortfall.model.Timing;
import org.shortfall.replica.Environment;
import org.shortfall.replica.ShardMember;
import org.shortfall.replica.room.Heap;
import org.shortfall.transport.NetworkLoop;
import org.shortfall.transport.PeerMesh;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real world around a replica or a witness: its peers' sockets, timers, the log and the audit file. Confined to its loop. */
final class PeerLinks implements Environment, PeerMesh.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final int MOST_VOTERS = ClusterConfig.REPLICAS * (1 + WitnessConfig.PER_SITE);
    private static final long BUSY_TICK_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final String node;
    private final Path auditFile;
    private final PeerStartsFile peerStarts;
    private final NetworkLoop loop;
    private final StageThreads threads;
    private final Consumer<String> onDiverged;
    private final Runnable onReplaced;
    private final long[] bytesSent = new long[MOST_VOTERS];
    private final boolean[] isBroken = new boolean[MOST_VOTERS];
    private @Nullable PeerMesh mesh;
    private @Nullable ShardMember own;
    private @Nullable Future<?> nextTick;
    private boolean warnedOfRoundTrip;

    PeerLinks(
            String node,
            Path auditFile,
            PeerStartsFile peerStarts,
            NetworkLoop loop,
            StageThreads threads,
            Consumer<String> onDiverged,
            Runnable onReplaced) {
        this.loop = loop;
        this.node = node;
        this.auditFile = auditFile;
        this.peerStarts = peerStarts;
        this.threads = threads;
        this.onDiverged = onDiverged;
        this.onReplaced = onReplaced;
    }

    void connect(PeerMesh toPeers, ShardMember toMember) {
        mesh = toPeers;
        own = toMember;
        tickSoon();
    }

    @Override
    public boolean send(int member, List<byte[]> message, boolean urgent) {
        if (mesh == null) {
            return false;
        } else if (urgent) {
            mesh.sendUrgent(member, message);
        } else if (!mesh.sendBulk(member, message)) {
            return false;
        }
        for (byte[] part : message) {
            bytesSent[member] += part.length;
        }
        return true;
    }

    @Override
    public void after(long delayNs, Runnable task) {
        loop.after(delayNs, () -> threads.run(task));
    }

    @Override
    public void tickSoon() {
        if (nextTick != null) {
            nextTick.cancel(false);
        }
        nextTick = loop.schedule(() -> withMember(this::tick), 0);
    }

    private void tick(ShardMember ticked) {
        long waitNs = ticked.tick() - System.nanoTime();
        nextTick = loop.schedule(() -> withMember(this::tick), Math.max(waitNs, BUSY_TICK_NS));
    }

    @Override
    public long bytesSent(int member) {
        return bytesSent[member];
    }

    @Override
    public long roundTripNs(int member) {
        long roundTripNs = mesh == null ? 0 : mesh.roundTripNs(member);
        if (roundTripNs > Timing.LONGEST_ROUND_TRIP_NS && !warnedOfRoundTrip) {
            warnedOfRoundTrip = true;
            LOG.warn(
                    "{}: the round trip to a peer takes over {} ms, so answers will be stale for a moment at each failover",
                    node,
                    TimeUnit.NANOSECONDS.toMillis(Timing.LONGEST_ROUND_TRIP_NS));
        }
        return roundTripNs;
    }

    @Override
    public Heap heap() {
        return JvmHeap.INSTANCE;
    }

    @Override
    public void measure(Map<String, Long> counters, Map<String, Long> gauges) {
        ProcessFigures.addTo(counters, gauges);
        threads.measure(counters, gauges);
    }

    @Override
    public void log(String event) {
        LOG.info("{}: {}", node, event);
    }

    @Override
    public void audit(String event) {
        String line = event.replaceAll("\\R", " ");
        LOG.warn("{}: {}", node, line);
        try {
            Files.writeString(auditFile, Instant.now() + " " + node + " " + line + "\n", CREATE, APPEND, SYNC);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void rebuild(String reason) {
        onDiverged.accept(reason);
    }

    @Override
    public KnownBoots knownBoots() {
        return peerStarts.read();
    }

    @Override
    public void keep(KnownBoots boots) {
        peerStarts.write(boots);
    }

    @Override
    public void standDown() {
        onReplaced.run();
    }

    @Override
    public void onMessage(int member, byte[] message) {
        withMember(connected -> connected.onPeerMessage(member, message));
    }

    @Override
    public void onBulkLost(int member) {
        isBroken[member] = true;
        withMember(connected -> connected.onMessagesLost(member));
    }

    @Override
    public void onWritable(int member) {
        // A link that was only full needs no notice, as the replica tries again at its next tick.
        if (isBroken[member]) {
            isBroken[member] = false;
            withMember(connected -> connected.onLinkRestored(member));
        }
    }

    private void withMember(Consumer<ShardMember> action) {
        ShardMember connected = own;
        if (connected != null) {
            threads.run(() -> action.accept(connected));
        }
    }
}
