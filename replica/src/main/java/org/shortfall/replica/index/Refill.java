package org.shortfall.replica.index;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.identity.Span;
import org.shortfall.storage.PendingFile;

/**
 * Closes the index's gaps with its peers' files, newest first, and serves theirs. One piece is under way at a time, so
 * the journal keeps its link. After a refusal or a silence, the next try goes to another peer or gap.
 */
final class Refill {
    private static final int PIECE_BYTES = 256 << 10;

    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(1);

    private record Incoming(IndexFormat format, PendingFile file) {}

    private record Refusal(int peer, Span gap) {}

    private final Set<Refusal> refusals = new HashSet<>();
    private final LocalIndex local;
    private final IndexHost host;
    private @Nullable Incoming incoming;
    private boolean running;
    private boolean awaitsPiece;
    private int failures;

    /** Counts the timers, of which only the latest is obeyed. */
    private long timers;

    Refill(LocalIndex local, IndexHost host) {
        this.local = local;
        this.host = host;
    }

    /** Goes on until no gap is left. */
    void start() {
        if (!running) {
            running = true;
            host.log("fills a gap in its fill index from its peers, and asks them meanwhile");
            fetch();
        }
    }

    /** The peers that have yet to say that they lack some gap too. */
    List<Integer> possibleSources() {
        List<Span> gaps = local.gaps();
        return host.peers().stream()
                .filter(peer -> gaps.stream().anyMatch(gap -> !refusals.contains(new Refusal(peer, gap))))
                .toList();
    }

    void onFetch(int peer, IndexMessage.Fetch fetch) {
        boolean begins = fetch.offset() == 0;
        if (begins && local.files.all().stream().noneMatch(file -> file.span().overlaps(fetch.span()))) {
            saveIfItHelps(fetch.span());
        }
        local.files.newestFirst().stream()
                .filter(file -> begins
                        ? file.span().overlaps(fetch.span())
                        : file.span().equals(fetch.span()))
                .findFirst()
                .map(file -> piece(file, fetch.offset()))
                .orElse(begins ? Optional.of(new IndexMessage.Lacks(fetch.span())) : Optional.empty())
                .ifPresent(answer -> host.send(peer, answer.encode()));
    }

    /** Only news hurries the next try, so that a gap which all three share is asked for just once a second. */
    void onLacks(int peer, Span gap) {
        if (awaitsPiece && incoming == null && refusals.add(new Refusal(peer, gap))) {
            tryElsewhere();
        }
    }

    void onPiece(IndexMessage.Piece piece) {
        if (awaitsPiece && incoming == null && piece.offset() == 0) {
            IndexFormat format = new IndexFormat(piece.span());
            incoming = new Incoming(format, local.files.create(format));
            // A peer has gained files since it refused, or had never refused.
            refusals.clear();
        }
        Incoming next = incoming;
        if (!awaitsPiece
                || next == null
                || !next.format.span().equals(piece.span())
                || next.file.size() != piece.offset()) {
            return;
        }
        awaitsPiece = false;
        next.file.append(ByteBuffer.wrap(piece.bytes()));
        if (next.file.size() >= piece.fileBytes()) {
            local.files.publish(next.file, next.format);
            dropIncoming();
        }
        fetch();
    }

    void dropIncoming() {
        if (incoming != null) {
            incoming.file.close();
            incoming = null;
        }
    }

    private void saveIfItHelps(Span wanted) {
        if (local.newestSpan().overlaps(wanted)) {
            local.save();
        }
    }

    /** A file is checked before it is sent, so that damage does not spread. */
    private Optional<IndexMessage> piece(IndexFile wanted, long offset) {
        return local.files.read(wanted, file -> {
            if (offset == 0) {
                file.verify();
            }
            return new IndexMessage.Piece(file.span(), file.sizeBytes(), offset, file.bytes(offset, PIECE_BYTES));
        });
    }

    private void fetch() {
        List<Span> gaps = local.gaps().reversed();
        if (gaps.isEmpty()) {
            dropIncoming();
            refusals.clear();
            timers++;
            running = false;
            host.log("has a whole fill index again");
        } else if (host.isCaughtUp()) {
            List<Integer> peers = host.peers();
            IndexMessage.Fetch fetch = incoming == null
                    ? new IndexMessage.Fetch(gaps.get(failures / peers.size() % gaps.size()), 0)
                    : new IndexMessage.Fetch(incoming.format.span(), incoming.file.size());
            awaitsPiece = true;
            host.send(peers.get(failures % peers.size()), fetch.encode());
            after(PATIENCE_NS, this::tryElsewhere);
        } else {
            after(PATIENCE_NS, this::fetch);
        }
    }

    private void tryElsewhere() {
        failures++;
        awaitsPiece = false;
        dropIncoming();
        fetch();
    }

    private void after(long delayNs, Runnable task) {
        long timer = ++timers;
        host.after(delayNs, () -> {
            if (timer == timers) {
                task.run();
            }
        });
    }
}
