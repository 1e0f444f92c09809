package org.shortfall.ledger.identity;

import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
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

    /** No number is higher. Most new ones are, and so need no search. */
    private long highest = -1;

    /** The latest numbers, as bits from {@link #wordStart} on. They go to their block together, before it is next used. */
    private long word;

    private long wordStart;

    boolean contains(long number) {
        if (number > highest) {
            return false;
        } else if ((number & -Long.SIZE) == wordStart && (word & (1L << number)) != 0) {
            return true;
        }
        Container block = block(number >>> BLOCK_BITS);
        return (block != null && block.contains((char) number)) || settled.contains(number);
    }

    /** Returns false if the set had it. */
    boolean add(long number) {
        if (contains(number)) {
            return false;
        }
        if ((number & -Long.SIZE) != wordStart) {
            flush();
            wordStart = number & -Long.SIZE;
        }
        word |= 1L << number;
        highest = Math.max(highest, number);
        return true;
    }

    @SuppressWarnings("ReferenceEquality") // A container that outgrows its kind returns its replacement.
    private void flush() {
        if (word == 0) {
            return;
        }
        long key = wordStart >>> BLOCK_BITS;
        int first = (char) wordStart;
        Container before = block(key);
        Container after = before == null ? new ArrayContainer() : before;
        if (word == -1) {
            after = after.iadd(first, first + Long.SIZE);
        } else {
            for (long rest = word; rest != 0; rest &= rest - 1) {
                after = after.add((char) (first + Long.numberOfTrailingZeros(rest)));
            }
        }
        word = 0;
        if (after != before) {
            blocks.put(key, after);
            latestBlock = after;
        }
        if (after.getCardinality() == BLOCK_SIZE) {
            settle(key << BLOCK_BITS, wordStart | (BLOCK_SIZE - 1));
        }
    }

    /** Adds a range, and says whether it reached beyond the earlier ones. */
    boolean settle(long first, long last) {
        flush();
        highest = Math.max(highest, last);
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

    /** The first and last numbers of the next runs from this number on, in order: no more than so many runs. */
    long[] runsFrom(long number, int most) {
        flush();
        LongArrayList bounds = new LongArrayList();
        PrimitiveIterator.OfLong singles = singlesFrom(number);
        Iterator<Map.Entry<Long, Long>> ranges = settled.from(number);
        long single = singles.hasNext() ? singles.nextLong() : Long.MAX_VALUE;
        Map.Entry<Long, Long> range = ranges.hasNext() ? ranges.next() : null;
        while (bounds.size() < 2 * most && (range != null || single != Long.MAX_VALUE)) {
            if (range != null && range.getKey() < single) {
                bounds.addLong(range.getKey());
                bounds.addLong(range.getValue());
                range = ranges.hasNext() ? ranges.next() : null;
            } else {
                bounds.addLong(single);
                bounds.addLong(single);
                single = singles.hasNext() ? singles.nextLong() : Long.MAX_VALUE;
            }
        }
        return bounds.toLongArray();
    }

    private PrimitiveIterator.OfLong singlesFrom(long number) {
        // A stream of the map's tail would first count it, and there may be millions of blocks.
        return Stream.iterate(
                        blocks.ceilingEntry(number >>> BLOCK_BITS),
                        Objects::nonNull,
                        block -> blocks.higherEntry(block.getKey()))
                .flatMapToLong(block -> {
                    LongStream.Builder numbers = LongStream.builder();
                    for (CharIterator lows = block.getValue().getCharIterator(); lows.hasNext(); ) {
                        numbers.add(block.getKey() << BLOCK_BITS | lows.next());
                    }
                    return numbers.build();
                })
                .filter(each -> each >= number)
                .iterator();
    }

    long sizeBytes() {
        flush();
        long bytes = (long) ENTRY_BYTES * (settled.size() + blocks.size());
        for (Container block : blocks.values()) {
            bytes += block.getSizeInBytes();
        }
        return bytes;
    }

    /** The layout follows from the numbers alone, whichever container holds them. */
    void writeTo(ByteWriter out) {
        flush();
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
        highest = settled.highest();
        for (long count = in.varint(); count > 0; count--) {
            long key = in.varint();
            int size = in.count("the size of a block of numbers", BLOCK_SIZE);
            Container block = size <= MOST_LISTED ? readList(in, size) : readBitmap(in, size);
            blocks.put(key, block);
            highest = Math.max(highest, key << BLOCK_BITS | block.last());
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
