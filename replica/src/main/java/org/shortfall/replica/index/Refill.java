package org.shortfall.replica.index;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.shortfall.storage.Disk;
import org.shortfall.storage.DiskFile;
import org.shortfall.storage.PendingFile;

/**
 * Fetches the files that the index lacks from its peers, and serves theirs. After a refusal or a silence, the next try goes to
 * another peer or file.
 */
final class Refill {
    private static final int PIECE_BYTES = 256 << 10;
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(1);

    private record Refusal(int peer, String want) {}

    private static final class Incoming {
        final PendingFile file;
        final long pieces;
        final BitSet arrived = new BitSet();
        final Map<Long, Long> askedAtNsByOffset = new HashMap<>();
        int asked = 1;

        Incoming(PendingFile file, long fileBytes) {
            this.file = file;
            pieces = Math.ceilDiv(fileBytes, PIECE_BYTES);
        }
    }

    private final Disk disk;
    private final FileKind reports;
    private final FileKind originals;
    private final IndexHost host;
    private final Set<Refusal> refusals = new HashSet<>();

    /** The refusals since the last silence. What a peer has refused is asked for again after the next. */
    private final Set<Refusal> recentRefusals = new HashSet<>();

    /** Wants whose first piece has been asked for, and has not come. */
    private final Set<String> begun = new LinkedHashSet<>();

    private final Map<String, Incoming> incoming = new LinkedHashMap<>();
    private final Map<Integer, PieceWindow> windows = new HashMap<>();
    private boolean running;
    private boolean mayRemakeOriginals;
    private long pieces;
    private int changesOfPeer;

    /** Counts the timers, of which only the latest is obeyed. */
    private long timers;

    Refill(Disk disk, FileKind reports, FileKind originals, IndexHost host) {
        this.disk = disk;
        this.reports = reports;
        this.originals = originals;
        this.host = host;
    }

    /** Goes on until nothing is wanted. */
    void start() {
        if (!running) {
            running = true;
            host.log("fills a gap in its fill index from its peers");
            awaitProgress();
        }
        fetch();
    }

    /** The peers that have yet to say that they lack some wanted file too. */
    List<Integer> possibleSources() {
        List<String> wanted = allWanted();
        return host.peers().stream()
                .filter(peer -> wanted.stream().anyMatch(want -> !refusals.contains(new Refusal(peer, want))))
                .toList();
    }

    /** While this node may yet make the originals that it lacks, it tells no peer to give up on them. */
    void setMayRemakeOriginals(boolean may) {
        mayRemakeOriginals = may;
    }

    /** How many pieces have come so far. */
    long pieces() {
        return pieces;
    }

    void onFetch(int peer, IndexMessage.Fetch fetch) {
        boolean begins = fetch.offset() == 0;
        boolean refuses = begins && !(mayRemakeOriginals && originals.isKindOf(fetch.name()));
        kindOf(fetch.name())
                .flatMap(kind -> begins ? kind.offer(fetch.name()) : Optional.of(fetch.name()))
                .flatMap(name -> piece(name, fetch.offset()))
                .or(() -> refuses ? Optional.of(new IndexMessage.Lacks(fetch.name())) : Optional.empty())
                .ifPresent(answer -> host.send(peer, answer.encode()));
    }

    void onLacks(int peer, String want) {
        if (peer == peer() && begun.remove(want)) {
            refusals.add(new Refusal(peer, want));
            recentRefusals.add(new Refusal(peer, want));
            fetch();
        }
    }

    void onPiece(IndexMessage.Piece piece) {
        String name = piece.name();
        // A file of originals is not named like the gap that it was asked for.
        if (piece.offset() == 0
                && (originals.isKindOf(name) ? begun.removeIf(originals::isKindOf) : begun.remove(name))) {
            incoming.computeIfAbsent(name, _ -> new Incoming(new PendingFile(disk, name), piece.fileBytes()));
            // A peer has gained files since it refused, or had never refused.
            refusals.clear();
        }
        Incoming next = incoming.get(name);
        if (next == null) {
            return;
        }
        pieces++;
        Long askedAtNs = next.askedAtNsByOffset.remove(piece.offset());
        if (askedAtNs != null && piece.bytes().length == PIECE_BYTES) {
            window().onArrived(askedAtNs, host.monotonicNs());
        }
        next.file.write(piece.offset(), ByteBuffer.wrap(piece.bytes()));
        next.arrived.set((int) (piece.offset() / PIECE_BYTES));
        if (next.arrived.cardinality() >= next.pieces) {
            incoming.remove(name);
            try (PendingFile file = next.file) {
                if (!kindOf(name).orElseThrow().take(name, file)) {
                    recentRefusals.add(new Refusal(peer(), name));
                }
            }
        }
        awaitProgress();
        fetch();
    }

