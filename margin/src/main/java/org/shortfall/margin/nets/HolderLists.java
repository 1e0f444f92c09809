package org.shortfall.margin.nets;

import static org.shortfall.margin.accounts.ReadAhead.keep;

import java.math.BigDecimal;
import java.util.function.LongConsumer;
import org.shortfall.margin.accounts.ReadAhead;
import org.shortfall.margin.rules.Mixed;
import org.shortfall.margin.sheet.Catalogue;
import org.shortfall.margin.sheet.Rows;
import org.shortfall.margin.sheet.Sheet;
import org.shortfall.margin.simd.Simd;

/**
 * The positions in stocks, bonds and other outright instruments that are charged alone, in a list for each instrument. Their figures
 * are linear in their units, so a round adds each change in a row to the totals of that row's holders, and visits nobody else.
 *
 * <p>A holder is one word: its units without their sign, above its sleeve, above its column. The column says which figures apply.
 * A holder with a fraction of a unit is in a second list, where another word has the fraction.
 */
final class HolderLists {
    static final int COLUMN_BITS = 4;
    static final int COLUMN_MASK = (1 << COLUMN_BITS) - 1;

    /** For each column, which is even, the cell of a rules row with its value, and then the cell with its charge. */
    private static final int[] CELLS = {
        Rows.LONG, Rows.LONG + 1,
        Rows.SHORT, Rows.SHORT + 1,
        Rows.LONG, Rows.STRESSED_LONG,
        Rows.SHORT, Rows.STRESSED_SHORT,
        Rows.LONG, Rows.LONG + 1,
        Rows.SHORT, Rows.SHORT + 1,
        Rows.LONG, Rows.CONCENTRATION
    };

    /** Its value does not count. */
    private static final int CONCENTRATION_COLUMN = column(NetKey.CONCENTRATION, 1);

    /** So many lists are read ahead together. */
    private static final int BATCH = 128;

    /** Holders are read ahead until they have this many words. */
    private static final int READ_AHEAD = 2048;

    private final Sheet sheet;
    private final Catalogue catalogue;
    private final Totals totals;
    private final Slab whole;
    private final Slab fractional;
    private final Fetches fetches = new Fetches(2 * READ_AHEAD / ReadAhead.LONGS_PER_LINE + 2 * BATCH);
    private final int[] lists = new int[BATCH];
    private final long[] changes = new long[1 << COLUMN_BITS];

    HolderLists(Sheet sheet, Totals totals, NetIndex index) {
        this.sheet = sheet;
        this.totals = totals;
        catalogue = sheet.catalogue();
        whole = new Slab(index, this::keyOf);
        fractional = new Slab(index, this::keyOf);
    }

    private static int column(int sort, long signedUnits) {
        return 4 * (sort - 1) + 2 * (int) (signedUnits >>> 63);
    }

    private static long holder(long key, long size, long side) {
        return size << 32 | (long) NetKey.sleeve(key) << COLUMN_BITS | column(NetKey.sort(key), side);
    }

    static int sleeveOf(long holder) {
        return (int) holder >>> COLUMN_BITS;
    }

    private static int sideOf(long holder) {
        return 1 - ((int) holder & 2);
    }

    private long keyOf(int list, long holder) {
        int sort = ((int) holder & COLUMN_MASK) / 4 + 1;
        int instrument = catalogue.instrumentOfOutright(list);
        return NetKey.of(sleeveOf(holder), sort, sort == NetKey.CLASS ? catalogue.riskClass(instrument) : instrument);
    }

    Slab slab() {
        return whole;
    }

    void add(long key, int instrument, long units) {
        sheet.useRulesRow(instrument);
        int list = catalogue.outright(instrument);
        write(whole.append(key, Place.HOLDER, list, 1), key, instrument, units);
    }

    long units(long place) {
        long holder = whole.words()[whole.indexOf(place)];
        return sideOf(holder) * (holder >> 32);
    }

    /** Gives the holder of this instrument other units, which are not zero. */
    void resize(long key, long place, int instrument, long units) {
        int at = whole.indexOf(place);
        post(whole.words()[at], instrument, -1);
        write(at, key, instrument, units);
    }

    private void write(int at, long key, int instrument, long units) {
        long holder = holder(key, Math.abs(units), units);
        int list = catalogue.outright(instrument);
        whole.words()[at] = holder;
        // The note is never less than any holder's units, and so bounds what a round adds to a total.
        whole.setNote(list, whole.note(list) | (int) Math.abs(units));
        post(holder, instrument, 1);
    }

    void remove(long place, int instrument) {
        post(whole.words()[whole.indexOf(place)], instrument, -1);
        whole.vacate(place, 1);
    }

    private void post(long holder, int instrument, int sign) {
        post(holder, sheet.rows(), catalogue.rulesRow(instrument), sign);
    }

    private void post(long holder, long[] rows, int row, int sign) {
        totals.addProducts(
                sleeveOf(holder), sign * (holder >> 32), valueOf(holder, rows, row), chargeOf(holder, rows, row));
    }

