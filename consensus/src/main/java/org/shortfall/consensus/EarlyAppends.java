package org.shortfall.consensus;

import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Message.Append;

/** Appends that wait for earlier ones, so that a reordered or lost message costs no resend of those behind it. */
final class EarlyAppends {
    private final TreeMap<Long, Append> byPreviousIndex = new TreeMap<>();
    private final long maxBytes;
    private long bytes;

    EarlyAppends(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void add(Append append) {
        Append held = byPreviousIndex.get(append.previous().index());
        if (held == null || held.entries().size() < append.entries().size()) {
            byPreviousIndex.put(append.previous().index(), append);
            bytes += sizeOf(append) - (held == null ? 0 : sizeOf(held));
        }
        while (bytes > maxBytes && byPreviousIndex.size() > 1) {
            bytes -= sizeOf(byPreviousIndex.pollLastEntry().getValue());
        }
    }

    /** Removes and returns an append that joins on to a log that matches through the index. */
    @Nullable
    Append takeNext(long matchIndex) {
        if (byPreviousIndex.isEmpty() || byPreviousIndex.firstKey() > matchIndex) {
            return null;
        }
        Append next = byPreviousIndex.pollFirstEntry().getValue();
        bytes -= sizeOf(next);
        return next;
    }

    /** The index that the earliest waiting append follows, or 0. */
    long gapEnd() {
        return byPreviousIndex.isEmpty() ? 0 : byPreviousIndex.firstKey();
    }

    private static long sizeOf(Append append) {
        long size = 1;
        for (Entry entry : append.entries()) {
            size += EntryLog.sizeOf(entry);
        }
        return size;
    }
}
