package org.shortfall.replica.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.identity.Lookup;
import org.shortfall.ledger.identity.OriginalBlock;
import org.shortfall.ledger.identity.OriginalSink;
import org.shortfall.ledger.identity.Span;
import org.shortfall.protocol.Original;
import org.shortfall.protocol.service.Reply;
import org.shortfall.storage.Disk;
import org.shortfall.storage.identities.IdentityStore;
import org.shortfall.storage.identities.KeyHash;
import org.shortfall.storage.identities.SegmentFile;

/** A replica's store of identities: the originals of numbered fills, and the segments of kept reports. Any thread may call it. The work is done on one executor, in the order of the calls. */
public final class FillIndex implements OriginalSink {
    /** About 50 MB, and five seconds of the peak. */
    static final int MOST_WAITING_BLOCKS = 512;

    private record Parts(LocalIndex local, Searches searches, ReportFiles reports, Refill refill) {}

    private final Disk disk;
    private final KeyHash keyHash;
    private final Executor executor;
    private final AtomicInteger waitingBlocks = new AtomicInteger();
    private final AtomicInteger unreviewedSkips = new AtomicInteger();
    private volatile long addedTo;
    private volatile List<Integer> possibleSources = List.of();
    private @Nullable Parts parts;
    private volatile Map<String, Long> gauges = gauges(0, 0, 0, 0);
    private volatile long missingSegments;
    private volatile boolean hasGap;
    private volatile boolean remakesOriginals;
    private volatile List<Span> remakable = List.of();
    private volatile long pieces;
    /** The gaps that neither this node's history nor the witnesses can fill. */
    private final List<Span> beyondRemaking = new ArrayList<>();

    /** {@code boot} must differ at each start, and a sender must not be able to predict {@code random}. */
    public FillIndex(Disk disk, Executor executor, IndexHost host, long boot, RandomGenerator random) {
        this.disk = disk;
        keyHash = KeyHash.ofRunsIn(List.of(disk), random);
        this.executor = executor;
        executor.execute(() -> {
            LocalIndex local = new LocalIndex(disk, host::log);
            ReportFiles reports = new ReportFiles(disk, host);
            parts = new Parts(
                    local,
                    new Searches(local, host, boot),
                    reports,
                    new Refill(disk, reports, new OriginalFiles(local), host));
        });
    }

    /** The store for a new ledger, which replaces the last. */
    public IdentityStore newStore(int segmentPages, Executor ledgerThread, UnaryOperator<Executor> guard) {
        IdentityStore store = new IdentityStore(disk, keyHash, segmentPages, ledgerThread, guard.apply(executor));
        executor.execute(() -> Objects.requireNonNull(parts).reports.begin(store));
        store.whenMissing(() -> runAndReview(_ -> {}));
        return store;
    }

    /** Call once a ledger has had its snapshot. It may run when its thread is called back, which may be long after. */
    public void whenWhole(IdentityStore store, Runnable done) {
        store.whenWhole(() -> {
            runAndReview(index -> index.reports.onRestored(store));
            done.run();
        });
    }

    /** Call on the ledger's thread as it begins a snapshot. */
    public void sweep(long position, LongSupplier oldestSnapshotPosition) {
        runAndReview(index -> index.reports.sweep(position, oldestSnapshotPosition));
    }

    /** How many segments of reports must yet come from a peer. A ledger does not start without them. */
    public long missingSegments() {
        return missingSegments;
    }

    void withMissingSegments(Consumer<Set<String>> work) {
        runAndReview(index -> work.accept(index.reports.allMissing()));
    }

    /** For a shard with witnesses, whose journals can give originals that no node has. */
    public void remakeOriginals() {
        remakesOriginals = true;
    }

    /** Whether it has all that the newest ledger relies on, or all of it that can still be had. */
    public boolean isWhole() {
        return !mayStillCopyFrom(_ -> true) && !mayRemake() && missingSegments == 0;
    }

    public boolean mayRemake() {
        return !remakable.isEmpty();
    }

    /** The gaps in the originals that a {@link Remaker} may yet fill, oldest first. */
    List<Span> remakable() {
        return remakable;
    }

    long piecesReceived() {
        return pieces;
    }

    void addRemade(OriginalBlock block) {
        executor.execute(() -> {
            Objects.requireNonNull(parts).local.addRemade(block);
            block.release();
        });
    }

    void endRemaking(Span gap, boolean isFinal, Runnable done) {
        runAndReview(index -> {
            index.local.endRemaking();
            if (isFinal) {
                beyondRemaking.add(gap);
            }
        });
        executor.execute(done);
    }

