package org.shortfall.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.shortfall.ledger.snapshot.Chunk;
import org.shortfall.ledger.snapshot.ChunkWriter;
import org.shortfall.ledger.snapshot.FrozenSections;
import org.shortfall.ledger.snapshot.Part;
import org.shortfall.ledger.state.ShardState;
import org.shortfall.margin.accounts.FrozenAccount;
import org.shortfall.margin.accounts.Pass;
import org.shortfall.margin.engine.Book;
import org.shortfall.model.Tag;
import org.shortfall.protocol.ByteWriter;

/**
 * Writes one snapshot while the shard carries on: the apply thread's frozen sections, and side by side with them the
 * workers' accounts. The apply thread hands out every slice of the work, and only while the sink keeps up. An account that is
 * about to change is frozen out of turn, so a stalled sink costs at most one copy of the accounts.
 */
final class SnapshotJob {
    private static final int MOST_UNWRITTEN_CHUNKS = 16;
    /** A slice takes about 100 microseconds. An item costs about as much as this many of its bytes. */
    private static final int SLICE_BYTES = 64 * 1024;

    private static final int ITEM_COST_BYTES = 64;

    /**
     * Fills freeze the busiest accounts within moments, and those hold most of the lots. Encoded all together, their chunks would wait
     * for the disk long enough for the collector to copy them.
     */
    static final int MOST_LOTS_IN_SLICE = 32 * 1024;

    /** A rehearsal takes this many accounts, and as many items of each section. */
    private static final int REHEARSED = 4096;

    private final Executor applyThread;
    private final LedgerListener listener;
    private final SnapshotSink sink;
    private final Tag tag;
    private final FrozenSections sections;
    private final Queue<Chunk> ready = new ArrayDeque<>();
    private final Queue<Share> idle = new ArrayDeque<>();
    private boolean isRehearsal;
    private int unfinishedShares;
    private int unwrittenChunks;
    private long hash;
    private OptionalLong valuations = OptionalLong.empty();
    private boolean sliceQueued;
    private boolean finished;

    SnapshotJob(Executor applyThread, ShardState state, LedgerListener listener, SnapshotSink sink) {
        this.listener = listener;
        this.applyThread = applyThread;
        this.sink = sink;
        tag = state.tag();
        sections = state.freeze(ready::add);
    }

    /** Makes this run all of a snapshot's code on a small part of the state. Call it before {@link #start}. */
    SnapshotJob asRehearsal() {
        isRehearsal = true;
        sections.truncate(REHEARSED);
        return this;
    }

    /** @param withValuations whether to value every account too, for the digest */
    void start(Workers workers, boolean withValuations) {
        sink.begin(tag);
        for (Worker worker : workers.all()) {
            unfinishedShares += withValuations ? 2 : 1;
            worker.submit(tag, tag, false, book -> {
                Share share = new Share(worker, book);
                applyThread.execute(() -> sliced(share, List.of(), false));
                if (withValuations) {
                    ValuationHash.start(worker, book, part -> applyThread.execute(() -> valued(part)));
                }
            });
        }
        proceed();
    }

    private void valued(long part) {
        valuations = OptionalLong.of(valuations.orElse(0) + part);
        unfinishedShares--;
        proceed();
    }

    private void proceed() {
        while (unwrittenChunks < MOST_UNWRITTEN_CHUNKS && !ready.isEmpty()) {
            Chunk chunk = ready.remove();
            hash += chunk.hash();
            write(chunk.bytes());
        }
        if (unwrittenChunks >= MOST_UNWRITTEN_CHUNKS || finished) {
            return;
        }
        if (sections.hasWritten(Part.LAST_BEFORE_HOLDINGS)) {
            idle.forEach(share -> share.worker.execute(share::slice));
            idle.clear();
        }
        if (!sections.isWritten()) {
            queueSliceOfSections();
        } else if (unfinishedShares == 0) {
            finished = true;
            write(Chunk.last(hash));
            sink.finish(tag, new StateDigest(hash, valuations));
        }
    }

    private void write(byte[] chunk) {
        unwrittenChunks++;
        sink.write(
                chunk,
                () -> applyThread.execute(() -> {
                    unwrittenChunks--;
                    proceed();
                }));
    }

    private void queueSliceOfSections() {
        if (!sliceQueued) {
            sliceQueued = true;
            applyThread.execute(() -> {
                listener.onBackgroundTask();
                sliceQueued = false;
                for (int work = 0; work < SLICE_BYTES && !sections.isWritten(); ) {
                    work += ITEM_COST_BYTES + sections.writeNext();
                }
                proceed();
            });
        }
    }

    private void sliced(Share share, List<Chunk> chunks, boolean isLast) {
        ready.addAll(chunks);
        if (isLast) {
            unfinishedShares--;
        } else {
            idle.add(share);
        }
        proceed();
    }

    private record Frozen(int id, FrozenAccount account) {}

    /** One worker's accounts. A slice is frozen on the worker's executor, and then encoded on the sink's. */
    private final class Share {
        private final Worker worker;
        private final Pass pass;
        private final Queue<Frozen> frozen = new ArrayDeque<>();

        private final List<Chunk> chunks = new ArrayList<>();
        private final ChunkWriter writer = new ChunkWriter(Part.HOLDINGS, chunks::add);
        private final Function<FrozenAccount, byte[]> encoder = FrozenAccount.writer();
        private final ByteWriter item = new ByteWriter();

        Share(Worker worker, Book book) {
            this.worker = worker;
            IntConsumer freeze = account -> frozen.add(new Frozen(account, book.freeze(account)));
            pass = isRehearsal ? book.visit(account -> account < REHEARSED, freeze) : book.visitEveryone(freeze);
        }

        void slice() {
            listener.onBackgroundTask();
            pass.advance(Pass.SLICE);
            List<Frozen> slice = new ArrayList<>();
            for (int lots = 0; lots < MOST_LOTS_IN_SLICE && !frozen.isEmpty(); ) {
                lots += 1 + frozen.element().account().lotCount();
                slice.add(frozen.remove());
            }
            boolean isLast = pass.isDone() && frozen.isEmpty();
            sink.offload(() -> encode(slice, isLast));
        }

        private void encode(List<Frozen> slice, boolean isLast) {
            for (Frozen one : slice) {
                byte[] holdings = encoder.apply(one.account());
                writer.add(item.clear().varint(one.id()).raw(holdings, 0, holdings.length));
            }
            if (isLast) {
                writer.flush();
            }
            List<Chunk> written = List.copyOf(chunks);
            chunks.clear();
            applyThread.execute(() -> sliced(this, written, isLast));
        }
    }
}
