package org.shortfall.consensus;

import static org.shortfall.consensus.Invariant.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The entries in memory, which follow a base that a snapshot covers, and how far they are committed. */
final class EntryLog {
    /** What an entry costs beyond its payload, so that bounds in bytes also hold for tiny entries. */
    private static final int OVERHEAD_BYTES = 96;

    private static final int RECENT_ENTRIES = 128;

    private final PayloadStore payloads;
    /** Saves copying an entry back out for the followers and the state machine, which want it at once. */
    private final @Nullable Entry[] recent = new Entry[RECENT_ENTRIES];

    /** By the index of the entry that set each. The first is in effect at the base. */
    private final TreeMap<Long, SiteMode> modes = new TreeMap<>();

    private long[] terms = new long[16];
    private long[] endOffsets = new long[16];
    private LogEnd base;
    private long baseOffset;
    private long lastIndex;
    private long commitIndex;
    private long handedOutIndex;

    /** The payloads up to this entry are only on the disk. */
    private long evictedIndex;

    EntryLog(StartState start, Settings settings) {
        this(start.snapshot(), settings);
        // Each is let go as it is copied, or a long journal would be in the heap twice.
        while (!start.committed().isEmpty()) {
            append(start.committed().remove());
        }
        commitIndex = lastIndex;
        start.fold().uncommitted().forEach(this::append);
    }

    EntryLog(Snapshot snapshot, Settings settings) {
        payloads = new PayloadStore(
                settings.batchBytes(), Math.min(settings.maxLogBytes() / 2, settings.maxRetainedBytes()));
        base = new LogEnd(snapshot.term(), snapshot.index());
        modes.put(snapshot.mode().index(), snapshot.mode());
        lastIndex = base.index();
        handedOutIndex = base.index();
        commitIndex = base.index();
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
        return index == base.index() ? base.term() : terms[slot(index)];
    }

    SiteMode mode() {
        return modeAt(lastIndex);
    }

    SiteMode modeAt(long index) {
        return Objects.requireNonNull(modes.floorEntry(index)).getValue();
    }

    boolean holds(long index, long term) {
        return index >= base.index() && index <= lastIndex && termAt(index) == term;
    }

    /** The size of the entries in memory after one index and through another. */
    long bytesBetween(long after, long through) {
        long entries = Math.max(through, base.index()) - Math.max(after, base.index());
        return endOffset(through) - endOffset(after) + entries * OVERHEAD_BYTES;
    }

    long bytesAfter(long index) {
        return bytesBetween(index, lastIndex);
    }

    /** Consecutive entries in that range: the first, and as many more as fit. */
    List<Entry> batch(long after, long through, long maxBytes) {
        List<Entry> batch = new ArrayList<>();
        for (long index = after + 1, end = batchEnd(after, through, maxBytes); index <= end; index++) {
            batch.add(entry(index));
        }
        return batch;
    }

    /** The last index of that {@link #batch}. */
    long batchEnd(long after, long through, long maxBytes) {
        long end = Math.min(after + 1, through);
        while (end < through && bytesBetween(after, end + 1) <= maxBytes) {
            end++;
        }
        return end;
    }

    long evictedIndex() {
        return evictedIndex;
    }

    /** For a witness, which has no state machine to give entries to. */
    void skipCommitted() {
        while (handedOutIndex < commitIndex) {
            recent[place(++handedOutIndex, RECENT_ENTRIES)] = null;
        }
    }

    /** For a witness, whose log grows for as long as two replicas are down: lets go of all but the latest payloads that are committed and durable. */
    void evictPayloads(long durableIndex, long keptBytes) {
        long through = Math.min(durableIndex, handedOutIndex);
        evictedIndex = Math.max(evictedIndex, base.index());
        while (bytesBetween(evictedIndex, through) > keptBytes) {
            evictedIndex++;
        }
        payloads.dropBefore(endOffset(evictedIndex));
    }

    /** Adds an entry, in place of any at or after its index. */
    void append(Entry entry) {
        check(entry.index() > commitIndex, "a committed entry would be overwritten");
        check(entry.index() <= lastIndex + 1, "the log would have a gap");
        lastIndex = entry.index() - 1;
        while (modes.lastKey() > lastIndex) {
            modes.pollLastEntry();
        }
        if (entry.newMode() != null) {
            modes.put(entry.index(), entry.newMode());
        }
        if (lastIndex - base.index() == terms.length) {
            terms = grown(terms);
            endOffsets = grown(endOffsets);
        }
        long offset = endOffset(lastIndex++);
        payloads.write(offset, entry.payload());
        terms[slot(lastIndex)] = entry.term();
        endOffsets[slot(lastIndex)] = offset + entry.payload().length;
        recent[place(lastIndex, RECENT_ENTRIES)] = entry;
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
        if (handedOutIndex == commitIndex) {
            return null;
        }
        Entry next = entry(++handedOutIndex);
        recent[place(handedOutIndex, RECENT_ENTRIES)] = null;
        return next;
    }

    void dropFirst() {
        check(base.index() < handedOutIndex, "an entry would be dropped before it is applied");
        baseOffset = endOffset(base.index() + 1);
        base = endAt(base.index() + 1);
        if (modes.containsKey(base.index())) {
            modes.pollFirstEntry();
        }
        payloads.dropBefore(baseOffset);
    }

    /** The state machine has jumped to a snapshot, which this log holds. */
    void skipTo(Snapshot snapshot) {
        commitThrough(snapshot.index());
        handedOutIndex = snapshot.index();
    }

    /** The state machine has jumped to a snapshot that this log does not reach, or diverges from. */
    void resetTo(Snapshot snapshot) {
        check(snapshot.index() > commitIndex, "a snapshot would undo committed entries");
        baseOffset = endOffset(lastIndex);
        payloads.dropBefore(baseOffset);
        base = new LogEnd(snapshot.term(), snapshot.index());
        modes.clear();
        modes.put(snapshot.mode().index(), snapshot.mode());
        lastIndex = snapshot.index();
        skipTo(snapshot);
    }

    private long endOffset(long index) {
        return index <= base.index() ? baseOffset : endOffsets[slot(index)];
    }

    private Entry entry(long index) {
        long term = terms[slot(index)];
        Entry kept = recent[place(index, RECENT_ENTRIES)];
        return kept != null && kept.index() == index
                ? kept
                : new Entry(index, term, payloads.read(endOffset(index - 1), endOffset(index)), modes.get(index));
    }

    private int slot(long index) {
        if (index <= base.index() || index > lastIndex) {
            throw new IllegalStateException("entry " + index + " is not in the log");
        }
        return place(index, terms.length);
    }

    /** Returns a ring of twice the length, in which every index still maps to the same value. */
    private static long[] grown(long[] ring) {
        long[] larger = Arrays.copyOf(ring, 2 * ring.length);
        System.arraycopy(ring, 0, larger, ring.length, ring.length);
        return larger;
    }

    private static int place(long index, int ringLength) {
        return (int) index & (ringLength - 1);
    }
}
