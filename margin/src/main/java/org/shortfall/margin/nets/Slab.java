package org.shortfall.margin.nets;

import java.util.Arrays;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;

/**
 * Many growing blocks of longs in one array, which the collector neither scans nor copies. A block holds entries of one width, in no
 * order, and an entry's first word is never zero. A block that outgrows its room moves to the end. When the array is full, the blocks
 * are packed, into a new one if they need more room.
 */
final class Slab {
    private static final int START = 0;
    private static final int LENGTH = 1;
    private static final int ROOM = 2;
    private static final int NOTE = 3;
    private static final int FIELDS = 4;

    /** So many words at the end are never used, so that reading ahead needs no check. */
    private static final int MARGIN = 32;

    /** So many holes are closed together, so that their waits for memory overlap. */
    private static final int HOLES_TOGETHER = 64;

    /** Gives the key of the net whose entry starts with this word. */
    @FunctionalInterface
    interface Keys {
        long of(int block, long firstWord);
    }

    private final NetIndex index;
    private final Keys keys;
    private final Fetches fetches = new Fetches(2 * HOLES_TOGETHER);
    /** Each vacated entry's place, and then its width. */
    private final LongArrayList holes = new LongArrayList();

    private long[] words = new long[MARGIN];
    private int[] blocks = {};
    private int top;
    private long wordsInUse;
    private long wordsInHoles;

    Slab(NetIndex index, Keys keys) {
        this.index = index;
        this.keys = keys;
    }

    /** It holds until the next {@link #append}, as does each block's start. */
    long[] words() {
        return words;
    }

    int start(int block) {
        return blocks[FIELDS * block + START];
    }

    /** In words. It is zero for a block that was never used. */
    int length(int block) {
        return FIELDS * block < blocks.length ? blocks[FIELDS * block + LENGTH] : 0;
    }

    /** A number that the owner keeps with the block. */
    int note(int block) {
        return blocks[FIELDS * block + NOTE];
    }

    void setNote(int block, int note) {
        blocks[FIELDS * block + NOTE] = note;
    }

    int indexOf(long place) {
        return start(Place.block(place)) + Place.offset(place);
    }

    /** Where the block's next entry will most likely go. */
    int end(int block) {
        return FIELDS * block < blocks.length ? start(block) + length(block) : 0;
    }

    void expectBlock(int block, Fetches fetches) {
        if (FIELDS * block < blocks.length) {
            fetches.add(FIELDS * block);
        }
    }

    void fetchBlocks(Fetches fetches) {
        fetches.readFrom(blocks);
    }

    /** Adds an entry for a net, and enters it in the index. Returns where in {@link #words} the caller must write all of it. */
    int append(long key, int form, int block, int width) {
        if (FIELDS * block >= blocks.length) {
            blocks = Arrays.copyOf(blocks, FIELDS * (block + block / 2 + 4));
        }
        int length = length(block);
        if (length + width > blocks[FIELDS * block + ROOM]) {
            move(block, length + length / 2 + 4 * width);
        }
        blocks[FIELDS * block + LENGTH] = length + width;
        wordsInUse += width;
        index.put(key, Place.of(form, block, length));
        return start(block) + length;
    }

    /** Visits the key of each of the block's entries. */
    void forEachKey(int block, int width, LongConsumer visitor) {
        for (int offset = 0; offset < length(block); offset += width) {
            if (words[start(block) + offset] != 0) {
                visitor.accept(keys.of(block, words[start(block) + offset]));
            }
        }
    }

    /** Leaves a hole, which {@link #closeHoles} must close before the block is next read as a whole. */
    void vacate(long place, int width) {
        words[indexOf(place)] = 0;
        holes.addLong(place);
        holes.addLong(width);
        wordsInHoles += width;
    }

    long wordsInHoles() {
        return wordsInHoles;
    }

    /** Moves its block's last entry into each hole. */
    void closeHoles() {
        for (int from = 0; from < holes.size(); from += 2 * HOLES_TOGETHER) {
            closeHoles(from, Math.min(holes.size(), from + 2 * HOLES_TOGETHER));
        }
        holes.clear();
        wordsInHoles = 0;
    }

    private void closeHoles(int from, int to) {
        for (int i = from; i < to; i += 2) {
            fetches.add(lastEntry(i));
        }
        fetches.readFrom(words);
        for (int i = from; i < to; i += 2) {
            int block = Place.block(holes.getLong(i));
            if (length(block) > 0 && words[lastEntry(i)] != 0) {
                index.expect(keys.of(block, words[lastEntry(i)]), fetches);
            }
        }
        index.fetch(fetches);
        for (int i = from; i < to; i += 2) {
            closeHole(holes.getLong(i), (int) holes.getLong(i + 1));
        }
    }

    private int lastEntry(int hole) {
        return Math.max(0, end(Place.block(holes.getLong(hole))) - (int) holes.getLong(hole + 1));
    }

    private void closeHole(long place, int width) {
        int block = Place.block(place);
        int start = start(block);
        int length = length(block);
        while (length > 0 && words[start + length - width] == 0) {
            length -= width;
        }
        if (Place.offset(place) < length) {
            length -= width;
            System.arraycopy(words, start + length, words, start + Place.offset(place), width);
            index.put(keys.of(block, words[start + length]), place);
        }
        wordsInUse -= length(block) - length;
        blocks[FIELDS * block + LENGTH] = length;
    }

    /** Gives memory back, as after an expiry. Like {@link #append}, it may move every block. Packing visits each block, so those count as used. */
    void shrinkIfMostlyEmpty() {
        if (words.length > 8 * (wordsInUse + blocks.length + MARGIN)) {
            pack(0);
        }
    }

    private void move(int block, int room) {
        if (room > words.length - MARGIN - top) {
            pack(room);
        }
        copyToTop(block, words, room);
    }

    private void pack(int wanted) {
        long needed = wanted;
        for (int block = 0; block < blocks.length / FIELDS; block++) {
            needed += roomWhenPacked(block);
        }
        if (needed + needed / 4 + MARGIN <= words.length && words.length <= 3 * needed) {
            packInPlace();
            return;
        }
        long[] old = words;
        words = new long[Math.toIntExact(needed + needed / 2 + MARGIN)];
        top = 0;
        for (int block = 0; block < blocks.length / FIELDS; block++) {
            copyToTop(block, old, roomWhenPacked(block));
        }
    }

    /** No block gains room, so taken in order each moves only down, over words that are no longer needed. */
    private void packInPlace() {
        long[] byStart = new long[blocks.length / FIELDS];
        Arrays.setAll(byStart, block -> (long) start(block) << Integer.SIZE | block);
        Arrays.sort(byStart);
        top = 0;
        for (long each : byStart) {
            int block = (int) each;
            copyToTop(block, words, Math.min(blocks[FIELDS * block + ROOM], roomWhenPacked(block)));
        }
    }

    private int roomWhenPacked(int block) {
        int length = length(block);
        return length == 0 ? 0 : length + length / 8 + 2;
    }

    private void copyToTop(int block, long[] from, int room) {
        System.arraycopy(from, start(block), words, top, length(block));
        blocks[FIELDS * block + START] = top;
        blocks[FIELDS * block + ROOM] = room;
        top += room;
    }
}
