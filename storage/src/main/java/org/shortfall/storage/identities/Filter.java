package org.shortfall.storage.identities;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.storage.DiskFile;
import org.shortfall.storage.StorageException;

/**
 * A run's Bloom filter, mapped from its file. A key's group sets one bit in each word of one cache line. A flipped bit would book a
 * repeat twice, and the file can change under the mapping at any time. So each chunk is checked before its first use, by
 * whichever thread comes first. That leaves a seal for each line in the process's own memory, which every probe compares.
 */
final class Filter {
    static final int LINE_WORDS = 8;
    static final int LINE_BYTES = LINE_WORDS * Long.BYTES;
    static final int CHUNK_LINES = 1024;
    static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** Large runs take the memory, and get 24 bits a key. The many small ones get 32, and err a fifth as often. */
    private static final long LARGE_ENTRIES = 1 << 26;

    private static final int PAGE_BYTES = 4096;

    private final DiskFile file;
    private final long fileOffset;
    private final Arena arena;
    private final MemorySegment words;
    private final long lines;
    private final int[] checksums;
    private final Supplier<StorageException> damaged;

    /** An int for each line, which is zero until its chunk is checked. A filter that is never probed has none. */
    private volatile @Nullable MemorySegment seals;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private long fetched;

    Filter(DiskFile file, RunLayout layout, int[] checksums, Arena arena, Supplier<StorageException> damaged) {
        this.file = file;
        this.arena = arena;
        this.checksums = checksums;
        this.damaged = damaged;
        fileOffset = layout.filterAt();
        lines = layout.filterLines();
        words = file.map(fileOffset, lines * LINE_BYTES, arena);
    }

    static long linesFor(long entries) {
        return Math.ceilDiv(entries * (entries > LARGE_ENTRIES ? 3 : 4), LINE_BYTES);
    }

    /** Each six bits of this, from the top, choose the key's bit in one word. */
    static long patternOf(long hash) {
        return (hash >>> KeyHash.BITS_BELOW_GROUP) * 0x9E3779B97F4A7C15L;
    }

    static int bitOf(long pattern, int word) {
        return (int) (pattern >>> (Long.SIZE - 6 * (word + 1)));
    }

    /** A group that the run has more than once sets this pattern too, in the same line. */
    static long secondPatternOf(long hash) {
        return Hashing.mix(KeyHash.groupOf(hash), 0);
    }

    boolean mayHave(long hash) {
        return has(lineOf(hash), patternOf(hash));
    }

    boolean mayHaveTwice(long hash) {
        return has(lineOf(hash), secondPatternOf(hash));
    }

    private long lineOf(long hash) {
        return Hashing.scale(KeyHash.groupOf(hash), lines);
    }

    /** Each word is read once, so that what is tested is what was sealed. */
    private boolean has(long line, long pattern) {
        int expected = sealOf(line);
        long all = 1;
        long sum = 0;
        for (int word = 0; word < LINE_WORDS; word++) {
            long bits = words.getAtIndex(WORD, line * LINE_WORDS + word);
            all &= bits >>> bitOf(pattern, word);
            sum = fold(sum, bits);
        }
        if (seal(sum) != expected) {
            throw damaged.get();
        }
        return all != 0;
    }

    /** Reads ahead what these probes will read. The loop does little else, so that many cache misses are under way at once. */
    void fetch(long[] hashes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            long line = lineOf(hashes[i]);
            sum += sealOf(line) + words.getAtIndex(WORD, line * LINE_WORDS);
        }
        fetched = sum;
    }

    /** Takes the page faults and the checks off the thread that probes. */
    void load() {
        for (long line = 0; line < lines; line += CHUNK_LINES) {
            var _ = sealOf(line);
        }
    }

    private int sealOf(long line) {
        MemorySegment all = seals;
        int seal = all == null ? 0 : all.getAtIndex(ValueLayout.JAVA_INT, line);
        return seal != 0 ? seal : sealChunk((int) (line / CHUNK_LINES)).getAtIndex(ValueLayout.JAVA_INT, line);
    }

    /** It reads the file and not the mapping, which could report a bad sector only by ending the process. */
    private MemorySegment sealChunk(int chunk) {
        long first = (long) chunk * CHUNK_LINES;
        int count = (int) Math.min(CHUNK_LINES, lines - first);
        ByteBuffer copy = ByteBuffer.allocate(count * LINE_BYTES).order(WORD.order());
        file.read(fileOffset + first * LINE_BYTES, copy);
        if (Hashing.checksum(copy.flip()) != checksums[chunk]) {
            throw damaged.get();
        }
        MemorySegment all = allocatedSeals();
        copy.rewind();
        for (long line = first; line < first + count; line++) {
            long sum = 0;
            for (int word = 0; word < LINE_WORDS; word++) {
                sum = fold(sum, copy.getLong());
            }
            all.setAtIndex(ValueLayout.JAVA_INT, line, seal(sum));
        }
        for (long at = first * LINE_BYTES; at < (first + count) * LINE_BYTES; at += PAGE_BYTES) {
            fetched += words.get(WORD, at);
        }
        return all;
    }

    private synchronized MemorySegment allocatedSeals() {
        MemorySegment all = seals;
        if (all == null) {
            all = arena.allocate(ValueLayout.JAVA_INT, lines);
            seals = all;
        }
        return all;
    }

    private static long fold(long sum, long bits) {
        return Long.rotateLeft(sum, 23) * 0x9E3779B97F4A7C15L + bits;
    }

    private static int seal(long sum) {
        return (int) Hashing.mix(sum, 0) | 1;
    }
}
