package org.shortfall.consensus;

import static org.shortfall.consensus.Invariant.check;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The entries in memory, which follow a base that a snapshot covers, and how far they are committed. */
final class EntryLog {
    /** What an entry costs beyond its payload, so that bounds in bytes also hold for tiny entries. */
    private static final int OVERHEAD_BYTES = 96;

    private record Slot(Entry entry, long endOffset) {}

    private @Nullable Slot[] ring = new Slot[16];
    private LogEnd base;
    private long baseOffset;
    private long lastIndex;
    private long commitIndex;
    private long handedOutIndex;

    EntryLog(StartState start) {
        base = new LogEnd(start.snapshot().term(), start.snapshot().index());
        lastIndex = base.index();
        handedOutIndex = base.index();
        start.committed().forEach(this::append);
        commitIndex = lastIndex;
        start.fold().uncommitted().forEach(this::append);
    }

    long baseIndex() {
        return base.index();
    }

    long lastIndex() {
        return lastIndex;
    }

    long commitIndex() {
        return commitIndex;
    }

    long handedOutIndex() {
        return handedOutIndex;
    }

    LogEnd end() {
        return endAt(lastIndex);
    }

    LogEnd endAt(long index) {
        return new LogEnd(termAt(index), index);
    }

    long termAt(long index) {
        return index == base.index() ? base.term() : slot(index).entry().term();
    }

    boolean holds(long index, long term) {
        return index >= base.index() && index <= lastIndex && termAt(index) == term;
    }

    /** The size of the entries in memory after one index and through another. */
    long bytesBetween(long after, long through) {
        return endOffset(through) - endOffset(after);
    }

    long bytesAfter(long index) {
        return bytesBetween(index, lastIndex);
    }

    /** Consecutive entries in that range: the first, and as many more as fit. */
    List<Entry> batch(long after, long through, long maxBytes) {
        List<Entry> batch = new ArrayList<>();
        for (long index = after + 1; index <= through; index++) {
            if (!batch.isEmpty() && bytesBetween(after, index) > maxBytes) {
                break;
            }
            batch.add(slot(index).entry());
        }
        return batch;
    }

    /** Adds an entry, in place of any at or after its index. */
    void append(Entry entry) {
        check(entry.index() > commitIndex, "a committed entry would be overwritten");
        check(entry.index() <= lastIndex + 1, "the log would have a gap");
        for (; lastIndex >= entry.index(); lastIndex--) {
            ring[place(lastIndex, ring)] = null;
        }
        if (lastIndex - base.index() == ring.length) {
            grow();
        }
        long endOffset = endOffset(lastIndex) + sizeOf(entry);
        ring[place(++lastIndex, ring)] = new Slot(entry, endOffset);
    }

    static long sizeOf(Entry entry) {
        return OVERHEAD_BYTES + (long) entry.payload().length;
    }

    void commitThrough(long index) {
        check(index <= lastIndex, "the commit index would pass the end of the log");
        commitIndex = Math.max(commitIndex, index);
    }

    @Nullable
    Entry nextCommitted() {
        return handedOutIndex < commitIndex ? slot(++handedOutIndex).entry() : null;
    }

    void dropFirst() {
        check(base.index() < handedOutIndex, "an entry would be dropped before it is applied");
        Slot first = slot(base.index() + 1);
        base = new LogEnd(first.entry().term(), first.entry().index());
        baseOffset = first.endOffset();
        ring[place(base.index(), ring)] = null;
    }

    /** The state machine has jumped to a snapshot, which this log holds. */
    void skipTo(Snapshot snapshot) {
        commitThrough(snapshot.index());
        handedOutIndex = snapshot.index();
    }

    /** The state machine has jumped to a snapshot that this log does not reach, or diverges from. */
    void resetTo(Snapshot snapshot) {
        check(snapshot.index() > commitIndex, "a snapshot would undo committed entries");
        ring = new Slot[16];
        base = new LogEnd(snapshot.term(), snapshot.index());
        lastIndex = snapshot.index();
        skipTo(snapshot);
    }

    private long endOffset(long index) {
        return index <= base.index() ? baseOffset : slot(index).endOffset();
    }

    private Slot slot(long index) {
        Slot slot = ring[place(index, ring)];
        if (slot == null || slot.entry().index() != index) {
            throw new IllegalStateException("entry " + index + " is not in the log");
        }
        return slot;
    }

    private void grow() {
        @Nullable Slot[] larger = new Slot[ring.length * 2];
        for (long index = base.index() + 1; index <= lastIndex; index++) {
            larger[place(index, larger)] = slot(index);
        }
        ring = larger;
    }

    private static int place(long index, @Nullable Slot[] slots) {
        return (int) index & (slots.length - 1);
    }
}
