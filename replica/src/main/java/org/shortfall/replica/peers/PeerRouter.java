package org.shortfall.replica.peers;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.shortfall.consensus.KnownBoots;
import org.shortfall.consensus.Settings;
import org.shortfall.model.Clock;
import org.shortfall.model.Timing;
import org.shortfall.replica.Environment;
import org.shortfall.replica.ReplicaSettings;
import org.shortfall.replica.room.Heap;

/**
 * The environment as the rest of a replica sees it: a message for a peer whose direct link is broken goes by way of the
 * third member, whatever it is about. To the layers above, a change of route is a link that lost some messages, which
 * they cope with already. Witnesses are only ever reached directly. Confined to the sequencer's thread.
 */
public final class PeerRouter implements Environment {

    /** Well above any urgent message. */
    private static final int MOST_URGENT_BYTES = 4096;

    /** Longer than name servers usually cache an address. A link that is still missing then is broken, and all three serve despite it. */
    private static final long LINKS_COME_WITHIN_NS = TimeUnit.MINUTES.toNanos(1);

    public interface Listener {
        /** A message from this member, by either route. */
        void onMessage(int member, byte[] message);

        /** Bulk messages to this member may have been lost. */
        void onMessagesLost(int member);

        /** Follows {@link #onMessagesLost}, when the latest messages were surely lost. */
        void onDetourBegan(int member);

        /** The link that carries messages to this member has broken, and is connected again. */
        void onLinkRestored(int member);
    }

    private static final class Peer {
        final int member;
        final LinkHealth link;
        boolean detoured;
        int losses;
        boolean wasHeardDirectly;

        Peer(int member, long nowNs) {
            this.member = member;
            this.link = new LinkHealth(nowNs);
        }
    }

    private final Environment direct;
    private final List<String> names;
    private final Clock clock;
    private final Listener listener;
    private final List<Peer> peers;
    private final long startedAtNs;
    private long serial;
    private long beaconAtNs;
    private boolean hasUnreportedLoss;
    private int losses;
    private long lossReportedAtNs;
    private long detours;
    private long forwardedBytes;

    /** @param firstSerial must differ at each start */
    public PeerRouter(ReplicaSettings settings, Environment direct, Clock clock, long firstSerial, Listener listener) {
        this.direct = direct;
        this.names = settings.members();
        this.clock = clock;
        this.serial = firstSerial;
        this.listener = listener;
        long nowNs = clock.monotonicNs();
        startedAtNs = nowNs;
        beaconAtNs = nowNs - Timing.BEAT_NS;
        lossReportedAtNs = nowNs - Timing.PROBATION_NS;
        peers = IntStream.range(0, Settings.VOTERS)
                .filter(member -> member != settings.self())
                .mapToObj(member -> new Peer(member, nowNs))
                .toList();
    }

    @Override
    public boolean send(int member, List<byte[]> parts, boolean urgent) {
        Peer peer = peer(member);
        if (Settings.isWitness(member) || !peer.detoured) {
            return direct.send(member, parts, urgent);
        }
        return direct.send(
                third(peer).member, (urgent ? Topic.URGENT_TO_FORWARD : Topic.TO_FORWARD).wrap(parts), urgent);
    }

    /** A message from the direct link to this member. */
    public void onMessage(int member, byte[] message) {
        if (Settings.isWitness(member)) {
            listener.onMessage(member, message);
            return;
        }
        Peer peer = peer(member);
        switch (Topic.of(message)) {
            case BEACON -> onBeacon(peer, Beacon.decode(Topic.content(message)));
            case TO_FORWARD -> forward(third(peer), message, false);
            case URGENT_TO_FORWARD -> forward(third(peer), message, message.length <= MOST_URGENT_BYTES);
            case FORWARDED -> listener.onMessage(third(peer).member, Topic.content(message));
            default -> {
                peer.link.onTraffic();
                listener.onMessage(member, message);
            }
        }
    }

    /** The direct link to this member broke, with whatever was on it. */
    public void onLinkBroken(int member) {
        hasUnreportedLoss |= !Settings.isWitness(member);
        forEachReachedThrough(member, listener::onMessagesLost);
    }

    /** The direct link to this member is connected again after a break. */
    public void onLinkRestored(int member) {
        forEachReachedThrough(member, listener::onLinkRestored);
    }

    private void forEachReachedThrough(int member, IntConsumer action) {
        if (Settings.isWitness(member)) {
            action.accept(member);
        }
        for (Peer peer : peers) {
            if ((peer.detoured ? third(peer) : peer).member == member) {
                action.accept(peer.member);
            }
        }
    }

