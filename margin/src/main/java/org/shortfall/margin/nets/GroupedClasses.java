package org.shortfall.margin.nets;

import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.margin.accounts.ReadAhead;
import org.shortfall.margin.sheet.Rows;
import org.shortfall.margin.sheet.Sheet;

/**
 * Sweeps the records of classes that are in groups, on their book's own thread. Other threads wrote their rows, and their groups' slots
 * come in no order, so it reads both ahead.
 */
final class GroupedClasses {
    /** About so many words of records are read ahead together. */
    private static final int WORDS = 256;

    private final Sheet sheet;
    private final Streams streams;
    private final Groups groups;
    private final LongArrayList tooLarge;
    private final Fetches ofRows = new Fetches(4 * WORDS);
    private final Fetches ofSlots = new Fetches(WORDS + 3);

    private final long[] scratch = new long[ClassSums.LENGTH];

    /** How many tiles the present round has swept. */
    private int sweptTiles;

    /** @param tooLarge receives the keys of the classes that are too large for longs */
    GroupedClasses(Sheet sheet, Streams streams, Groups groups, LongArrayList tooLarge) {
        this.sheet = sheet;
        this.streams = streams;
        this.groups = groups;
        this.tooLarge = tooLarge;
    }

    /** Adds the classes of the round's next tile to their groups. The caller has just read its rows. */
    void sweepCachedTile(int tile) {
        Invariants.check(tile == sweptTiles, "grouped classes are swept in the order of their tiles");
        clearGroupsIfFirst();
        sweepTile(sweptTiles++, true);
    }

    /** Ends the round, in which every class has then been added to its group once. */
    void sweepRemainingTiles() {
        clearGroupsIfFirst();
        for (int tile = sweptTiles; tile <= streams.lastTile(); tile++) {
            sweepTile(tile, sheet.prefetchIfDense(tile, wordsIn(tile)));
        }
        sweepTile(Streams.AFTER_TILES, false);
        sweptTiles = 0;
    }

    private void clearGroupsIfFirst() {
        if (sweptTiles == 0) {
            groups.beginRound();
        }
    }

    private long wordsIn(int tile) {
        IntArrayList ofTile = streams.ofTile(tile);
        long words = 0;
        for (int i = 0; i < ofTile.size(); i++) {
            int stream = ofTile.getInt(i);
            words +=
                    streams.form(stream) == Place.GROUPED_CLASS ? streams.slab().length(stream) : 0;
        }
        return words;
    }

    private void sweepTile(int tile, boolean hasRows) {
        IntArrayList ofTile = streams.ofTile(tile);
        Slab slab = streams.slab();
        for (int i = 0; i < ofTile.size(); i++) {
            int stream = ofTile.getInt(i);
            if (streams.form(stream) == Place.GROUPED_CLASS) {
                sweep(slab.words(), slab.start(stream), slab.end(stream), streams.width(stream), hasRows);
            }
        }
    }

    private void sweep(long[] words, int from, int to, int width, boolean hasRows) {
        int step = Math.ceilDiv(WORDS, width) * width;
        for (int start = from; start < to; start += step) {
            int end = Math.min(to, start + step);
            for (int at = start; at < end; at += width) {
                Groups.expectResults((int) words[at + 1], ofSlots);
            }
            groups.fetchResults(ofSlots);
            if (!hasRows) {
                prefetchRows(words, start, end, width);
            }
            add(words, start, end, width);
        }
    }

    private void prefetchRows(long[] words, int from, int to, int width) {
        int firstLeg = ClassRecords.firstLeg(Place.GROUPED_CLASS, width);
        for (int at = from; at < to; at += width) {
            for (int leg = at + firstLeg; leg < at + Math.min(width, WORDS); leg++) {
                ofRows.add((int) words[leg]);
                ofRows.add((int) words[leg] + ReadAhead.LONGS_PER_LINE);
            }
        }
        ofRows.readFrom(sheet.rows());
    }

    private void add(long[] words, int from, int to, int width) {
        boolean keepsSums = ClassRecords.keepsSums(width);
        int firstLeg = ClassRecords.firstLeg(Place.GROUPED_CLASS, width);
        long[] sums = keepsSums ? words : scratch;
        for (int at = from; at < to; at += width) {
            int first = keepsSums ? at + ClassRecords.headerLength(Place.GROUPED_CLASS) : 0;
            ClassSums.sum(words, at + firstLeg, at + width, sheet.rows(), sums, first);
            if (sums[first + ClassSums.MAGNITUDE] < Rows.TOO_LARGE) {
                groups.addClass(words[at + 1], sums, first, 1);
            } else {
                tooLarge.addLong(words[at]);
            }
        }
    }
}
