package org.shortfall.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A snapshot file is a run of blocks, each a checksum, a version, a length and that many bytes. An empty block ends
 * it. The checksum also covers the snapshot's id and the block's offset, so blocks can't be swapped or mixed up.
 */
final class SnapshotFormat {
    static final byte VERSION = 1;
    static final int VERSION_AT = 4;
    static final int LENGTH_AT = 5;
    static final int HEADER_BYTES = 9;
    static final int MAX_BLOCK_BYTES = 64 * 1024;

    private SnapshotFormat() {}

    /** The checksum of the block that fills {@code block} up to its limit. */
    static int checksum(SnapshotId id, long offset, ByteBuffer block) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(4 * Long.BYTES)
                .putLong(id.index())
                .putLong(id.term())
                .putLong(id.position())
                .putLong(offset)
                .flip());
        checksum.update(block.slice(VERSION_AT, block.limit() - VERSION_AT));
        return (int) checksum.getValue();
    }
}