    public void tick(long nowNs) {
        peers.forEach(peer -> peer.link.expire(nowNs));
        chooseRoutes();
        if (nowNs - beaconAtNs < Timing.BEAT_NS) {
            return;
        }
        // Each report has both peers send again all that is unconfirmed, which a full link must get time to take.
        if (hasUnreportedLoss && nowNs - lossReportedAtNs >= Timing.PROBATION_NS) {
            hasUnreportedLoss = false;
            lossReportedAtNs = nowNs;
            losses++;
        }
        beaconAtNs = nowNs;
        serial++;
        for (Peer peer : peers) {
            Beacon beacon = new Beacon(serial, third(peer).link.serial(), peer.link.isDeaf(), losses);
            direct.send(peer.member, Topic.BEACON.wrap(beacon.encode()), true);
        }
    }

    /** Whether either peer is reached by way of the other. */
    public boolean isDetoured() {
        return peers.getFirst().detoured || peers.getLast().detoured;
    }

    /** Whether it has just started, and has so far reached a peer only by way of the other. It could not stand in for that other. */
    public boolean awaitsDirectLink() {
        return clock.monotonicNs() - startedAtNs < LINKS_COME_WITHIN_NS
                && peers.stream().anyMatch(peer -> peer.detoured && !peer.wasHeardDirectly);
    }

    private void onBeacon(Peer from, Beacon beacon) {
        Peer other = third(from);
        long nowNs = clock.monotonicNs();
        from.link.onBeacon(beacon, nowNs);
        from.wasHeardDirectly = true;
        other.link.onReport(beacon.thirdsSerial(), nowNs);
        if (beacon.losses() != from.losses && other.detoured) {
            listener.onMessagesLost(other.member);
        }
        from.losses = beacon.losses();
        chooseRoutes();
    }

    /** The second leg is always direct, so no message can go round and round. */
    private void forward(Peer to, byte[] message, boolean urgent) {
        forwardedBytes += message.length;
        hasUnreportedLoss |= !direct.send(to.member, Topic.FORWARDED.wrap(Topic.content(message)), urgent);
    }

    private void chooseRoutes() {
        for (Peer peer : peers) {
            boolean detoured = peer.link.isBroken() && !third(peer).link.isBroken();
            if (detoured != peer.detoured) {
                peer.detoured = detoured;
                detours += detoured ? 1 : 0;
                String name = names.get(peer.member);
                log(
                        detoured
                                ? "the link to " + name + " has failed: reaching it by way of "
                                        + names.get(third(peer).member)
                                : "using the direct link to " + name + " again");
                listener.onMessagesLost(peer.member);
                if (detoured) {
                    listener.onDetourBegan(peer.member);
                }
            }
        }
    }

    private Peer peer(int member) {
        return peers.getFirst().member == member ? peers.getFirst() : peers.getLast();
    }

    private Peer third(Peer peer) {
        return peers.getFirst().member == peer.member ? peers.getLast() : peers.getFirst();
    }

    @Override
    public void measure(Map<String, Long> counters, Map<String, Long> gauges) {
        direct.measure(counters, gauges);
        counters.put("detours", detours);
        counters.put("relayed_bytes", forwardedBytes);
        gauges.put("detoured", isDetoured() ? 1L : 0L);
    }

    @Override
    public void after(long delayNs, Runnable task) {
        direct.after(delayNs, task);
    }

    @Override
    public void tickSoon() {
        direct.tickSoon();
    }

    @Override
    public long bytesSent(int member) {
        return direct.bytesSent(member);
    }

    @Override
    public long roundTripNs(int member) {
        for (Peer peer : peers) {
            if (peer.member == member && peer.detoured) {
                return 2 * direct.roundTripNs(third(peer).member);
            }
        }
        return direct.roundTripNs(member);
    }

    @Override
    public Heap heap() {
        return direct.heap();
    }

    @Override
    public void log(String event) {
        direct.log(event);
    }

    @Override
    public void audit(String event) {
        direct.audit(event);
    }

    @Override
    public void rebuild(String reason) {
        direct.rebuild(reason);
    }

    @Override
    public KnownBoots knownBoots() {
        return direct.knownBoots();
    }

    @Override
    public void keep(KnownBoots boots) {
        direct.keep(boots);
    }

    @Override
    public void standDown() {
        direct.standDown();
    }
}
