package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.MS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Chunk;
import org.shortfall.consensus.Message.ChunkRequest;

/**
 * Serves this node's snapshots to peers, and trims the log behind them. A snapshot is committed state, so it is served
 * in any role and term, and a transfer outlives the leadership that began it.
 */
final class SnapshotServer {
    static final long PIN_NS = 3000 * MS;

    private static final long REPORTED_EVERY_NS = 500 * MS;

    /** A snapshot frees some 100,000 entries, too many to drop without holding up new ones. */
    private static final int DROPS_PER_TICK = 512;

    /** A snapshot that a peer is fetching, and after which it will need the log. */
    private record Pin(Snapshot snapshot, long askedAt) {}

    private record Told(Snapshot snapshot, long at) {}

    private final Voter voter;
    private final EntryLog log;
    private final Map<Integer, Pin> pins = new TreeMap<>();
    private final ReplicaSnapshots ofReplicas = new ReplicaSnapshots();
    private final Map<Integer, Told> told = new HashMap<>();
    private Snapshot latest;
    private boolean hasFiles;
    private long wantedAt = AwakeClock.NEVER;
    private long readingBytes;
    private long wantedAfterIndex = -1;

    SnapshotServer(Voter voter, Snapshot latest) {
        this.voter = voter;
        this.log = voter.log();
        this.latest = latest;
        onReport(voter.self(), latest);
    }

    ReplicaSnapshots ofReplicas() {
        return ofReplicas;
    }

    /** Among nine: tells the peer of this replica's latest snapshot. One that is catching up may be waiting for that. */
    void reportIfDue(Link peer) {
        Snapshot held = hasFiles || !Quorum.isWitness(peer.peer()) ? latest : Snapshot.NONE;
        Told last = told.get(peer.peer());
        if (last == null
                || !last.snapshot().equals(held)
                || peer.peerTrust() != Trust.VERIFIED
                || voter.clock().since(last.at()) >= REPORTED_EVERY_NS) {
            told.put(peer.peer(), new Told(held, voter.clock().now()));
            peer.send(new SiteMessage.SnapshotReport(held));
        }
    }

    void setHasFiles(boolean has) {
        hasFiles = has;
    }

    void onReport(int from, Snapshot snapshot) {
        if (!Quorum.isWitness(from)) {
            ofReplicas.set(from, snapshot);
        }
    }

    /** A witness keeps its entries on disk, so its host decides when it is full. */
    boolean isLogFull() {
        return !voter.isWitness()
                && log.bytesBetween(latest.index(), log.commitIndex())
                        >= voter.settings().maxLogBytes();
    }

    /** A witness waits for a second site to have a snapshot after this index. */
    void onWantedAfter(long index) {
        wantedAfterIndex = index;
        wantedAt = voter.clock().now();
    }

    boolean isAwaited() {
        return voter.clock().since(wantedAt) < PIN_NS;
    }

    boolean isLaterOneWanted() {
        return latest.index() <= wantedAfterIndex && log.handedOutIndex() > wantedAfterIndex;
    }

    Snapshot latest() {
        return latest;
    }

    void add(Snapshot snapshot) {
        if (snapshot.index() > latest.index()) {
            Invariant.check(
                    snapshot.sizeBytes() > 0
                            && snapshot.index() <= log.handedOutIndex()
                            && log.holds(snapshot.index(), snapshot.term())
                            && snapshot.mode().equals(log.modeAt(snapshot.index())),
                    "a snapshot does not match the applied log");
            latest = snapshot;
            onReport(voter.self(), snapshot);
        }
    }

    long oldestInUse() {
        return pins.values().stream().mapToLong(pin -> pin.snapshot().index()).reduce(latest.index(), Math::min);
    }

    /** Pins what it offers, or a newer snapshot could replace each one before the peer's request arrives. */
    Snapshot offerTo(int peer, long leastIndex) {
        Pin pin = pins.get(peer);
        if (pin == null || pin.snapshot().index() < Math.max(leastIndex, log.baseIndex())) {
            pin = new Pin(latest, voter.clock().now());
            pins.put(peer, pin);
        }
        return pin.snapshot();
    }

    void onRequest(int from, ChunkRequest request) {
        Pin pin = pins.get(from);
        Snapshot snapshot = pin != null && pin.snapshot().index() == request.snapshotIndex() ? pin.snapshot() : latest;
        if (snapshot.index() != request.snapshotIndex()) {
            return;
        }
        pins.put(from, new Pin(snapshot, voter.clock().now()));
        long length = Math.min(request.length(), snapshot.sizeBytes() - request.offset());
        if (length > 0
                && length <= voter.settings().windowBytes()
                && readingBytes < 2 * voter.settings().windowBytes()) {
            readingBytes += length;
            voter.host().readChunk(new ChunkRead(from, snapshot, request.offset(), (int) length));
        }
    }

    void onRead(ChunkRead read, byte @Nullable [] bytes) {
        readingBytes -= read.length();
        if (bytes != null) {
            voter.link(read.peer()).send(new Chunk(read.snapshot().index(), read.offset(), bytes));
        } else {
            // The file can't be read, so unpin it. Otherwise the peer's repeated requests would keep it on offer for
            // ever.
            pins.values().removeIf(pin -> pin.snapshot().equals(read.snapshot()));
        }
    }

    /** Keeps a little of the log behind the snapshot, and much more of it for a peer that is on its way there. */
    void trimLog(List<Progress> followers) {
        pins.values().removeIf(pin -> voter.clock().since(pin.askedAt()) >= PIN_NS);
        Settings settings = voter.settings();
        // A witness's older entries are only on its disk, which drops them with the log's start.
        long slackBytes = voter.isWitness() ? 0 : settings.slackBytes();
        for (int dropped = 0; dropped < DROPS_PER_TICK && retainedBytes() > slackBytes; dropped++) {
            if (!voter.isWitness()
                    && retainedBytes() <= settings.maxRetainedBytes()
                    && peerResumesAt(log.baseIndex(), followers)) {
                return;
            }
            log.dropFirst();
        }
    }

    private long retainedBytes() {
        return log.bytesBetween(log.baseIndex(), latest.index());
    }

    private boolean peerResumesAt(long index, List<Progress> followers) {
        return (voter.quorum().hasWitnesses() && ofReplicas.reachedAtTwoSites().index() == index)
                || pins.values().stream().anyMatch(pin -> pin.snapshot().index() == index)
                || followers.stream().anyMatch(peer -> peer.matchIndex() == index && peer.silentNs() < PIN_NS);
    }
}
