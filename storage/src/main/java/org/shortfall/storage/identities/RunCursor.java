package org.shortfall.storage.identities;

import java.nio.ByteBuffer;

/** Reads the entries of a cover, in the order of their hashes. */
final class RunCursor {
    private final Cover cover;
    private final long segmentBytes;
    private final ByteBuffer blocks = ByteBuffer.allocate(RunLayout.BLOCKS_AT_ONCE * RunLayout.BLOCK_BYTES)
            .limit(0);
    private long unreadBlock;
    private int at;

    /** Half the hash, so that two can be compared by the sign of their difference. */
    long order;

    long address;

    RunCursor(Cover cover, long segmentBytes) {
        this.cover = cover;
        this.segmentBytes = segmentBytes;
    }

    long hash() {
        return order << 1;
    }

    boolean next() {
        while (at < blocks.limit() || readMore()) {
            address = at % RunLayout.BLOCK_BYTES == RunLayout.CHECKSUM_AT ? -1 : RunLayout.address(blocks, at);
            if (address < 0) {
                at += RunLayout.BLOCK_BYTES - at % RunLayout.BLOCK_BYTES;
            } else {
                order = RunLayout.hash(blocks, at) >>> 1;
                at += RunLayout.ENTRY_BYTES;
                if (cover.includes(address, segmentBytes)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean readMore() {
        int count = (int) Math.min(RunLayout.BLOCKS_AT_ONCE, cover.run().blocks - unreadBlock);
        cover.run().read(unreadBlock, blocks.clear().limit(count * RunLayout.BLOCK_BYTES));
        unreadBlock += count;
        at = 0;
        return count > 0;
    }
}