    private static long valueOf(long holder, long[] rows, int row) {
        int column = (int) holder & (COLUMN_MASK - 1);
        return column == CONCENTRATION_COLUMN ? 0 : rows[row + CELLS[column]];
    }

    private static long chargeOf(long holder, long[] rows, int row) {
        return rows[row + CELLS[((int) holder & COLUMN_MASK) | 1]];
    }

    /** The whole part of the units must {@linkplain Legs#fits fit}. */
    void addFractional(long key, int instrument, BigDecimal units) {
        sheet.useRulesRow(instrument);
        long size = units.abs().longValue();
        int at = fractional.append(key, Place.FRACTIONAL_HOLDER, catalogue.outright(instrument), 2);
        // The odd column keeps the word from being zero.
        fractional.words()[at] = holder(key, size, units.signum()) | 1;
        fractional.words()[at + 1] = units.abs()
                .subtract(BigDecimal.valueOf(size))
                .movePointRight(Mixed.PLACES)
                .longValueExact();
        postFractional(at, sheet.rows(), catalogue.rulesRow(instrument), 1);
    }

    BigDecimal fractionalUnits(long place) {
        int at = fractional.indexOf(place);
        long holder = fractional.words()[at];
        BigDecimal size = BigDecimal.valueOf(holder >> 32)
                .add(BigDecimal.valueOf(fractional.words()[at + 1], Mixed.PLACES));
        return sideOf(holder) < 0 ? size.negate() : size;
    }

    void removeFractional(long place, int instrument) {
        postFractional(fractional.indexOf(place), sheet.rows(), catalogue.rulesRow(instrument), -1);
        fractional.vacate(place, 2);
    }

    private void postFractional(int at, long[] rows, int row, int sign) {
        long holder = fractional.words()[at];
        long parts = sign * fractional.words()[at + 1];
        post(holder, rows, row, sign);
        totals.addParts(Totals.equityCell(sleeveOf(holder)), parts, valueOf(holder, rows, row));
        totals.addParts(Totals.requirementCell(sleeveOf(holder)), parts, chargeOf(holder, rows, row));
    }

    void forEachKey(int instrument, LongConsumer visitor) {
        whole.forEachKey(catalogue.outright(instrument), 1, visitor);
        fractional.forEachKey(catalogue.outright(instrument), 2, visitor);
    }

    void closeHoles() {
        whole.closeHoles();
        fractional.closeHoles();
    }

    /** Adds the last round's changes to the holders' totals. */
    void push() {
        int[] moved = sheet.moved();
        for (int from = 0; from < sheet.movedCount(); from += BATCH) {
            int count = Math.min(BATCH, sheet.movedCount() - from);
            for (int i = 0; i < count; i++) {
                lists[i] = catalogue.outright(moved[from + i]);
                whole.expectBlock(lists[i], fetches);
            }
            whole.fetchBlocks(fetches);
            keep(ReadAhead.prefetch(sheet.changes(), Rows.RULES_ROW * from, Rows.RULES_ROW * (from + count)));
            for (int i = 0, fetched = 0; i < count; i++) {
                fetched = i < fetched ? fetched : prefetch(i, count);
                push(lists[i], sheet.changes(), Rows.RULES_ROW * (from + i));
            }
        }
    }

    /** Reads one or more of the batch's lists ahead, and returns the index of the first that it left. */
    private int prefetch(int first, int count) {
        int next = first;
        for (int words = 0; next < count && words < READ_AHEAD; next++) {
            int length = Math.min(whole.length(lists[next]), READ_AHEAD);
            if (length > 0) {
                fetches.addRange(whole.start(lists[next]), length);
                words += length;
            }
        }
        fetches.readFrom(whole.words());
        return next;
    }

    private void push(int list, long[] rows, int row) {
        if (whole.length(list) > 0) {
            pushWhole(list, rows, row);
        }
        for (int offset = 0; offset < fractional.length(list); offset += 2) {
            postFractional(fractional.start(list) + offset, rows, row, 1);
        }
    }

    private void pushWhole(int list, long[] rows, int row) {
        long largest = 0;
        for (int column = 0; column < CELLS.length; column++) {
            changes[column] = rows[row + CELLS[column]];
            largest |= Math.abs(changes[column]);
        }
        changes[CONCENTRATION_COLUMN] = 0;
        long[] words = whole.words();
        int from = whole.start(list);
        int to = from + whole.length(list);
        // A sleeve is in a list at most twice: for its position, and for the concentration add-on.
        if (!totals.reserve(2.0 * largest * whole.note(list))) {
            for (int at = from; at < to; at++) {
                post(words[at], rows, row, 1);
            }
        } else if (Simd.ENABLED) {
            Kernels.simdPush(words, from, to, changes, totals.cells());
        } else {
            push(words, from, to, changes, totals.cells());
        }
    }

    private static void push(long[] holders, int from, int to, long[] changes, long[] cells) {
        for (int at = from; at < to; at++) {
            long holder = holders[at];
            int column = (int) holder & COLUMN_MASK;
            cells[2 * sleeveOf(holder)] += (holder >> 32) * changes[column];
            cells[2 * sleeveOf(holder) + 1] += (holder >> 32) * changes[column + 1];
        }
    }
}