    /** These segments may have come by another way. */
    void recheck(Set<String> names) {
        runAndReview(index -> names.forEach(index.reports::recheck));
    }

    @Override
    public void require(Span span) {
        // A ledger that starts from a snapshot may have opened a gap, and only the executor can tell.
        boolean skips = span.to() > addedTo;
        if (skips) {
            unreviewedSkips.incrementAndGet();
        }
        runAndReview(index -> index.local.require(span));
        if (skips) {
            executor.execute(unreviewedSkips::decrementAndGet);
        }
    }

    @Override
    public void add(OriginalBlock block) {
        waitingBlocks.incrementAndGet();
        addedTo = block.span().to();
        executor.execute(() -> {
            waitingBlocks.decrementAndGet();
            Objects.requireNonNull(parts).local.add(block);
            block.release();
        });
    }

    /** Whether the disk lags so far that the ledger should be given no more for now. */
    public boolean isBehind() {
        return waitingBlocks.get() >= MOST_WAITING_BLOCKS;
    }

    /** Calls back once all that was added is durable. A snapshot waits for this, as no replay from it gives those again. */
    public void whenDurable(Runnable done) {
        runAndReview(index -> {
            index.local.save();
            done.run();
        });
    }

    public void find(List<Lookup> lookups, Reply<List<Original>> reply) {
        runAndReview(index -> index.searches.find(lookups, reply));
    }

    /**
     * Throws {@link org.shortfall.model.InvalidInputException} if the message can't be read.
     *
     * @param isDisputed the replica's originals may be wrong, and must not spread. A file of reports is proved by its name
     */
    public void onPeerMessage(int peer, byte[] message, boolean isDisputed) {
        IndexMessage decoded = IndexMessage.decode(message);
        if (isDisputed
                && (decoded instanceof IndexMessage.Ask
                        || (decoded instanceof IndexMessage.Fetch fetch
                                && SegmentFile.ofName(fetch.name()).isEmpty()))) {
            return;
        }
        runAndReview(index -> {
            switch (decoded) {
                case IndexMessage.Ask ask -> index.searches.onAsk(peer, ask);
                case IndexMessage.Tell tell -> index.searches.onTell(peer, tell);
                case IndexMessage.Fetch fetch -> index.refill.onFetch(peer, fetch);
                case IndexMessage.Piece piece -> index.refill.onPiece(piece);
                case IndexMessage.Lacks lacks -> index.refill.onLacks(peer, lacks.want());
            }
        });
    }

    /** The link to this peer broke. */
    public void onMessagesLost(int peer) {
        if (hasGap) {
            executor.execute(() -> Objects.requireNonNull(parts).refill.onMessagesLost(peer));
        }
    }

    /** Whether one of these peers may have originals that this index lacks. Its disk must then not be replaced. */
    public boolean mayStillCopyFrom(IntPredicate peers) {
        return unreviewedSkips.get() > 0 || possibleSources.stream().anyMatch(peers::test);
    }

    public Map<String, Long> gauges() {
        return gauges;
    }

    /** Call once the executor runs no more. */
    public void close() {
        if (parts != null) {
            parts.refill.dropIncoming();
            parts.reports.close();
        }
    }

    /** Any work may find a gap, or close one. */
    private void runAndReview(Consumer<Parts> work) {
        executor.execute(() -> {
            Parts index = Objects.requireNonNull(parts);
            work.accept(index);
            List<Span> gaps = index.local.gaps();
            long missing = gaps.stream().mapToLong(Span::size).sum();
            remakable = !remakesOriginals || gaps.isEmpty()
                    ? List.of()
                    : gaps.stream()
                            .filter(gap -> beyondRemaking.stream().noneMatch(lost -> lost.contains(gap)))
                            .toList();
            index.refill.setMayRemakeOriginals(mayRemake() || (remakesOriginals && !index.reports.isRestored()));
            pieces = index.refill.pieces();
            missingSegments = index.reports.missingCount();
            hasGap = missing + missingSegments > 0;
            if (hasGap) {
                index.refill.start();
            }
            possibleSources = index.refill.possibleSources();
            gauges = gauges(
                    index.local.required().size() - missing,
                    missing,
                    missingSegments,
                    index.local.sizeBytes() + index.reports.sizeBytes());
        });
    }

    private static Map<String, Long> gauges(long held, long missing, long missingSegments, long bytes) {
        return Map.of(
                "indexed_fills",
                held,
                "unindexed_fills",
                missing,
                "missing_report_segments",
                missingSegments,
                "fill_index_bytes",
                bytes);
    }
}
