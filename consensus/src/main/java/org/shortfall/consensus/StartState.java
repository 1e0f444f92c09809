package org.shortfall.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/** What a disk holds at start-up. Give it every record of the log, oldest first, then hand it to a sequencer. */
public final class StartState {
    private final Snapshot snapshot;
    private final Queue<Entry> committed = new ArrayDeque<>();
    private final LogFold fold;

    /** Begins at the snapshot that the state machine starts from, or {@link Snapshot#NONE}. */
    public StartState(Snapshot snapshot) {
        this.snapshot = snapshot;
        this.fold = new LogFold(snapshot.index(), snapshot.term(), committed::add);
    }

    /** Whether a record holds the term. The latest such record must outlive the deletion of old segments. */
    public static boolean isHardState(byte[] record) {
        int kind = new WireReader(ByteBuffer.wrap(record), "log record").kind(LogRecord.VERSION);
        return kind == LogRecord.HARD_STATE || kind == LogRecord.FENCED_HARD_STATE;
    }

    public void accept(ByteBuffer record) {
        fold.accept(record);
    }

    /** Whether the records say that the disk has lost something, and has not been repaired. */
    public boolean isDamaged() {
        return fold.damaged();
    }

    Snapshot snapshot() {
        return snapshot;
    }

    Queue<Entry> committed() {
        return committed;
    }

    LogFold fold() {
        return fold;
    }
}