    /** Asks again for what is under way. The timer runs on, so a peer whose link only breaks is still given up. */
    void onMessagesLost(int peer) {
        if (peer != peer()) {
            return;
        }
        begun.forEach(want -> ask(want, 0));
        incoming.forEach((name, next) -> {
            for (int piece = next.arrived.nextClearBit(0);
                    piece < next.asked;
                    piece = next.arrived.nextClearBit(piece + 1)) {
                ask(name, (long) piece * PIECE_BYTES);
            }
        });
    }

    void dropIncoming() {
        incoming.values().forEach(next -> next.file.close());
        incoming.clear();
        begun.clear();
    }

    private Optional<FileKind> kindOf(String name) {
        return Stream.of(reports, originals).filter(kind -> kind.isKindOf(name)).findFirst();
    }

    private List<String> allWanted() {
        return Stream.concat(reports.wanted().stream(), originals.wanted().stream())
                .toList();
    }

    /** A file may have been replaced or dropped since its first piece. */
    private Optional<IndexMessage> piece(String name, long offset) {
        if (!disk.exists(name)) {
            return Optional.empty();
        }
        try (DiskFile file = disk.open(name)) {
            ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(file.size() - offset, 0, PIECE_BYTES));
            file.read(offset, bytes);
            return Optional.of(new IndexMessage.Piece(name, file.size(), offset, bytes.array()));
        }
    }

    /** Fills the window: first with the files that have begun to arrive, and then with others, so no round trip is wasted. */
    private void fetch() {
        boolean isCaughtUp = host.isCaughtUp();
        // A ledger that waits for segments has no clients to keep fresh, so it takes the whole link.
        int room = (isCaughtUp ? window().pieces() : PieceWindow.MOST_PIECES) - begun.size();
        room -= incoming.values().stream()
                .mapToInt(next -> next.asked - next.arrived.cardinality())
                .sum();
        for (var file : incoming.entrySet()) {
            for (Incoming next = file.getValue(); room > 0 && next.asked < next.pieces; room--) {
                long offset = (long) next.asked++ * PIECE_BYTES;
                next.askedAtNsByOffset.put(offset, host.monotonicNs());
                ask(file.getKey(), offset);
            }
        }
        if (room <= 0) {
            return;
        }
        // Originals can wait until the replica has caught up, as its peers answer for them meanwhile.
        List<String> wanted = (isCaughtUp ? Stream.of(reports, originals) : Stream.of(reports))
                .flatMap(kind -> kind.wantedBesides(incoming.keySet()).stream())
                .toList();
        for (int tried = 0; tried < host.peers().size(); tried++) {
            for (String want : wanted) {
                if (room > 0
                        && !wouldBeAmbiguous(want)
                        && !recentRefusals.contains(new Refusal(peer(), want))
                        && begun.add(want)) {
                    room--;
                    ask(want, 0);
                }
            }
            if (!begun.isEmpty() || !incoming.isEmpty()) {
                return;
            }
            changesOfPeer++;
        }
        if (running && allWanted().isEmpty()) {
            refusals.clear();
            recentRefusals.clear();
            windows.clear();
            timers++;
            running = false;
            host.log("has a whole fill index again");
        }
    }

    /** A first piece of originals does not say which gap it is for, so only one gap is asked for at a time. */
    private boolean wouldBeAmbiguous(String want) {
        return originals.isKindOf(want) && begun.stream().anyMatch(originals::isKindOf);
    }

    private PieceWindow window() {
        return windows.computeIfAbsent(peer(), _ -> new PieceWindow(host.monotonicNs()));
    }

    private int peer() {
        return host.peers().get(changesOfPeer % host.peers().size());
    }

    private void ask(String name, long offset) {
        host.send(peer(), new IndexMessage.Fetch(name, offset).encode());
    }

    private void awaitProgress() {
        long timer = ++timers;
        host.after(PATIENCE_NS, () -> {
            if (timer == timers) {
                changesOfPeer++;
                recentRefusals.clear();
                dropIncoming();
                awaitProgress();
                fetch();
            }
        });
    }
}
