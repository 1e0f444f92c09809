package org.shortfall.storage.identities;

import java.nio.ByteBuffer;

/**
 * Where things are in a run's file: a header, the {@link Filter}, and blocks of entries in the order of their hashes. An
 * entry is a key's hash and one more than its record's address. It is in the block that its group scales to or, if that is
 * full, in the next with room. So a look-up mostly takes one read, and no directory is kept in memory.
 *
 * <p>The header has the format, the count of entries and of blocks, the {@link KeyHash}'s secret, the segments' digests, the {@link Ceilings}, a checksum
 * for each chunk of the filter, and its own checksum.
 *
 * @param entries the most that the run can have
 */
record RunLayout(int segments, long entries) {
    static final int FORMAT = 2;
    static final int FIXED_HEADER_BYTES = Integer.BYTES + 4 * Long.BYTES;
    static final int BLOCK_BYTES = 4096;
    static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;
    static final int CHECKSUM_AT = BLOCK_BYTES - Integer.BYTES;
    static final int BLOCK_ENTRIES = CHECKSUM_AT / ENTRY_BYTES;
    static final int BLOCKS_AT_ONCE = 64;

    private static final int MEAN_BLOCK_ENTRIES = 320;
    private static final long ADDRESS_MASK = (1 << KeyHash.SPARE_BITS) - 1;

    long homeBlocks() {
        return Math.ceilDiv(entries, MEAN_BLOCK_ENTRIES);
    }

    long filterLines() {
        return Filter.linesFor(entries);
    }

    int filterChunks() {
        return (int) Math.ceilDiv(filterLines(), Filter.CHUNK_LINES);
    }

    int headerBytes() {
        return FIXED_HEADER_BYTES + segments * Long.BYTES + Ceilings.BYTES + (filterChunks() + 1) * Integer.BYTES;
    }

    long filterAt() {
        return aligned(headerBytes());
    }

    long blockAt(long block) {
        return aligned(filterAt() + filterLines() * Filter.LINE_BYTES) + block * BLOCK_BYTES;
    }

    static void put(ByteBuffer blocks, int at, long hash, long address) {
        blocks.putLong(at, hash | (address + 1) >>> Integer.SIZE).putInt(at + Long.BYTES, (int) (address + 1));
    }

    static long hash(ByteBuffer blocks, int at) {
        return blocks.getLong(at) & ~ADDRESS_MASK;
    }

    /** It is -1 past a block's last entry. */
    static long address(ByteBuffer blocks, int at) {
        return ((blocks.getLong(at) & ADDRESS_MASK) << Integer.SIZE
                        | Integer.toUnsignedLong(blocks.getInt(at + Long.BYTES)))
                - 1;
    }

    static int checksum(ByteBuffer blocks, int at, RunName name, long block) {
        return Hashing.placed(Hashing.checksum(blocks.slice(at, CHECKSUM_AT)), name.digest(), block);
    }

    private static long aligned(long offset) {
        return Math.ceilDiv(offset, BLOCK_BYTES) * BLOCK_BYTES;
    }
}
