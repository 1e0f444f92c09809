package org.shortfall.transport;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.model.Timing;
import org.shortfall.transport.bundle.Outgoing;
import org.shortfall.transport.bundle.Shape;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The session with one peer: an urgent bundle and a bulk one. Lanes come and go within a session and nothing is lost.
 * It ends when the peer starts a new one, closes every lane, or stays silent.
 */
final class PeerLink implements SocketBundle.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);
    private static final int URGENT_LANES = 6;
    private static final int MIN_BULK_LANES = 6;
    private static final int MAX_BULK_LANES = 64;
    private static final long ROUND_TRIP_PER_LANE_NS = 600_000;
    private static final long ROUND_TRIP_PER_JUMBO_LANE_NS = 2_000_000;
    private static final int JUMBO_PACKET_BYTES = 8_000;
    /**
     * The longest that a bulk segment waits for its parity to be sent, and so the most that one lost packet delays it.
     * At 0 a loss would cost no time, but there would be twice as many packets.
     */
    private static final long COPY_WAIT_NS = 1_000_000;

    private static final int URGENT_WINDOW_BYTES = 1 << 20;
    private static final int BULK_WINDOW_BYTES = 16 << 20;

    /** An idle lane is probed more often than this. */
    private static final long HEARD_WITHIN_NS = 1_000_000_000;

    private final Choke choke = new Choke();
    private final int member;
    private final VoterConfig peer;
    private final NetworkLoop loop;
    private final PeerMesh.Listener listener;
    private final Shape urgentShape;
    private final Shape bulkShape;
    private SocketBundle urgent;
    private SocketBundle bulk;
    private long session;
    private long peerSession;
    /** Where the peer last dialed from. */
    private @Nullable InetAddress peerHost;

    /**
     * Whether this session has carried a message. A node that was frozen finds every connection that its peers dialed
     * and gave up meanwhile, and those empty sessions are not logged.
     */
    private boolean hasCarried;

    /** A link that can't lose packets gets one lane for each bundle. */
    PeerLink(int member, VoterConfig peer, boolean lossless, NetworkLoop loop, PeerMesh.Listener listener) {
        this.member = member;
        this.peer = peer;
        this.loop = loop;
        this.listener = listener;
        urgentShape = new Shape(lossless ? 1 : URGENT_LANES, false, URGENT_WINDOW_BYTES, PeerMesh.MAX_URGENT_BYTES, 0);
        bulkShape = new Shape(
                lossless ? 1 : MAX_BULK_LANES, true, BULK_WINDOW_BYTES, PeerMesh.MAX_BULK_BYTES, COPY_WAIT_NS);
        startSession();
    }

    boolean isConnected() {
        return peerSession != 0;
    }

    long session() {
        return session;
    }

    long peerSession() {
        return peerSession;
    }

    /** Lanes are numbered from 0, the urgent ones first. */
    int laneCount() {
        return urgentShape.lanes() + bulkShape.lanes();
    }

    /**
     * A longer link needs more bulk lanes, so that two are seldom held up by losses at once. Large packets are fewer, and
     * so are their losses. A busier lane's data then carries TCP's acknowledgements.
     */
    int wantedLaneCount() {
        long perLaneNs =
                urgent.packetBytes() < JUMBO_PACKET_BYTES ? ROUND_TRIP_PER_LANE_NS : ROUND_TRIP_PER_JUMBO_LANE_NS;
        long wanted = Math.max(MIN_BULK_LANES, urgent.roundTripNs() / perLaneNs);
        return urgentLaneCount() + (int) Math.min(bulkShape.lanes(), wanted);
    }

    long leastRoundTripNs() {
        return urgent.leastRoundTripNs();
    }

    int urgentLaneCount() {
        return urgentShape.lanes();
    }

    long stalledNs(int lane) {
        return lane < urgentLaneCount() ? urgent.stalledNs(lane) : bulk.stalledNs(lane - urgentLaneCount());
    }

    long silenceNs() {
        return isConnected() ? SocketBundle.nowNs() - Math.max(urgent.heardNs(), bulk.heardNs()) : Long.MAX_VALUE;
    }

    boolean sendBulk(Outgoing message) {
        return isConnected() && !choke.isChoked() && bulk.send(message);
    }

    void sendUrgent(Outgoing message) {
        if (isConnected() && !choke.isChoked()) {
            urgent.send(message);
        }
    }

    /** Takes a lane that the peer dialed, and answers its greeting. */
    void accept(Channel channel, Hello hello) throws ProtocolException {
        if (hello.lane() < 0 || hello.lane() >= laneCount()) {
            throw new ProtocolException("there is no lane " + hello.lane());
        }
        InetAddress host = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        if (hello.session() != peerSession && !host.equals(peerHost) && silenceNs() < HEARD_WITHIN_NS) {
            throw new ProtocolException("another machine is running as " + peer.name()
                    + ". If it has replaced this one, turn this one off");
        }
        boolean current = reconcile(hello);
        Handshake.greet(channel, hello.reply(session));
        if (current) {
            peerHost = host;
            attach(hello, channel, false);
        } else {
            var _ = channel.close();
        }
    }

    /** Takes a lane that this end dialed, once the peer has answered. */
    void adopt(Channel channel, Hello reply) {
        // An answer to an earlier session says nothing about this one.
        if (reply.peerSession() == session && reconcile(reply)) {
            attach(reply, channel, true);
        } else {
            Sockets.close(channel);
        }
    }

    void tick() {
        if (isConnected() && silenceNs() > Timing.DEAD_NS) {
            endSession("it has been silent for " + Timing.DEAD_NS / 1_000_000 + " ms");
        }
        watchBulk();
        urgent.probe();
        bulk.probe();
    }

    void close() {
        urgent.close();
        bulk.close();
        peerSession = 0;
    }

    @Override
    public void onRoom() {
        listener.onWritable(member);
    }

    @Override
    public void onLaneClosed() {
        if (!urgent.hasLanes() && !bulk.hasLanes()) {
            endSession("it closed the link");
        }
    }

    @Override
    public void onMalformedFrame(String problem) {
        endSession("it sent a malformed frame: " + problem);
    }

    private void watchBulk() {
        boolean wasChoked = choke.isChoked();
        choke.onTick(
                bulk.confirmedSegments(),
                bulk.hasBacklog(),
                isConnected() && SocketBundle.nowNs() - urgent.heardNs() < HEARD_WITHIN_NS);
        if (choke.holdsStaleData()) {
            endSession("its large packets still don't arrive");
        } else if (choke.isChoked() && !wasChoked) {
            LOG.warn(
                    "Not using the link to {}: small packets arrive, and large ones don't. Check its MTU", peer.name());
        } else if (wasChoked && !choke.isChoked()) {
            NetworkLoop.runGuarded(this::onRoom);
        }
    }

    /** Ends the session if the peer has left it, and says whether the greeting belongs to the one that now holds. */
    private boolean reconcile(Hello hello) {
        if (isConnected() && hello.session() != peerSession) {
            endSession("it has started afresh");
        }
        return hello.peerSession() == 0 || hello.peerSession() == session;
    }

    private void attach(Hello hello, Channel channel, boolean dialed) {
        if (hello.lane() < urgentLaneCount()) {
            urgent.attach(hello.lane(), channel, dialed);
        } else {
            bulk.attach(hello.lane() - urgentLaneCount(), channel, dialed);
        }
        if (!isConnected()) {
            peerSession = hello.session();
            NetworkLoop.runGuarded(this::onRoom);
        }
    }

    private void endSession(String reason) {
        LOG.atLevel(hasCarried ? Level.INFO : Level.DEBUG).log("Lost {}: {}", peer.name(), reason);
        hasCarried = false;
        close();
        startSession();
        NetworkLoop.runGuarded(() -> listener.onBulkLost(member));
    }

    private void startSession() {
        session = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        urgent = new SocketBundle(urgentShape, loop, this::deliver, this);
        bulk = new SocketBundle(bulkShape, loop, this::deliver, this);
        choke.onNewSession(bulk);
    }

    private void deliver(byte[] message) {
        if (Choke.isProbe(message)) {
            return;
        }
        if (!hasCarried) {
            hasCarried = true;
            LOG.info("Connected to {}", peer.name());
        }
        NetworkLoop.runGuarded(() -> listener.onMessage(member, message));
    }
}
