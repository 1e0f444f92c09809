package org.shortfall.storage;

import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The append-only record log. Appends collect in memory, and {@link #sync()} makes them durable with one write and
 * one sync: after a crash the journal has all of a group or none of it. One thread at a time may use it. It copies the
 * bytes that it is given, and does not move their buffers' positions.
 */
public final class Journal implements AutoCloseable {
    /** A group that reaches this size is synced at once, which bounds memory. */
    static final int MAX_GROUP_BYTES = 16 << 20;

    private static final int FIRST_BUFFER_BYTES = 4 * Block.BYTES;

    private final SegmentSupply supply;
    private final Executor background;
    private final Start start;
    private ByteBuffer group = ByteBuffer.allocate(FIRST_BUFFER_BYTES);
    private ByteBuffer pages = ByteBuffer.allocateDirect(FIRST_BUFFER_BYTES);
    private boolean hasUnsynced;
    private @Nullable HighWater highWater;
    private SegmentHeader summary;
    private @Nullable ByteBuffer state;
    private @Nullable Runnable onStateSaved;
    private Segment segment;
    private DiskFile file;
    private long plannedBytes;
    private int place;
    private boolean nextRequested;
    private volatile boolean nextReady;
    private volatile boolean closed;
    private volatile @Nullable RuntimeException failure;

    /** Where a journal goes on, and what it carries into new segments. */
    record Start(
            Segment segment,
            int place,
            SegmentHeader summary,
            @Nullable ByteBuffer state) {}

    Journal(Start start, SegmentSupply supply, Executor background) {
        this.start = start;
        this.supply = supply;
        this.background = background;
        this.summary = start.summary();
        this.state = start.state();
        this.segment = start.segment();
        this.file = segment.open();
        this.place = start.place();
        enterSegment();
    }

    /** Appends an entry made of {@code parts}. It is kept at least until a snapshot covers its index. */
    public void appendEntry(long index, ByteBuffer... parts) {
        append(JournalRecord.Type.ENTRY, index, parts);
    }

    /** Appends a record that is kept only as long as the entries around it. */
    public void appendNote(ByteBuffer... parts) {
        append(JournalRecord.Type.NOTE, 0, parts);
    }

    /** Appends a small record that is never dropped until another replaces it. */
    public void saveState(ByteBuffer bytes) {
        state = ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
        append(JournalRecord.Type.STATE, 0, bytes);
        Runnable task = onStateSaved;
        if (task != null) {
            onStateSaved = null;
            sync();
            task.run();
        }
    }

    /** Where it ended when it was opened. */
    Start start() {
        return start;
    }

    void reportSyncsTo(HighWater mark) {
        highWater = mark;
    }

    /** The task runs when the next state is durable. */
    void onceStateIsSaved(Runnable task) {
        onStateSaved = task;
    }

    /** Records that a peer's snapshot at this index was published, and that the entries go on from there. */
    public void markGap(long index) {
        // A gap opens its group, so that recovery can cut the journal just before it.
        sync();
        append(JournalRecord.Type.GAP, index);
    }

    /** Returns once all that was appended is durable. After one failure, every later call fails. */
    public void sync() {
        requireUsable();
        if (hasUnsynced) {
            writeGroup();
        }
    }

    /** Syncs, then adds an empty group: with that after it, damage to the last records can't pass for a torn write. */
    @Override
    public void close() {
        try {
            if (!closed && failure == null) {
                sync();
                writeGroup();
            }
        } finally {
            closed = true;
            file.close();
        }
    }

    void writeGroup() {
        int blocks = Block.countFor(group.position());
        long endBytes = Block.offsetOf(place + blocks);
        // If the next segment is not ready, this one keeps growing. That is slower, but the journal never has to wait
        // for background work.
        boolean endsSegment = nextReady && endBytes + plannedBytes / 16 >= plannedBytes;
        if (pages.capacity() < blocks * Block.BYTES) {
            pages = ByteBuffer.allocateDirect(Math.max(blocks * Block.BYTES, 2 * pages.capacity()));
        }
        new Block(segment.number(), place, group.position(), endsSegment).writeGroup(group.flip(), pages.clear());
        group.clear();
        try {
            writeDurably(pages.flip());
            // A file that has been deleted still takes writes and syncs, but no start would find them.
            if (!segment.exists()) {
                throw new StorageException(segment + " has been deleted or moved");
            }
            hasUnsynced = false;
            place += blocks;
            if (highWater != null) {
                highWater.onSynced(segment.number(), place);
            }
            if (endsSegment) {
                roll();
            } else if (!nextRequested && endBytes >= plannedBytes / 4) {
                requestNextSegment();
            }
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
    }

    private void writeDurably(ByteBuffer blocks) {
        file.write(Block.offsetOf(place), blocks);
        try {
            file.sync();
        } catch (StorageException e) {
            // Linux keeps pages that it failed to write in its cache, where a restart would take them for durable.
            try {
                file.write(Block.offsetOf(place), ByteBuffer.allocate(Block.BYTES));
            } catch (StorageException second) {
                e.addSuppressed(second);
            }
            throw e;
        }
    }

    private void append(JournalRecord.Type type, long index, ByteBuffer... parts) {
        requireUsable();
        stage(type, index, parts);
        summary = summary.after(type, index);
        hasUnsynced = true;
        if (group.position() >= MAX_GROUP_BYTES) {
            writeGroup();
        }
    }

    private void stage(JournalRecord.Type type, long index, ByteBuffer... parts) {
        int length = 0;
        for (ByteBuffer part : parts) {
            length = Math.addExact(length, part.remaining());
        }
        int needed = Math.addExact(group.position() + JournalRecord.HEADER_BYTES, length);
        if (needed > group.capacity()) {
            group = ByteBuffer.allocate(Math.max(needed, 2 * group.capacity())).put(group.flip());
        }
        JournalRecord.writeHeader(group, type, index, length);
        for (ByteBuffer part : parts) {
            group.put(part.duplicate());
        }
    }

    private void roll() {
        file.close();
        segment = segment.next();
        file = segment.open();
        place = 0;
        nextRequested = false;
        nextReady = false;
        enterSegment();
    }

    private void enterSegment() {
        plannedBytes = Math.min(file.size(), supply.maxSegmentBytes());
        if (place == 0) {
            summary.write(group);
            if (state != null) {
                stage(JournalRecord.Type.STATE, 0, state);
            }
        }
    }

    private void requestNextSegment() {
        nextRequested = true;
        Segment next = segment.next();
        long previousBytes = plannedBytes;
        background.execute(() -> {
            try {
                if (!closed) {
                    supply.prepare(next, previousBytes);
                    nextReady = true;
                }
            } catch (RuntimeException e) {
                failure = e;
            }
        });
    }

    private void requireUsable() {
        RuntimeException cause = failure;
        if (cause != null) {
            throw new StorageException("The journal has failed: " + cause.getMessage(), cause);
        }
        if (closed) {
            throw new IllegalStateException("The journal is closed");
        }
    }
}
