package org.shortfall.transport;

import io.netty.channel.Channel;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.Future;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.transport.bundle.Outgoing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's links to the other voters of its shard, which are named by member number. Call it only on its loop,
 * but for {@link #start} and {@link #close}. The listener runs there too, and never inside a send.
 */
public final class PeerMesh implements AutoCloseable {
    public static final int MAX_BULK_BYTES = Frames.MAX_MESSAGE_BYTES;
    public static final int MAX_URGENT_BYTES = 60_000;

    private static final Logger LOG = LoggerFactory.getLogger(PeerMesh.class);
    static final long TICK_NS = 25_000_000;

    /** Of sockets that have not greeted. The oldest gives way, so they can neither use up the node's files nor lock a peer out. */
    private static final int MOST_STRANGERS = 256;

    public interface Listener {
        /** A message from either channel. The listener may keep the array. */
        void onMessage(int member, byte[] message);

        /** The link broke, so the latest messages in either direction may be lost. */
        void onBulkLost(int member);

        /** The link has connected, or has room again after refusing a message. */
        void onWritable(int member);
    }

    private final ClusterConfig config;
    private final VoterConfig self;
    private final NetworkLoop loop;
    private final Tls accepting;
    private final PeerCertificates certificates;
    private final Map<Integer, PeerLink> links = new TreeMap<>();
    private final List<LaneDialer> dialers = new ArrayList<>();
    private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
    private final Channel port;
    private final Future<?> ticker;

    private PeerMesh(ClusterFolder folder, VoterConfig self, NetworkLoop loop, Listener listener, boolean lossless) {
        this.config = folder.config();
        this.self = self;
        this.loop = loop;
        accepting = Tls.forPeerPort(folder, self);
        certificates = new PeerCertificates(folder, self);
        Tls dialing = Tls.forDialingPeer(folder, self);
        for (VoterConfig peer : config.voters(self.shard())) {
            int member = config.memberNumber(peer);
            if (!peer.equals(self)) {
                links.put(member, new PeerLink(member, peer, lossless, loop, listener));
            }
            if (member > config.memberNumber(self)) {
                dialers.add(new LaneDialer(config, self, peer, dialing, certificates, loop, link(member)));
            }
        }
        port = Sockets.listen(
                self.listenAddress(self.peerPort()).resolve(), List.of(loop), (channel, _) -> accept(channel));
        ticker = loop.every(TICK_NS, this::tick);
    }

    /** Binds the peer port and starts dialing. Don't call this on the loop; the listener may run before it returns. */
    public static PeerMesh start(ClusterFolder folder, VoterConfig self, NetworkLoop loop, Listener listener) {
        return start(folder, self, loop, listener, self.peerAddress().isLoopback());
    }

    static PeerMesh start(
            ClusterFolder folder, VoterConfig self, NetworkLoop loop, Listener listener, boolean lossless) {
        return new PeerMesh(folder, self, loop, listener, lossless);
    }

    /**
     * Sends a message, which is these parts end to end, in order. They must not change afterwards.
     *
     * @return false, having sent nothing, if the link is down, choked or full; {@link Listener#onWritable} follows
     */
    public boolean sendBulk(int member, List<byte[]> parts) {
        Outgoing message = Outgoing.of(parts);
        Frames.checkSize(message.length(), MAX_BULK_BYTES);
        return link(member).sendBulk(message);
    }

    /** Sends ahead of bulk messages, in no set order. The message is dropped if the link is down or far behind. */
    public void sendUrgent(int member, List<byte[]> parts) {
        Outgoing message = Outgoing.of(parts);
        Frames.checkSize(message.length(), MAX_URGENT_BYTES);
        link(member).sendUrgent(message);
    }

    /** With no queue on the way. It is 0 for this node itself. */
    public long roundTripNs(int member) {
        PeerLink link = links.get(member);
        return link == null ? 0 : link.leastRoundTripNs();
    }

    @Override
    public void close() {
        loop.await(() -> {
            ticker.cancel(false);
            Sockets.close(port);
            dialers.forEach(LaneDialer::close);
            links.values().forEach(PeerLink::close);
        });
        certificates.awaitSaved();
    }

    private PeerLink link(int member) {
        PeerLink link = links.get(member);
        if (link == null) {
            throw new IllegalArgumentException("member " + member + " is not a peer of " + self.name());
        }
        return link;
    }

    private void tick() {
        links.values().forEach(PeerLink::tick);
        dialers.forEach(LaneDialer::tick);
    }

    /** The dialing end logs a refusal, with its reason, once; here it would repeat with every attempt. */
    private void accept(Channel channel) {
        if (strangers.size() == MOST_STRANGERS) {
            Sockets.close(strangers.removeFirst());
        }
        strangers.add(channel);
        channel.closeFuture().addListener(_ -> strangers.remove(channel));
        accepting.secureAccepted(channel);
        Handshake.await(
                channel,
                hello -> admit(channel, hello),
                reason -> LOG.debug("Turned away {}: {}", channel.remoteAddress(), reason));
    }

    private void admit(Channel channel, Hello hello) throws ProtocolException {
        int selfNumber = config.memberNumber(self);
        hello.requireAddressedTo(config.peersId(self.shard()), self.shard(), selfNumber);
        if (hello.from() < 0 || hello.from() >= selfNumber || hello.session() == 0) {
            throw new ProtocolException("this is the peer port of " + self.name() + ", and the caller is not its peer");
        }
        VoterConfig claimed = config.voters(self.shard()).get(hello.from());
        if (!accepting.vouchesFor(channel, claimed, certificates)) {
            throw new ProtocolException(
                    "the caller's certificate is not that of " + claimed.name() + ", or has been replaced");
        }
        if (!port.isOpen()) {
            throw new ProtocolException(self.name() + " is stopping");
        }
        strangers.remove(channel);
        Frames.trust(channel);
        link(hello.from()).accept(channel, hello);
    }
}
