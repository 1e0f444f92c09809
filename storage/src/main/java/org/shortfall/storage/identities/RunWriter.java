package org.shortfall.storage.identities;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.shortfall.storage.Disk;
import org.shortfall.storage.PendingFile;

/** Writes a run in one pass over its entries. They must come in the order of their hashes, and then of their addresses. */
final class RunWriter implements AutoCloseable {
    private static final int CHUNK_WORDS = Filter.CHUNK_LINES * Filter.LINE_WORDS;

    final RunName name;
    final Ceilings ceilings = new Ceilings();

    private final KeyHash keyHash;
    private final long[] digests;
    private final RunLayout layout;
    private final long homeBlocks;
    private final long lines;
    private final PendingFile file;

    private final ByteBuffer blocks = ByteBuffer.allocate(RunLayout.BLOCKS_AT_ONCE * RunLayout.BLOCK_BYTES);
    private long block;
    private int blockEntries;

    private final long[] words = new long[CHUNK_WORDS];
    private final ByteBuffer chunkBytes =
            ByteBuffer.allocate(CHUNK_WORDS * Long.BYTES).order(Filter.WORD.order());
    private final int[] checksums;
    private int chunk;

    /** No key has this group, as its low bits are set. */
    private long lastGroup = -1;

    RunWriter(Disk disk, KeyHash keyHash, long log, int from, long[] digests, long mostEntries) {
        this.keyHash = keyHash;
        this.digests = digests;
        name = RunName.of(log, from, digests);
        layout = new RunLayout(digests.length, mostEntries);
        homeBlocks = layout.homeBlocks();
        lines = layout.filterLines();
        checksums = new int[layout.filterChunks()];
        file = new PendingFile(disk, name.toString());
    }

    /** Indexes neighbouring segments. */
    static RunName write(Disk disk, KeyHash keyHash, long log, List<HeapSegment> segments) {
        int count = segments.stream().mapToInt(segment -> segment.rows).sum();
        long[] digests = segments.stream().mapToLong(HeapSegment::digest).toArray();
        try (RunWriter run = new RunWriter(disk, keyHash, log, segments.getFirst().number, digests, count)) {
            // Hashes are even, so a counting sort into as many places as there are rows leaves little for the insertion
            // sort.
            int[] ends = new int[count + 1];
            for (HeapSegment segment : segments) {
                for (int row = 0; row < segment.rows; row++) {
                    ends[(int) Hashing.scale(segment.hashes[row], count) + 1]++;
                }
                for (int row = 0; row < segment.rows; row++) {
                    int at = segment.offsets[row];
                    run.ceilings.add(segment.bytes, at + Page.HEADER_BYTES, Page.keyEnd(segment.bytes, at));
                }
            }
            for (int place = 0; place < count; place++) {
                ends[place + 1] += ends[place];
            }
            long[] pairs = new long[2 * count];
            for (HeapSegment segment : segments) {
                for (int row = 0; row < segment.rows; row++) {
                    int at = 2 * ends[(int) Hashing.scale(segment.hashes[row], count)]++;
                    pairs[at] = segment.hashes[row];
                    pairs[at + 1] = segment.addressOf(row);
                }
            }
            insertionSort(pairs);
            for (int at = 0; at < pairs.length; at += 2) {
                run.add(pairs[at], pairs[at + 1]);
            }
            run.publish();
            return run.name;
        }
    }

    private static void insertionSort(long[] pairs) {
        for (int next = 2; next < pairs.length; next += 2) {
            long hash = pairs[next];
            long address = pairs[next + 1];
            int at = next;
            for (; at > 0 && Long.compareUnsigned(pairs[at - 2], hash) > 0; at -= 2) {
                pairs[at] = pairs[at - 2];
                pairs[at + 1] = pairs[at - 1];
            }
            pairs[at] = hash;
            pairs[at + 1] = address;
        }
    }

    void add(long hash, long address) {
        long group = KeyHash.groupOf(hash);
        for (long home = Hashing.scale(group, homeBlocks); block < home; ) {
            endBlock();
        }
        RunLayout.put(blocks, blocks.position() + blockEntries * RunLayout.ENTRY_BYTES, hash, address);
        if (++blockEntries == RunLayout.BLOCK_ENTRIES) {
            endBlock();
        }
        int line = (int) Hashing.scale(group, lines);
        while (chunk < line / Filter.CHUNK_LINES) {
            endChunk();
        }
        long pattern = group == lastGroup ? Filter.secondPatternOf(hash) : Filter.patternOf(hash);
        lastGroup = group;
        int first = line % Filter.CHUNK_LINES * Filter.LINE_WORDS;
        for (int word = 0; word < Filter.LINE_WORDS; word++) {
            words[first + word] |= 1L << Filter.bitOf(pattern, word);
        }
    }

    void publish() {
        // The last block is never full, so every search ends within the file.
        do {
            endBlock();
        } while (block < homeBlocks);
        writeBlocks();
        while (chunk < checksums.length) {
            endChunk();
        }
        ByteBuffer header = ByteBuffer.allocate(layout.headerBytes());
        header.putInt(RunLayout.FORMAT).putLong(layout.entries()).putLong(block);
        header.putLong(keyHash.secret0()).putLong(keyHash.secret1());
        Arrays.stream(digests).forEach(header::putLong);
        ceilings.writeTo(header);
        Arrays.stream(checksums).forEach(header::putInt);
        header.putInt(Hashing.placed(Hashing.checksum(header.slice(0, header.position())), name.digest(), -1));
        file.write(0, header.flip());
        file.publish();
    }

    /** Abandons the run, unless it was published. */
    @Override
    public void close() {
        file.close();
    }

    private void endBlock() {
        int at = blocks.position();
        Arrays.fill(blocks.array(), at + blockEntries * RunLayout.ENTRY_BYTES, at + RunLayout.CHECKSUM_AT, (byte) 0);
        blocks.putInt(at + RunLayout.CHECKSUM_AT, RunLayout.checksum(blocks, at, name, block++));
        blockEntries = 0;
        if (!blocks.position(at + RunLayout.BLOCK_BYTES).hasRemaining()) {
            writeBlocks();
        }
    }

    private void writeBlocks() {
        file.write(layout.blockAt(block) - blocks.position(), blocks.flip());
        blocks.clear();
    }

    private void endChunk() {
        long firstLine = (long) chunk * Filter.CHUNK_LINES;
        chunkBytes.clear().asLongBuffer().put(words);
        Arrays.fill(words, 0);
        chunkBytes.limit((int) Math.min(Filter.CHUNK_LINES, lines - firstLine) * Filter.LINE_BYTES);
        checksums[chunk++] = Hashing.checksum(chunkBytes.duplicate());
        file.write(layout.filterAt() + firstLine * Filter.LINE_BYTES, chunkBytes);
    }
}
