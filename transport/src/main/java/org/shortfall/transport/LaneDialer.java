package org.shortfall.transport;

import io.netty.channel.Channel;
import java.net.ProtocolException;
import java.util.HashSet;
import java.util.Set;
import org.shortfall.cluster.Address;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.transport.bundle.Bundle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dials a link's missing lanes, and replaces stalled ones, so that nothing waits on TCP's backed-off timers. A stalled
 * lane stays until its replacement is ready, so a peer that was merely paused loses nothing.
 */
final class LaneDialer {
    private static final Logger LOG = LoggerFactory.getLogger(LaneDialer.class);
    private static final int CONNECT_TIMEOUT_MS = 500;

    /** Past TCP's first retransmission, which usually frees a lane on a link that still works. */
    private static final long STALLED_NS = 600_000_000;

    private static final long SILENT_NS = 200_000_000;
    private static final long SILENT_DIAL_INTERVAL_NS = 50_000_000;
    /**
     * The least time between warnings. Every lane to a frozen peer fails repeatedly, with various errors, which would
     * flood the log.
     */
    private static final long WARNING_INTERVAL_NS = 60_000_000_000L;

    private final ClusterConfig config;
    private final VoterConfig self;
    private final VoterConfig peer;
    private final Address address;
    private final Tls tls;
    private final PeerCertificates certificates;
    private final NetworkLoop loop;
    private final PeerLink link;
    private final boolean[] dialing;
    /** What has been said since the last lane opened. Saying it again for as long as a peer is frozen helps nobody. */
    private final Set<String> problemsLogged = new HashSet<>();

    private boolean urgentFirst;
    private long dialedNs = -SILENT_DIAL_INTERVAL_NS;
    private long warnedNs = -WARNING_INTERVAL_NS;
    private boolean closed;

    LaneDialer(
            ClusterConfig config,
            VoterConfig self,
            VoterConfig peer,
            Tls tls,
            PeerCertificates certificates,
            NetworkLoop loop,
            PeerLink link) {
        this.config = config;
        this.self = self;
        this.peer = peer;
        this.address = config.peerAddress(self.site(), peer);
        this.tls = tls;
        this.certificates = certificates;
        this.loop = loop;
        this.link = link;
        dialing = new boolean[link.laneCount()];
    }

    /** Starts one dial at most, so that handshakes never crowd the loop. The two bundles take turns. */
    void tick() {
        boolean silent = link.silenceNs() > SILENT_NS;
        if (silent && SocketBundle.nowNs() - dialedNs < SILENT_DIAL_INTERVAL_NS) {
            return;
        }
        urgentFirst = !urgentFirst;
        for (int i = 0; i < dialing.length; i++) {
            int lane = (i + (urgentFirst ? 0 : link.urgentLaneCount())) % dialing.length;
            if (!dialing[lane] && needsDial(lane, silent)) {
                dial(lane);
                return;
            }
        }
    }

    void close() {
        closed = true;
    }

    private boolean needsDial(int lane, boolean silent) {
        long stalledNs = link.stalledNs(lane);
        if (stalledNs == Bundle.NEVER) {
            return lane < link.wantedLaneCount();
        }
        return stalledNs > (silent ? SILENT_NS : STALLED_NS);
    }

    private void dial(int lane) {
        dialing[lane] = true;
        dialedNs = SocketBundle.nowNs();
        Sockets.connect(
                address,
                loop,
                CONNECT_TIMEOUT_MS,
                problem -> notConnected(lane, problem),
                channel -> greet(lane, channel));
    }

    /** A peer that is down is reported by its link. A name that can't be looked up would seem to be the same. */
    private void notConnected(int lane, String problem) {
        dialing[lane] = false;
        if (problem.startsWith(Sockets.UNKNOWN_HOST)) {
            failed(lane, problem);
        }
    }

    private void greet(int lane, Channel channel) {
        Hello hello = new Hello(
                config.peersId(self.shard()),
                self.shard(),
                config.memberNumber(self),
                config.memberNumber(peer),
                lane,
                link.session(),
                link.peerSession());
        tls.secureDialed(channel, peer);
        Handshake.await(channel, reply -> answered(hello, channel, reply), problem -> failed(lane, problem));
        Handshake.greet(channel, hello);
    }

    private void answered(Hello hello, Channel channel, Hello reply) throws ProtocolException {
        if (closed || !reply.equals(hello.reply(reply.session()))) {
            throw new ProtocolException(closed ? "this node is stopping" : "the answer does not match the greeting");
        }
        if (!tls.vouchesFor(channel, peer, certificates)) {
            throw new ProtocolException("its certificate has been replaced");
        }
        dialing[hello.lane()] = false;
        problemsLogged.clear();
        Frames.trust(channel);
        link.adopt(channel, reply);
    }

    private void failed(int lane, String problem) {
        dialing[lane] = false;
        if (!closed && SocketBundle.nowNs() - warnedNs >= WARNING_INTERVAL_NS && problemsLogged.add(problem)) {
            warnedNs = SocketBundle.nowNs();
            LOG.warn("Can't link to {} at {}: {}", peer.name(), address, problem);
        }
    }
}
