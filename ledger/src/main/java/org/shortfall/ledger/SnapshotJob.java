package org.shortfall.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.shortfall.ledger.snapshot.Chunk;
import org.shortfall.ledger.snapshot.ChunkWriter;
import org.shortfall.ledger.snapshot.FrozenSections;
import org.shortfall.ledger.snapshot.Part;
import org.shortfall.margin.Book;
import org.shortfall.margin.Pass;
import org.shortfall.model.Tag;
import org.shortfall.protocol.ByteWriter;

/**
 * Writes one snapshot while the shard carries on: first the front's frozen sections, then the partitions' accounts. The
 * front hands out every slice of the work, and only while the sink keeps up. An account that is about to change is
 * written out of turn and held, so a stalled sink costs at most one copy of the accounts.
 */
final class SnapshotJob {
    private static final int MOST_UNWRITTEN_CHUNKS = 16;
    /** A slice takes about 100 microseconds. An item costs about as much as this many of its bytes. */
    private static final int SLICE_BYTES = 64 * 1024;

    private static final int ITEM_COST_BYTES = 64;

    private final Executor front;
    private final SnapshotSink sink;
    private final Tag tag;
    private final FrozenSections sections;
    private final Queue<Chunk> ready = new ArrayDeque<>();
    private final Queue<Share> idle = new ArrayDeque<>();
    private int unfinishedShares;
    private int unwrittenChunks;
    private long hash;
    private boolean sliceQueued;
    private boolean finished;

    SnapshotJob(Executor front, ShardState state, SnapshotSink sink) {
        this.front = front;
        this.sink = sink;
        tag = state.tag();
        sections = state.freeze(ready::add);
    }

    void start(Partitions partitions) {
        sink.begin(tag);
        for (Partition partition : partitions.all()) {
            unfinishedShares++;
            partition.submit(tag, tag, false, book -> {
                Share share = new Share(partition, book);
                front.execute(() -> sliced(share, List.of(), false));
            });
        }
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
        if (!sections.isWritten()) {
            queueSliceOfSections();
        } else if (unfinishedShares > 0) {
            idle.forEach(share -> share.partition.execute(share::slice));
            idle.clear();
        } else {
            finished = true;
            write(Chunk.last(hash));
            sink.finish(tag, hash);
        }
    }

    private void write(byte[] chunk) {
        unwrittenChunks++;
        sink.write(
                chunk,
                () -> front.execute(() -> {
                    unwrittenChunks--;
                    proceed();
                }));
    }

    private void queueSliceOfSections() {
        if (!sliceQueued) {
            sliceQueued = true;
            front.execute(() -> {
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

    /** One partition's accounts. It runs on that partition's executor. */
    private final class Share {
        private final Partition partition;
        private final List<Chunk> chunks = new ArrayList<>();
        private final ChunkWriter writer = new ChunkWriter(Part.HOLDINGS, chunks::add);
        private final Pass pass;

        Share(Partition partition, Book book) {
            this.partition = partition;
            ByteWriter item = new ByteWriter();
            pass = book.visitEveryone(local -> {
                byte[] holdings = book.write(local);
                writer.add(item.clear().varint(partition.accountId(local)).raw(holdings, 0, holdings.length));
            });
        }

        void slice() {
            boolean isLast = pass.advance(Pass.SLICE);
            if (isLast) {
                writer.flush();
            }
            List<Chunk> written = List.copyOf(chunks);
            chunks.clear();
            front.execute(() -> sliced(this, written, isLast));
        }
    }
}
