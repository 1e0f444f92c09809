package org.shortfall.margin.nets;

import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.shortfall.margin.rules.HouseTerms;
import org.shortfall.margin.rules.VectorPricer;
import org.shortfall.margin.sheet.Rows;
import org.shortfall.margin.sheet.Sheet;

/**
 * The surcharges that fit longs, in streams of their own. A record is its net's key, the amount that is in the totals, and words that
 * depend on its form. None of those depends on a regulatory rate. A round values all the records again, a tile at a time.
 */
final class SurchargeRecords {
    // The forms.
    static final int LONE_RATE = 1;
    static final int LONE_MOVE = 2;
    static final int CONCENTRATION = 3;
    static final int PAIRED = 4;

    /** The number of legs, each leg's units and class row, and each leg's units and widened row. */
    private static final int CLASS = 5;

    /** Stands for an amount that a record can't give. */
    static final long NEEDS_REFERENCE = -1;

    private static final int POSTED = 1;
    private static final int BODY = 2;

    final PairedSurcharges paired;

    private final Sheet sheet;
    private final Totals totals;
    private final NetIndex index = new NetIndex();
    private final Streams streams;
    private final VectorPricer pricer = new VectorPricer();
    private final Int2ObjectHashMap<WidenedRows> widenedByTile = new Int2ObjectHashMap<>();
    private final long[] sums = new long[ClassSums.LENGTH];

    SurchargeRecords(Sheet sheet, Totals totals) {
        this.sheet = sheet;
        this.totals = totals;
        streams = new Streams(totals, index);
        paired = new PairedSurcharges(sheet);
    }

    /** Returns false, having changed nothing, if a record can't give the amount. */
    boolean add(long key, int form, int tile, long[] body) {
        int width = BODY + Streams.padded(body.length);
        int at = streams.add(key, form, tile, width, 0);
        System.arraycopy(body, 0, streams.words(), at + BODY, body.length);
        boolean fits = revalue(form, streams.words(), at, width, widened(tile).cells());
        if (!fits) {
            remove(key);
        }
        return fits;
    }

    boolean addClass(long key, int[] instruments, long[] units, HouseTerms[] terms) {
        int count = instruments.length;
        int tile = sheet.catalogue().tile(instruments[0]);
        long[] body = new long[1 + 2 * count];
        body[0] = count;
        for (int leg = 0; leg < count; leg++) {
            body[1 + leg] = Legs.word(units[leg], sheet.catalogue().stressRow(instruments[leg]));
            body[1 + count + leg] = Legs.word(units[leg], widened(tile).acquire(instruments[leg], terms[leg]));
        }
        return add(key, CLASS, tile, body);
    }

    /** The net need not have a record. */
    void remove(long key) {
        long place = index.get(key);
        if (place == Place.NONE) {
            return;
        }
        long[] words = streams.words();
        int at = streams.slab().indexOf(place);
        totals.add(Totals.requirementCell(NetKey.sleeve(key)), -words[at + POSTED]);
        if (Place.form(place) == CLASS) {
            WidenedRows rows = widened(streams.tile(Place.block(place)));
            int count = (int) words[at + BODY];
            for (int leg = 0; leg < count; leg++) {
                rows.release((int) words[at + BODY + 1 + count + leg]);
            }
        }
        streams.remove(place);
        index.remove(key);
    }

    void closeHoles() {
        streams.slab().closeHoles();
    }

    private WidenedRows widened(int tile) {
        WidenedRows rows = widenedByTile.get(tile);
        if (rows == null) {
            rows = new WidenedRows(sheet, pricer);
            widenedByTile.put(tile, rows);
        }
        return rows;
    }

    /** Brings the totals up to the present rows, and lists the keys of the records that can no longer give their amounts. */
    void afterRound(IntPredicate hasNewTerms, LongArrayList failed) {
        for (int tile = 0; tile <= streams.lastTile(); tile++) {
            IntArrayList ofTile = streams.ofTile(tile);
            if (!ofTile.isEmpty()) {
                WidenedRows widened = widened(tile);
                widened.afterRound(hasNewTerms);
                for (int i = 0; i < ofTile.size(); i++) {
                    revalueStream(ofTile.getInt(i), widened.cells(), failed);
                }
            }
        }
    }

    private void revalueStream(int stream, long[] widened, LongArrayList failed) {
        long[] words = streams.words();
        int form = streams.form(stream);
        int width = streams.width(stream);
        for (int at = streams.slab().start(stream), end = streams.slab().end(stream); at < end; at += width) {
            if (!revalue(form, words, at, width, widened)) {
                failed.addLong(words[at]);
            }
        }
    }

    private boolean revalue(int form, long[] words, int at, int width, long[] widened) {
        long amount;
        try {
            amount = switch (form) {
                case LONE_RATE, LONE_MOVE -> LoneSurcharges.amount(form == LONE_MOVE, words, at + BODY, sheet.rows());
                case CONCENTRATION -> LoneSurcharges.concentration(words, at + BODY, sheet);
                case PAIRED -> paired.amount(words, at + BODY, at + width);
                default -> ofClass(words, at + BODY + 1, (int) words[at + BODY], widened);
            };
        } catch (ArithmeticException _) {
            return false;
        }
        if (amount == NEEDS_REFERENCE || amount >= (long) Totals.SMALL) {
            return false;
        }
        totals.add(Totals.requirementCell(NetKey.sleeve(words[at])), amount - words[at + POSTED]);
        words[at + POSTED] = amount;
        return true;
    }

    private long ofClass(long[] words, int first, int count, long[] widened) {
        ClassSums.sum(words, first, first + count, sheet.rows(), sums, 0);
        long regulatory = ClassSums.charge(sums, 0);
        ClassSums.sum(words, first + count, first + 2 * count, widened, sums, 0);
        // A widened row's magnitude is at least that of its class row.
        return sums[ClassSums.MAGNITUDE] < Rows.TOO_LARGE
                ? Branchless.atLeastZero(ClassSums.charge(sums, 0) - regulatory)
                : NEEDS_REFERENCE;
    }
}
