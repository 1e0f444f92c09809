package org.shortfall.replica.index;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

    /** While the ledger waits for segments. A node that serves has one piece under way, so that the journal keeps its link. */
    private static final int PIECES_IN_A_HURRY = 16;

    private record Refusal(int peer, String want) {}

    private static final class Incoming {
        final String name;
        final PendingFile file;
        final long pieces;
        final BitSet arrived = new BitSet();
        int asked = 1;

        Incoming(String name, PendingFile file, long fileBytes) {
            this.name = name;
            this.file = file;
            pieces = Math.ceilDiv(fileBytes, PIECE_BYTES);
        }
    }

    private final Disk disk;
    private final FileKind reports;
    private final FileKind originals;
    private final IndexHost host;
    private final Set<Refusal> refusals = new HashSet<>();
    private @Nullable Incoming incoming;
    private boolean running;
    private boolean awaitsPiece;
    private int failures;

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
            fetch();
        } else if (!awaitsPiece && !reports.wanted().isEmpty()) {
            fetch();
        }
    }

    /** The peers that have yet to say that they lack some wanted file too. */
    List<Integer> possibleSources() {
        List<String> wanted = allWanted();
        return host.peers().stream()
                .filter(peer -> wanted.stream().anyMatch(want -> !refusals.contains(new Refusal(peer, want))))
                .toList();
    }

    void onFetch(int peer, IndexMessage.Fetch fetch) {
        boolean begins = fetch.offset() == 0;
        kindOf(fetch.name())
                .flatMap(kind -> begins ? kind.offer(fetch.name()) : Optional.of(fetch.name()))
                .flatMap(name -> piece(name, fetch.offset()))
                .or(() -> begins ? Optional.of(new IndexMessage.Lacks(fetch.name())) : Optional.empty())
                .ifPresent(answer -> host.send(peer, answer.encode()));
    }

    /** Only news hurries the next try, so that a gap which all three share is asked for just once a second. */
    void onLacks(int peer, String want) {
        if (awaitsPiece && incoming == null && refusals.add(new Refusal(peer, want))) {
            tryElsewhere();
        }
    }

    void onPiece(IndexMessage.Piece piece) {
        if (awaitsPiece
                && incoming == null
                && piece.offset() == 0
                && kindOf(piece.name()).isPresent()) {
            incoming = new Incoming(piece.name(), new PendingFile(disk, piece.name()), piece.fileBytes());
            // A peer has gained files since it refused, or had never refused.
            refusals.clear();
        }
        Incoming next = incoming;
        if (next == null || !next.name.equals(piece.name())) {
            return;
        }
        next.file.write(piece.offset(), ByteBuffer.wrap(piece.bytes()));
        next.arrived.set((int) (piece.offset() / PIECE_BYTES));
        if (next.arrived.cardinality() < next.pieces) {
            askForPieces(next);
        } else if (kindOf(next.name).orElseThrow().take(next.name, next.file)) {
            dropIncoming();
            fetch();
        } else {
            tryElsewhere();
        }
    }

    void dropIncoming() {
        if (incoming != null) {
            incoming.file.close();
            incoming = null;
        }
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

    /** Originals can wait until the replica has caught up, as its peers answer for them meanwhile. */
    private void fetch() {
        List<String> wanted = host.isCaughtUp() ? allWanted() : reports.wanted();
        awaitsPiece = !wanted.isEmpty();
        if (awaitsPiece) {
            ask(wanted.get(failures / host.peers().size() % wanted.size()), 0);
            after(this::tryElsewhere);
        } else if (allWanted().isEmpty()) {
            refusals.clear();
            timers++;
            running = false;
            host.log("has a whole fill index again");
        } else {
            after(this::fetch);
        }
    }

    private void askForPieces(Incoming next) {
        int underWay = host.isCaughtUp() ? 1 : PIECES_IN_A_HURRY;
        while (next.asked < Math.min(next.pieces, next.arrived.cardinality() + underWay)) {
            ask(next.name, (long) next.asked++ * PIECE_BYTES);
        }
        after(this::tryElsewhere);
    }

    private void ask(String name, long offset) {
        host.send(host.peers().get(failures % host.peers().size()), new IndexMessage.Fetch(name, offset).encode());
    }

    private void tryElsewhere() {
        failures++;
        dropIncoming();
        fetch();
    }

    private void after(Runnable task) {
        long timer = ++timers;
        host.after(PATIENCE_NS, () -> {
            if (timer == timers) {
                task.run();
            }
        });
    }
}
