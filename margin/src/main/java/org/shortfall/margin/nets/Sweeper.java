package org.shortfall.margin.nets;

import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.shortfall.margin.accounts.ReadAhead;
import org.shortfall.margin.sheet.Rows;
import org.shortfall.margin.sheet.Sheet;
import org.shortfall.margin.simd.Simd;

/** Values one book's records, a tile at a time, on one thread. It changes nothing of the book's but the sums that large classes keep. */
final class Sweeper {
    /** So many words at the start of each stream are read ahead. The processor's own prefetcher follows from there. */
    private static final int READ_AHEAD = 64;

    /** The keys of the records that it has left out, because they are too large for longs. */
    final LongArrayList tooLarge = new LongArrayList();

    private final Sheet sheet;
    private final Streams streams;
    private final Totals totals;
    private final RecordValuer valuer;
    private final long[] classSums = new long[ClassSums.LENGTH];

    /** For the tile in hand: see {@link Sheet#mostUnits}. */
    private long mostUnits;

    Sweeper(Sheet sheet, Streams streams, Totals totals) {
        this.sheet = sheet;
        this.streams = streams;
        this.totals = totals;

        valuer = new RecordValuer(sheet);
    }

    /** Adds the tile's records to the sums, except classes in groups. Returns how many words all its records have. */
    long sweep(int tile, Sums sums) {
        IntArrayList ofTile = streams.ofTile(tile);
        Slab slab = streams.slab();
        long[] words = slab.words();
        mostUnits = tile == Streams.AFTER_TILES ? 0 : sheet.mostUnits(tile);
        long length = 0;
        for (int i = 0; i < ofTile.size(); i++) {
            ReadAhead.keep(slab.start(ofTile.getInt(i)));
            ReadAhead.keep(streams.tile(ofTile.getInt(i)));
        }
        for (int i = 0; i < ofTile.size(); i++) {
            int from = slab.start(ofTile.getInt(i));
            ReadAhead.keep(ReadAhead.prefetch(words, from, from + Math.min(READ_AHEAD, slab.length(ofTile.getInt(i)))));
            length += slab.length(ofTile.getInt(i));
        }
        sums.prefetchFor(length);
        for (int i = 0; i < ofTile.size(); i++) {
            int stream = ofTile.getInt(i);
            if (slab.length(stream) > 0 && streams.form(stream) != Place.GROUPED_CLASS) {
                sweep(stream, words, slab.start(stream), slab.end(stream), sums);
            }
        }
        return length;
    }

    private void sweep(int stream, long[] words, int from, int to, Sums sums) {
        int form = streams.form(stream);
        int width = streams.width(stream);
        boolean countsExempt = streams.countsExempt(stream);
        for (int at = from; at < to; at += width) {
            at = countsExempt ? at : sweepUsualRecords(form, words, at, to, width, sums.cells());
            if (at == to) {
                return;
            } else if (form == Place.CLASS) {
                sweepClass(form, words, at, width, countsExempt, sums);
            } else {
                sweepOther(form, words, at, width, countsExempt, sums);
            }
        }
    }

    /** Returns where it stopped: see {@link StreamLoops}. */
    private int sweepUsualRecords(int form, long[] words, int from, int to, int width, long[] cells) {
        long[] rows = sheet.rows();
        return switch (form) {
            case Place.UNPAIRED ->
                width == 2
                        ? StreamLoops.loneLegs(words, from, to, rows, mostUnits, cells)
                        : StreamLoops.unpaired(words, from, to, width, rows, mostUnits, cells);
            case Place.PAIRED -> StreamLoops.paired(words, from, to, width, rows, mostUnits, cells);
            case Place.FUTURES -> StreamLoops.futures(words, from, to, width, rows, cells);
            case Place.CLASS ->
                !Simd.ENABLED || ClassRecords.keepsSums(width)
                        ? from
                        : width == 3
                                ? Kernels.simdClassesOfTwo(words, from, to, rows, cells)
                                : Kernels.simdClasses(words, from, to, width, rows, cells);
            default -> from;
        };
    }

    private void sweepClass(int form, long[] words, int at, int width, boolean countsExempt, Sums sums) {
        boolean keepsSums = ClassRecords.keepsSums(width);
        long[] ofClass = keepsSums ? words : classSums;
        int first = keepsSums ? at + ClassRecords.headerLength(form) : 0;
        ClassSums.sum(words, at + ClassRecords.firstLeg(form, width), at + width, sheet.rows(), ofClass, first);
        if (ofClass[first + ClassSums.MAGNITUDE] >= Rows.TOO_LARGE) {
            tooLarge.addLong(words[at]);
        } else {
            int sleeve = NetKey.sleeve(words[at]);
            long charge = ClassSums.charge(ofClass, first);
            sums.addToSleeve(sleeve, ofClass[first + ClassSums.VALUE], charge);
            if (countsExempt && ClassSums.isPaidFor(ofClass, first)) {
                sums.add(totals.exemptCell(sleeve), charge);
            }
        }
    }

    private void sweepOther(int form, long[] words, int at, int width, boolean countsExempt, Sums sums) {
        if (!valuer.value(form, words, at, width, countsExempt)) {
            tooLarge.addLong(words[at]);
            return;
        }
        sums.addToSleeve(NetKey.sleeve(words[at]), valuer.value, valuer.charge);
        if (countsExempt) {
            sums.add(totals.exemptCell(NetKey.sleeve(words[at])), valuer.exempt);
        }
    }
}
