package org.shortfall.storage.identities;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One Bloom filter on the heap for all of a log's newest, small runs, which are most of its runs. A new key then costs one cache
 * miss for them all. Bits are only ever set, so the ledger's thread may read it while the background thread adds later runs.
 */
final class SharedFilter {
    /** It has a word for each byte of a segment, so with this many it errs for about one key in fifty. */
    private static final int MOST_SEGMENTS = 256;

    /** A new one leaves out the runs that would take more than this of its room. */
    private static final int MOST_SEGMENTS_AT_FIRST = MOST_SEGMENTS / 4;

    /** A small heap gives it one part in 32, and it errs more often there. */
    private static final long MOST_WORDS = Runtime.getRuntime().maxMemory() / 32 / Long.BYTES;

    private static final int BITS_PER_KEY = 4;

    /** The cache misses of this many keys overlap. */
    private static final int ADDED_AT_ONCE = 256;

    /** The first segment whose keys it has. */
    final int from;

    private final long segmentBytes;
    private final long[] words;
    private int to;

    private SharedFilter(int from, long segmentBytes) {
        this.from = from;
        this.segmentBytes = segmentBytes;
        words = new long[(int) Math.min(segmentBytes, MOST_WORDS)];
        to = from;
    }

    /** Brings the present filter up to these covers, oldest first, or makes a new one if it has no room. */
    static SharedFilter of(List<Cover> covers, @Nullable SharedFilter present, long segmentBytes) {
        int end = covers.isEmpty() ? 0 : covers.getLast().to();
        SharedFilter filter = present;
        if (filter == null || end - filter.from > MOST_SEGMENTS) {
            int from = covers.stream()
                    .mapToInt(Cover::from)
                    .filter(first -> end - first <= MOST_SEGMENTS_AT_FIRST)
                    .findFirst()
                    .orElse(end);
            filter = new SharedFilter(from, segmentBytes);
        }
        covers.forEach(filter::add);
        return filter;
    }

    /** A cover that was merged from those it has costs nothing. */
    private void add(Cover cover) {
        if (cover.from() >= from && cover.to() > to) {
            RunCursor entries = new RunCursor(cover, segmentBytes);
            long[] hashes = new long[ADDED_AT_ONCE];
            for (int count = hashes.length; count == hashes.length; ) {
                for (count = 0; count < hashes.length && entries.next(); count++) {
                    hashes[count] = entries.hash();
                }
                for (int i = 0; i < count; i++) {
                    words[indexOf(hashes[i])] |= maskOf(hashes[i]);
                }
            }
            to = cover.to();
        }
    }

    /** See {@link Filter#fetch}. */
    void fetch(long[] hashes, int count, long[] fetched) {
        for (int i = 0; i < count; i++) {
            fetched[i] = words[indexOf(hashes[i])];
        }
    }

    static boolean mayHave(long hash, long fetched) {
        return (maskOf(hash) & ~fetched) == 0;
    }

    private int indexOf(long hash) {
        return (int) Hashing.scale(KeyHash.groupOf(hash), words.length);
    }

    private static long maskOf(long hash) {
        long pattern = Filter.secondPatternOf(hash);
        long mask = 0;
        for (int bit = 0; bit < BITS_PER_KEY; bit++) {
            mask |= 1L << Filter.bitOf(pattern, bit);
        }
        return mask;
    }
}
