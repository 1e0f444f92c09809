package org.shortfall.ledger.reports;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.snapshot.Hashes;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * A map from bytes to bytes that only appends, so that its length is all it takes to freeze it. The latest record for a
 * key counts. The index is no part of the state, and is rebuilt from the records.
 *
 * <p>A record is the key's length and the value's, two bytes each, then both. No record crosses a page. A log of less than a page
 * is on the heap, and takes only what it needs.
 */
final class KeyedLog {
    private static final int PAGE_BYTES = 32 * 1024;
    private static final int BLOCK_BYTES = 16 * PAGE_BYTES;
    private static final int HEADER_BYTES = 2 * Character.BYTES;

    /**
     * The log counts as full at this size. Its 32-bit addresses reach 4 GiB, and the rest is left for the inputs that
     * are already in suspense by then.
     */
    private static final long FULL_BYTES = 3L << 30;

    private final Spill.Area spill;
    private final HashIndex index;
    private final List<ByteBuffer> blocks = new ArrayList<>();
    private long end;

    /** The owner, until it drops the log, and each snapshot that is still reading it. */
    private int users = 1;

    KeyedLog(Spill spill) {
        this.spill = spill.open();
        index = new HashIndex(this.spill);
        blocks.add(ByteBuffer.allocate(0));
    }

    void release() {
        if (--users == 0) {
            spill.free();
        }
    }

    boolean isFull() {
        return end >= FULL_BYTES;
    }

    long sizeBytes() {
        return (long) blocks.size() * blocks.getFirst().capacity() + index.sizeBytes();
    }

    byte @Nullable [] get(byte[] key) {
        int address = index.get(hash(key), hasKey(key));
        if (address == HashIndex.ABSENT) {
            return null;
        }
        ByteBuffer record = record(address);
        byte[] value = new byte[record.getChar(Character.BYTES)];
        record.get(HEADER_BYTES + key.length, value);
        return value;
    }

    void put(byte[] key, byte[] value) {
        int length = HEADER_BYTES + key.length + value.length;
        long start = end % PAGE_BYTES + length > PAGE_BYTES ? Math.ceilDiv(end, PAGE_BYTES) * PAGE_BYTES : end;
        if (start == (long) blocks.size() * BLOCK_BYTES) {
            blocks.add(spill.allocate(BLOCK_BYTES));
        }
        end = start + length;
        if (blocks.size() == 1 && end > blocks.getFirst().capacity()) {
            growFirstBlock();
        }
        int address = (int) (start + 1);
        record(address)
                .putChar((char) key.length)
                .putChar((char) value.length)
                .put(key)
                .put(value);
        index.put(hash(key), address, hasKey(key));
    }

    /** An item for each page. */
    Items freeze() {
        long frozenEnd = end;
        users++;
        return new Items(
                (int) Math.ceilDiv(end, PAGE_BYTES), (out, page) -> writePage(page, frozenEnd, out), this::release);
    }

    void restore(ByteReader item, Consumer<byte[]> onKey) {
        ByteBuffer page = ByteBuffer.wrap(item.bytes());
        while (page.remaining() >= HEADER_BYTES && page.getChar(page.position()) != 0) {
            byte[] key = new byte[page.getChar()];
            byte[] value = new byte[page.getChar()];
            page.get(key).get(value);
            put(key, value);
            onKey.accept(key);
        }
    }

    private void growFirstBlock() {
        ByteBuffer grown = end > PAGE_BYTES
                ? spill.allocate(BLOCK_BYTES)
                : ByteBuffer.allocate(2 * Integer.highestOneBit((int) end));
        blocks.set(0, grown.put(0, blocks.getFirst(), 0, blocks.getFirst().capacity()));
    }

    private void writePage(int page, long frozenEnd, ByteWriter out) {
        long start = (long) page * PAGE_BYTES;
        byte[] bytes = new byte[(int) Math.min(PAGE_BYTES, frozenEnd - start)];
        from(start).get(bytes);
        out.bytes(bytes);
    }

    private IntPredicate hasKey(byte[] key) {
        return address -> {
            ByteBuffer record = record(address);
            return record.slice(HEADER_BYTES, record.getChar(0)).equals(ByteBuffer.wrap(key));
        };
    }

    private ByteBuffer record(int address) {
        return from(Integer.toUnsignedLong(address) - 1);
    }

    private ByteBuffer from(long offset) {
        int within = (int) (offset % BLOCK_BYTES);
        ByteBuffer block = blocks.get((int) (offset / BLOCK_BYTES));
        return block.slice(within, block.capacity() - within);
    }

    private static int hash(byte[] key) {
        long hash = 0;
        for (byte part : key) {
            hash = Hashes.mix(hash, part);
        }
        return (int) hash;
    }
}
