package org.shortfall.storage.identities;

import java.nio.ByteBuffer;
import java.util.List;
import org.shortfall.storage.Disk;

/** Makes one run of several neighbours, a slice at a time. */
final class Merge implements AutoCloseable {
    final List<Cover> inputs;

    private final RunWriter output;
    private final Cursor[] cursors;
    private int unfinished;

    Merge(Disk disk, List<Cover> inputs, long[] digests, long segmentBytes) {
        this.inputs = inputs;
        long entries =
                inputs.stream().mapToLong(input -> input.run().layout.entries()).sum();
        cursors = inputs.stream()
                .map(input -> new Cursor(input, segmentBytes))
                .filter(Cursor::next)
                .toArray(Cursor[]::new);
        unfinished = cursors.length;
        output = new RunWriter(
                disk, inputs.getFirst().run().name.log(), inputs.getFirst().from(), digests, entries);
        inputs.forEach(input -> output.ceilings.addAll(input.run().ceilings));
    }

    RunName name() {
        return output.name;
    }

    /** Moves up to so many entries, and returns how many fewer it took. If any, the run is published. */
    long advance(long entries) {
        long left = entries;
        for (; left > 0 && unfinished > 0; left--) {
            // Of equal hashes the older input's goes first, which keeps their addresses in order.
            int least = 0;
            long leastOrder = cursors[0].order;
            for (int i = 1; i < unfinished; i++) {
                long order = cursors[i].order;
                least += (i - least) & (int) ((order - leastOrder) >> (Long.SIZE - 1));
                leastOrder = Math.min(order, leastOrder);
            }
            Cursor cursor = cursors[least];
            output.add(leastOrder << 1, cursor.address);
            if (!cursor.next()) {
                System.arraycopy(cursors, least + 1, cursors, least, --unfinished - least);
            }
        }
        if (left > 0) {
            output.publish();
        }
        return left;
    }

    @Override
    public void close() {
        output.close();
    }

    private static final class Cursor {
        private final Cover cover;
        private final long segmentBytes;
        private final ByteBuffer blocks = ByteBuffer.allocate(RunLayout.BLOCKS_AT_ONCE * RunLayout.BLOCK_BYTES)
                .limit(0);
        private long unreadBlock;
        private int at;

        /** Half the hash, so that two can be compared by the sign of their difference. */
        long order;

        long address;

        Cursor(Cover cover, long segmentBytes) {
            this.cover = cover;
            this.segmentBytes = segmentBytes;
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
}
