package org.shortfall.margin.nets;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.shortfall.margin.sheet.Catalogue;
import org.shortfall.margin.sheet.TileSweeper;

/**
 * The records of the nets that are valued from nothing in every round. A record is its {@link NetKey}, then words that depend on its
 * form, then zeros up to its stream's width. A stream has records of one shape, so its loop has no branch to guess, and their rows are in
 * one tile of the sheet.
 */
final class Streams {
    /** Stands for the tile of a record that only its owner may sweep, once every tile has been written. */
    static final int AFTER_TILES = TileSweeper.AFTER_TILES;

    private static final int EXACT_LENGTHS = 8;
    private static final IntArrayList NO_STREAMS = new IntArrayList();

    private final Totals totals;
    private final Slab slab;
    private final Long2LongHashMap byShape = new Long2LongHashMap(-1);
    private final LongArrayList shapes = new LongArrayList();
    /** The streams of each tile, after those of {@link #AFTER_TILES}. */
    private final List<IntArrayList> byTile = new ArrayList<>();

    Streams(Totals totals, NetIndex index) {
        this.totals = totals;
        slab = new Slab(index, (_, key) -> key);
    }

    /** Rounds a large number of words up by at most a quarter, so that large records need few streams. */
    static int padded(int length) {
        int step = length <= EXACT_LENGTHS ? 1 : Integer.highestOneBit(length) / 4;
        return (length + step - 1) & -step;
    }

    /** The tile that has the rows of all these legs, or else {@link #AFTER_TILES}. */
    static int tileOf(Legs legs, Catalogue catalogue) {
        int tile = catalogue.tile(legs.instruments[0]);
        for (int leg = 1; leg < legs.count; leg++) {
            if (catalogue.tile(legs.instruments[leg]) != tile) {
                return AFTER_TILES;
            }
        }
        return tile;
    }

    Slab slab() {
        return slab;
    }

    int count() {
        return shapes.size();
    }

    long[] words() {
        return slab.words();
    }

    /** No later tile has a stream. */
    int lastTile() {
        return byTile.size() - 2;
    }

    IntArrayList ofTile(int tile) {
        return tile + 1 < byTile.size() ? byTile.get(tile + 1) : NO_STREAMS;
    }

    int width(int stream) {
        return slab.note(stream);
    }

    int form(int stream) {
        return (int) shapes.getLong(stream) & 15;
    }

    /** Whether its records' owners have a house multiplier, and so need to know what is exempt from it. */
    boolean countsExempt(int stream) {
        return (shapes.getLong(stream) & 16) != 0;
    }

    int tile(int stream) {
        return (int) (shapes.getLong(stream) >> 40);
    }

    /**
     * Adds a record of a key and zeros, and returns its index in {@link #words}.
     *
     * @param variant under 256. It keeps apart records of one form and width
     */
    int add(long key, int form, int tile, int width, int variant) {
        boolean countsExempt = form != Place.FUTURES && totals.hasExempt(NetKey.sleeve(key));
        long shape = (long) tile << 40 | (long) width << 13 | variant << 5 | (countsExempt ? 16 : 0) | form;
        int stream = (int) byShape.get(shape);
        if (stream < 0) {
            stream = open(shape, tile);
        }
        int at = slab.append(key, form, stream, width);
        slab.setNote(stream, width);
        Arrays.fill(slab.words(), at + 1, at + width, 0);
        slab.words()[at] = key;
        return at;
    }

    void remove(long place) {
        slab.vacate(place, width(Place.block(place)));
    }

    private int open(long shape, int tile) {
        int stream = shapes.size();
        shapes.addLong(shape);
        byShape.put(shape, stream);
        while (byTile.size() <= tile + 1) {
            byTile.add(new IntArrayList());
        }
        byTile.get(tile + 1).addInt(stream);
        return stream;
    }
}
