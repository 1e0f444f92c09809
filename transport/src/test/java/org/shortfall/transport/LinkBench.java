package org.shortfall.transport;

import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.shortfall.cluster.ClusterFolder;

/**
 * Times the peer links. Start {@code LinkBench CLUSTER_FOLDER NODE STEP...} on a shard's three hosts. Member 0 sends
 * to both others on a fixed schedule, and they acknowledge on the urgent channel. All send heartbeats every 5 ms.
 * A step is {@code MESSAGES_PER_S:MB_PER_S:SECONDS}; with 0 messages a second it sends that many MB at once.
 * A fourth figure sends that many MB at once to member 2, beside the schedule.
 */
final class LinkBench implements PeerMesh.Listener {
    private static final byte DATA = 0;
    private static final byte ACK = 1;
    private static final byte HEARTBEAT = 2;
    private static final byte STOP = 3;
    private static final int HEADER_BYTES = 1 + Long.BYTES;
    private static final int TRANSFER_MESSAGE_BYTES = 100_000;
    private static final long HEARTBEAT_NS = 5_000_000;
    private static final List<Integer> FOLLOWERS = List.of(1, 2);

    private static final class Peer {
        final Histogram roundTripUs = new Histogram(3);
        long heardNs;

        /** The longest that this end has waited for a heartbeat, and that the peer says it has. */
        long silenceNs;

        long peerSilenceNs;
        long refused;
    }

    private final NetworkLoop loop = new NetworkLoop("bench");
    private final Peer[] peers = {new Peer(), new Peer(), new Peer()};
    private final Random random = new Random(1);
    private final int self;
    private final PeerMesh mesh;
    private long beatNs;
    private long ownPauseNs;

    private LinkBench(ClusterFolder folder, String name) {
        self = folder.config().memberNumber(folder.config().node(name));
        mesh = PeerMesh.start(folder, folder.config().node(name), loop, this);
        var _ = loop.every(HEARTBEAT_NS, this::beat);
    }

    public static void main(String[] args) throws InterruptedException {
        LinkBench bench = new LinkBench(ClusterFolder.open(Path.of(args[0])), args[1]);
        if (bench.self != 0) {
            Thread.sleep(Duration.ofMinutes(10));
            return;
        }
        Thread.sleep(2500);
        for (String step : List.of(args).subList(2, args.length)) {
            bench.run(step);
        }
        bench.loop.await(() -> FOLLOWERS.forEach(member -> bench.mesh.sendUrgent(member, header(STOP, 0, 0))));
        Thread.sleep(300);
    }

    @Override
    public void onMessage(int member, byte[] message) {
        Peer peer = peers[member];
        long value = ByteBuffer.wrap(message).getLong(1);
        long nowNs = System.nanoTime();
        switch (message[0]) {
            case DATA -> mesh.sendUrgent(member, header(ACK, value, 0));
            case ACK -> peer.roundTripUs.recordValue((nowNs - value) / 1000);
            case HEARTBEAT -> {
                peer.silenceNs = Math.max(peer.silenceNs, peer.heardNs == 0 ? 0 : nowNs - peer.heardNs);
                peer.peerSilenceNs = Math.max(peer.peerSilenceNs, value);
                peer.heardNs = nowNs;
            }
            default -> Runtime.getRuntime().halt(0);
        }
    }

    @Override
    public void onBulkLost(int member) {
        System.out.println("lost the link to member " + member);
    }

    @Override
    public void onWritable(int member) {}

    private void beat() {
        long nowNs = System.nanoTime();
        ownPauseNs = Math.max(ownPauseNs, beatNs == 0 ? 0 : nowNs - beatNs - HEARTBEAT_NS);
        beatNs = nowNs;
        for (int member : self == 0 ? FOLLOWERS : List.of(0)) {
            mesh.sendUrgent(member, header(HEARTBEAT, peers[member].silenceNs, 0));
            if (self != 0) {
                peers[member].silenceNs = 0;
            }
        }
    }

    private void run(String step) throws InterruptedException {
        String[] parts = step.split(":", -1);
        int perSecond = Integer.parseInt(parts[0]);
        double bytes = Double.parseDouble(parts[1]) * 1e6;
        int seconds = Integer.parseInt(parts[2]);
        loop.await(() -> ownPauseNs = 0);
        long cpuNs = cpuNs();
        long startNs = System.nanoTime();
        double transferBytes = perSecond == 0 ? bytes : parts.length > 3 ? Double.parseDouble(parts[3]) * 1e6 : 0;
        Thread.ofPlatform().start(() -> transfer((int) (transferBytes / TRANSFER_MESSAGE_BYTES), startNs));
        for (long i = 0; i < (long) perSecond * seconds; i++) {
            long dueNs = startNs + i * 1_000_000_000 / perSecond;
            LockSupport.parkNanos(dueNs - System.nanoTime());
            List<byte[]> message = header(DATA, dueNs, (int) (bytes / perSecond * random.nextDouble(0.5, 1.5)));
            loop.execute(
                    () -> FOLLOWERS.forEach(member -> peers[member].refused += mesh.sendBulk(member, message) ? 0 : 1));
        }
        TimeUnit.NANOSECONDS.sleep(startNs + TimeUnit.SECONDS.toNanos(seconds) - System.nanoTime());
        double cores = (double) (cpuNs() - cpuNs) / (System.nanoTime() - startNs);
        Thread.sleep(600);
        loop.await(() -> FOLLOWERS.forEach(member -> report(step, member, cores)));
    }

    /** To member 2 only, as fast as the link takes it. The longest round trip is then the time that it took. */
    private void transfer(int messages, long startNs) {
        int[] sent = {0};
        while (sent[0] < messages) {
            List<byte[]> message = header(DATA, startNs, TRANSFER_MESSAGE_BYTES);
            loop.await(() -> {
                while (sent[0] < messages && mesh.sendBulk(2, message)) {
                    sent[0]++;
                }
            });
            LockSupport.parkNanos(1_000_000);
        }
    }

    private void report(String step, int member, double cores) {
        Peer peer = peers[member];
        Histogram us = peer.roundTripUs;
        System.out.printf(
                "%s to %d: n %d p50 %.1f p99 %.1f p99.9 %.1f max %.1f silence %.0f own pause %.0f refused %d cores %.2f%n",
                step,
                member,
                us.getTotalCount(),
                us.getValueAtPercentile(50) / 1e3,
                us.getValueAtPercentile(99) / 1e3,
                us.getValueAtPercentile(99.9) / 1e3,
                us.getMaxValue() / 1e3,
                Math.max(peer.silenceNs, peer.peerSilenceNs) / 1e6,
                ownPauseNs / 1e6,
                peer.refused,
                cores);
        us.reset();
        peer.silenceNs = 0;
        peer.peerSilenceNs = 0;
        peer.refused = 0;
    }

    private static List<byte[]> header(byte kind, long value, int length) {
        return List.of(ByteBuffer.allocate(Math.max(HEADER_BYTES, length))
                .put(kind)
                .putLong(value)
                .array());
    }

    private static long cpuNs() {
        return ((com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
                .getProcessCpuTime();
    }
}
