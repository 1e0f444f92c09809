package org.shortfall.margin.nets;

import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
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
    private final Groups groups;
    private final Fetches ofRows = new Fetches(4 * WORDS);
    private final Fetches ofSlots = new Fetches(WORDS + 3);
    /** The streams of one variant, whose rows are usually in one tile. */
    private final IntArrayList ofTile = new IntArrayList();

    private final long[] scratch = new long[ClassSums.LENGTH];

    GroupedClasses(Sheet sheet, Groups groups) {
        this.sheet = sheet;
        this.groups = groups;
    }

    /** Adds every class to its group, and lists the keys of those that are too large. */
    void sweep(Streams streams, LongArrayList tooLarge) {
        IntArrayList all = streams.ofTile(Streams.AFTER_TILES);
        for (int i = 0; i < all.size(); i++) {
            int stream = all.getInt(i);
            if (streams.form(stream) == Place.GROUPED_CLASS && streams.slab().length(stream) > 0) {
                ofTile.addInt(stream);
            }
            if (!ofTile.isEmpty()
                    && (i + 1 == all.size() || streams.variant(all.getInt(i + 1)) != streams.variant(stream))) {
                sweepTile(streams, tooLarge);
                ofTile.clear();
            }
        }
    }

    private void sweepTile(Streams streams, LongArrayList tooLarge) {
        Slab slab = streams.slab();
        long length = 0;
        for (int i = 0; i < ofTile.size(); i++) {
            length += slab.length(ofTile.getInt(i));
        }
        int first = ofTile.getInt(0);
        long leg = slab.words()[slab.start(first) + ClassRecords.firstLeg(Place.GROUPED_CLASS, streams.width(first))];
        boolean hasRows = sheet.prefetchIfDense(sheet.catalogue().tile(sheet.instrumentAt((int) leg)), length);
        for (int i = 0; i < ofTile.size(); i++) {
            int stream = ofTile.getInt(i);
            sweep(slab.words(), slab.start(stream), slab.end(stream), streams.width(stream), hasRows, tooLarge);
        }
    }

    private void sweep(long[] words, int from, int to, int width, boolean hasRows, LongArrayList tooLarge) {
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
            add(words, start, end, width, tooLarge);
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

    private void add(long[] words, int from, int to, int width, LongArrayList tooLarge) {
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
