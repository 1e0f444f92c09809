package org.shortfall.ledger.identity;

import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.ArrayContainer;
import org.roaringbitmap.BitmapContainer;
import org.roaringbitmap.CharIterator;
import org.roaringbitmap.Container;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * The numbers seen from one source: settled ranges, and a Roaring container for each block of 65,536 that has others.
 * A full block becomes a range. One 64-bit bitmap would not do, as it takes a container for each block of a range, and
 * a sender may settle 2^63 numbers.
 */
final class SequenceSet {
    private static final int BLOCK_BITS = 16;
    private static final int BLOCK_SIZE = 1 << BLOCK_BITS;
    private static final int WORDS = BLOCK_SIZE / Long.SIZE;
    /** Up to here a list of a block's numbers is no longer than its bitmap. */
    private static final int MOST_LISTED = BLOCK_SIZE / Character.SIZE;
    /** What a tree's entry and its boxed numbers take, roughly. */
    private static final int ENTRY_BYTES = 96;

    private final Ranges settled = new Ranges();
    private final NavigableMap<Long, Container> blocks = new TreeMap<>();
    private long latestKey;
    private @Nullable Container latestBlock;

    /** No number in a block is higher. Most new ones are, and so need no search. */
    private long highestAdded = -1;

    boolean contains(long number) {
        Container block = number > highestAdded ? null : block(number >>> BLOCK_BITS);
        return (block != null && block.contains((char) number)) || settled.contains(number);
    }

    /** Returns false if it had been added before, and has not been settled since. */
    @SuppressWarnings("ReferenceEquality") // A container that outgrows its kind returns its replacement.
    boolean add(long number) {
        long key = number >>> BLOCK_BITS;
        highestAdded = Math.max(highestAdded, number);
        Container before = block(key);
        int sizeBefore = before == null ? 0 : before.getCardinality();
        Container after = (before == null ? new ArrayContainer() : before).add((char) number);
        if (after != before) {
            blocks.put(key, after);
            latestBlock = after;
        }
        int size = after.getCardinality();
        if (size == BLOCK_SIZE) {
            settle(key << BLOCK_BITS, number | (BLOCK_SIZE - 1));
        }
        return size > sizeBefore;
    }

    /** Adds a range, and says whether it reached beyond the earlier ones. */
    boolean settle(long first, long last) {
        latestBlock = null;
        Iterator<Map.Entry<Long, Container>> covered = blocks.subMap(
                        first >>> BLOCK_BITS, true, last >>> BLOCK_BITS, true)
                .entrySet()
                .iterator();
        while (covered.hasNext()) {
            Map.Entry<Long, Container> block = covered.next();
            long base = block.getKey() << BLOCK_BITS;
            int from = (int) Math.max(first - base, 0);
            int to = (int) Math.min(last - base, BLOCK_SIZE - 1) + 1;
            block.setValue(block.getValue().iremove(from, to));
            if (block.getValue().isEmpty()) {
                covered.remove();
            }
        }
        return settled.add(first, last);
    }

    long sizeBytes() {
        long bytes = (long) ENTRY_BYTES * (settled.size() + blocks.size());
        for (Container block : blocks.values()) {
            bytes += block.getSizeInBytes();
        }
        return bytes;
    }

    /** The layout follows from the numbers alone, whichever container holds them. */
    void writeTo(ByteWriter out) {
        settled.writeTo(out);
        out.varint(blocks.size());
        blocks.forEach((key, block) -> {
            out.varint(key).varint(block.getCardinality());
            if (block.getCardinality() <= MOST_LISTED) {
                writeList(block, out);
            } else {
                writeBitmap(block, out);
            }
        });
    }

    void readFrom(ByteReader in) {
        settled.readFrom(in);
        for (long count = in.varint(); count > 0; count--) {
            long key = in.varint();
            int size = in.count("the size of a block of numbers", BLOCK_SIZE);
            Container block = size <= MOST_LISTED ? readList(in, size) : readBitmap(in, size);
            blocks.put(key, block);
            highestAdded = Math.max(highestAdded, key << BLOCK_BITS | block.last());
        }
    }

    private @Nullable Container block(long key) {
        if (latestBlock == null || key != latestKey) {
            latestKey = key;
            latestBlock = blocks.get(key);
        }
        return latestBlock;
    }

    private static void writeList(Container block, ByteWriter out) {
        int previous = 0;
        for (CharIterator numbers = block.getCharIterator(); numbers.hasNext(); ) {
            int number = numbers.next();
            out.varint(number - previous);
            previous = number;
        }
    }

    private static Container readList(ByteReader in, int size) {
        char[] numbers = new char[size];
        long number = 0;
        for (int i = 0; i < size; i++) {
            number += in.varint();
            numbers[i] = (char) number;
        }
        return new ArrayContainer(size, numbers);
    }

    private static void writeBitmap(Container block, ByteWriter out) {
        long[] words = new long[WORDS];
        block.copyBitmapTo(words, 0);
        for (long word : words) {
            out.i64(word);
        }
    }

    private static Container readBitmap(ByteReader in, int size) {
        long[] words = new long[WORDS];
        for (int i = 0; i < WORDS; i++) {
            words[i] = in.i64();
        }
        return new BitmapContainer(words, size);
    }
}
