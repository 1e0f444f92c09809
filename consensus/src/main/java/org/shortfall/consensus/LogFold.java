package org.shortfall.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replays the records of a log, oldest first, and hands on each entry after a snapshot once a record shows that it
 * was committed. It holds only the uncommitted tail, so it can stream a log of any length.
 */
public final class LogFold {
    private final long snapshotIndex;
    private final long snapshotTerm;
    private final Consumer<Entry> committed;
    private final ArrayDeque<Entry> tail = new ArrayDeque<>();
    private long commitIndex;
    private long term;
    private boolean damaged;
    private @Nullable Fences fences;
    private Fit fit = Fit.JOINED;

    /** How the records read last relate to the committed prefix. */
    private enum Fit {
        JOINED,
        /** They end inside the prefix, or diverge from it: power was lost just after a snapshot was saved. */
        SUPERSEDED,
        /** They start beyond it: a snapshot or a part of the log is missing. */
        GAP
    }

    /** Without a snapshot, both its index and its term are 0. */
    public LogFold(long snapshotIndex, long snapshotTerm, Consumer<Entry> committed) {
        this.snapshotIndex = snapshotIndex;
        this.snapshotTerm = snapshotTerm;
        this.committed = committed;
        this.commitIndex = snapshotIndex;
        this.term = snapshotTerm;
    }

    /** Takes the next record. Throws {@link IllegalArgumentException} if it is malformed or of an unknown version. */
    public void accept(ByteBuffer record) {
        switch (LogRecord.decode(record)) {
            case LogRecord.Appended(Entry entry, long commit) -> {
                append(entry);
                commitThrough(commit);
            }
            case LogRecord.HardState state -> {
                term = Math.max(term, state.term());
                damaged = state.damaged();
                fences = state.fences();
            }
            case LogRecord.CommitMark(long commit) -> commitThrough(commit);
            case LogRecord.Reset(long index) -> {
                tail.clear();
                fit = index > commitIndex ? Fit.GAP : index == commitIndex ? Fit.JOINED : Fit.SUPERSEDED;
            }
        }
    }

    /** Whether the latest records could not be used, because entries between them and the snapshot are missing. */
    public boolean hasGap() {
        return fit == Fit.GAP;
    }

    private void append(Entry entry) {
        term = Math.max(term, entry.term());
        while (!tail.isEmpty() && tail.getLast().index() >= entry.index()) {
            tail.removeLast();
        }
        if (entry.index() <= commitIndex) {
            boolean diverges = entry.index() == snapshotIndex && entry.term() != snapshotTerm;
            fit = entry.index() == commitIndex && !diverges ? Fit.JOINED : Fit.SUPERSEDED;
        } else if (fit == Fit.JOINED && entry.index() == commitIndex + tail.size() + 1) {
            tail.add(entry);
        } else if (fit == Fit.JOINED) {
            tail.clear();
            fit = Fit.GAP;
        }
    }

    private void commitThrough(long index) {
        while (!tail.isEmpty() && commitIndex < index) {
            commitIndex++;
            committed.accept(tail.removeFirst());
        }
    }

    Collection<Entry> uncommitted() {
        return tail;
    }

    @Nullable
    Fences fences() {
        return fences;
    }

    long term() {
        return term;
    }

    /** Whether the node has lost something that it has yet to get back from its peers. */
    public boolean damaged() {
        return damaged || hasGap();
    }

    /** Whether a reset record must be written before the next entry can follow the committed prefix. */
    boolean needsReset() {
        return fit != Fit.JOINED;
    }
}
