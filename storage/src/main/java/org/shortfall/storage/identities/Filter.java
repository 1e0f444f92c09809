package org.shortfall.storage.identities;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.function.Supplier;
import org.shortfall.storage.StorageException;

/**
 * A run's Bloom filter, mapped from its file. A key sets one bit in each word of one cache line. A flipped bit would book a
 * repeat twice, so each chunk is checked before its first use, by whichever thread comes first.
 */
final class Filter {
    static final int LINE_WORDS = 8;
    static final int LINE_BYTES = LINE_WORDS * Long.BYTES;
    static final int CHUNK_LINES = 1024;
    static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** Large runs take the memory, and get 24 bits a key. The many small ones get 32, and err a fifth as often. */
    private static final long LARGE_ENTRIES = 1 << 26;

    private final MemorySegment words;
    private final long lines;
    private final int[] checksums;
    private final boolean[] checked;
    private final Supplier<StorageException> damaged;

    Filter(MemorySegment words, int[] checksums, Supplier<StorageException> damaged) {
        this.words = words;
        this.checksums = checksums;
        this.damaged = damaged;
        lines = words.byteSize() / LINE_BYTES;
        checked = new boolean[checksums.length];
    }

    static long linesFor(long entries) {
        return Math.ceilDiv(entries * (entries > LARGE_ENTRIES ? 3 : 4), LINE_BYTES);
    }

    /** Each six bits of this, from the top, choose the key's bit in one word. */
    static long patternOf(long hash) {
        return (hash >>> Hashing.SPARE_BITS) * 0x9E3779B97F4A7C15L;
    }

    static int bitOf(long pattern, int word) {
        return (int) (pattern >>> (Long.SIZE - 6 * (word + 1)));
    }

    /** A hash that the run has more than once sets this pattern too, in the same line. */
    static long secondPatternOf(long hash) {
        return Hashing.mix(hash, 0);
    }

    boolean mayHave(long hash) {
        return has(offsetOf(hash), patternOf(hash));
    }

    boolean mayHaveTwice(long hash) {
        return has(offsetOf(hash), secondPatternOf(hash));
    }

    private boolean has(long at, long pattern) {
        long all = 1;
        for (int word = 0; word < LINE_WORDS; word++) {
            all &= words.get(WORD, at + (long) word * Long.BYTES) >>> bitOf(pattern, word);
        }
        return all != 0;
    }

    /**
     * Reads the first two words of each hash's line into {@code firstWords}. The loop that loads them does nothing else, so
     * that dozens of cache misses are under way at once.
     */
    void fetch(long[] hashes, int count, long[] firstWords) {
        for (int i = 0; i < count; i++) {
            firstWords[2 * i] = offsetOf(hashes[i]);
        }
        MemorySegment mapped = words;
        for (int i = 0; i < 2 * count; i += 2) {
            long at = firstWords[i];
            firstWords[i] = mapped.get(WORD, at);
            firstWords[i + 1] = mapped.get(WORD, at + Long.BYTES);
        }
    }

    /** The same as {@link #mayHave}, which the words that were {@linkplain #fetch fetched} spare for nine keys in ten. */
    boolean mayHave(long hash, long first, long second) {
        long pattern = patternOf(hash);
        return (first >>> bitOf(pattern, 0) & second >>> bitOf(pattern, 1) & 1) != 0 && mayHave(hash);
    }

    /** Takes the page faults and the checks off the thread that probes. */
    void load() {
        for (int chunk = 0; chunk < checked.length; chunk++) {
            if (!checked[chunk]) {
                check(chunk);
            }
        }
    }

    private long offsetOf(long hash) {
        long line = Hashing.scale(hash, lines);
        int chunk = (int) line / CHUNK_LINES;
        if (!checked[chunk]) {
            check(chunk);
        }
        return line * LINE_BYTES;
    }

    private void check(int chunk) {
        long from = (long) chunk * CHUNK_LINES * LINE_BYTES;
        MemorySegment part = words.asSlice(from, Math.min(CHUNK_LINES * LINE_BYTES, words.byteSize() - from));
        if (Hashing.checksum(part.asByteBuffer()) != checksums[chunk]) {
            throw damaged.get();
        }
        checked[chunk] = true;
    }
}
