package org.shortfall.margin.nets;

import java.util.Arrays;
import org.agrona.collections.LongArrayList;
import org.shortfall.margin.accounts.ReadAhead;

/** What some records add to each cell of the {@link Totals}. It takes amounts of any size, and never wraps. */
final class Sums {
    /** A cell stays within plus or minus 2^58, so the sum of {@link #MOST_MERGED} more still leaves room to detect an overflow. */
    private static final int CELL_BITS = 58;

    private static final int MOST_MERGED = 15;

    /** Cells, each with an amount after it that was too large to stay in the cell. */
    private final LongArrayList spills = new LongArrayList();

    private long[] cells = {};
    private int count;
    private int merged;

    /** Starts again with so many cells of zero. */
    void reset(int newCount) {
        makeRoomFor(newCount);
        Arrays.fill(cells, 0, count, 0);
        spills.clear();
        merged = 0;
    }

    void makeRoomFor(int newCount) {
        if (newCount > cells.length) {
            cells = Arrays.copyOf(cells, newCount + newCount / 4);
        }
        count = Math.max(count, newCount);
    }

    void fetch(Fetches fetches) {
        fetches.readFrom(cells);
    }

    /** Reads every cell ahead, if records of so many words are likely to touch a good part of their cache lines. */
    void prefetchFor(long words) {
        if (words > count / 4) {
            ReadAhead.keep(ReadAhead.prefetch(cells, 0, count));
        }
    }

    /** Adds a net's figures to its owner's cells. Returns false, having changed nothing, if they would not fit there. */
    static boolean tryAdd(long[] cells, long key, long value, long charge) {
        int cell = 2 * NetKey.sleeve(key);
        long newValue = cells[cell] + value;
        long newCharge = cells[cell + 1] + charge;
        if (((newValue + (1L << CELL_BITS)) | (newCharge + (1L << CELL_BITS))) >>> (CELL_BITS + 1) != 0) {
            return false;
        }
        cells[cell] = newValue;
        cells[cell + 1] = newCharge;
        return true;
    }

    /** For {@link #tryAdd}. */
    long[] cells() {
        return cells;
    }

    void addToSleeve(int sleeve, long value, long charge) {
        if (!tryAdd(cells, NetKey.of(sleeve, 0, 0), value, charge)) {
            add(2 * sleeve, value);
            add(2 * sleeve + 1, charge);
        }
    }

    void add(int cell, long amount) {
        if (excess(cells[cell] + amount) == 0) {
            cells[cell] += amount;
        } else {
            spill(cell, cells[cell]);
            spill(cell, amount);
            cells[cell] = 0;
        }
    }

    /** Adds the amount if the sign is 1, or takes it out if it is -1. That goes in halves, since the least long has no negative. */
    void add(int cell, int sign, long amount) {
        add(cell, sign * (amount >> 1));
        add(cell, sign * (amount - (amount >> 1)));
    }

    /** Adds the later sums and takes out the earlier ones. Both have as many cells as these. */
    void addDifference(Sums later, Sums earlier) {
        for (int cell = 0; cell < count; cell++) {
            if (later.cells[cell] == earlier.cells[cell]) {
                continue;
            }
            if ((excess(later.cells[cell]) | excess(earlier.cells[cell])) == 0) {
                add(cell, later.cells[cell] - earlier.cells[cell]);
            } else {
                add(cell, 1, later.cells[cell]);
                add(cell, -1, earlier.cells[cell]);
            }
        }
        addSpills(later.spills, 1);
        addSpills(earlier.spills, -1);
    }

    private void addSpills(LongArrayList others, int sign) {
        for (int at = 0; at < others.size(); at += 2) {
            add((int) others.getLong(at), sign, others.getLong(at + 1));
        }
    }

    /** Adds sums that have as many cells, and into which no others were merged. */
    void merge(Sums other) {
        long[] all = cells;
        long[] more = other.cells;
        for (int cell = 0; cell < count; cell++) {
            all[cell] += more[cell];
        }
        for (int at = 0; at < other.spills.size(); at++) {
            spills.addLong(other.spills.getLong(at));
        }
        if (++merged % MOST_MERGED == 0) {
            for (int cell = 0; cell < count; cell++) {
                add(cell, 0);
            }
        }
    }

    /** Adds these sums to the totals, and takes out the earlier ones, which have as many cells. */
    void replace(Sums earlier, Totals totals) {
        long[] now = cells;
        long[] then = earlier.cells;
        long excess = 0;
        for (int cell = 0; cell < count; cell++) {
            excess |= excess(now[cell]) | excess(then[cell]);
        }
        if (excess == 0) {
            for (int cell = 0; cell < count; cell += 2) {
                totals.addToSleeve(cell >> 1, now[cell] - then[cell], now[cell + 1] - then[cell + 1]);
            }
        } else {
            for (int cell = 0; cell < count; cell++) {
                totals.add(cell, -1, then[cell]);
                totals.add(cell, 1, now[cell]);
            }
        }
        earlier.addSpillsTo(totals, -1);
        addSpillsTo(totals, 1);
    }

    private void addSpillsTo(Totals totals, int sign) {
        for (int at = 0; at < spills.size(); at += 2) {
            totals.add((int) spills.getLong(at), sign, spills.getLong(at + 1));
        }
    }

    private void spill(int cell, long amount) {
        spills.addLong(cell);
        spills.addLong(amount);
    }

    /** Zero only if the amount may stay in a cell. A sum that has wrapped is far outside that range. */
    static long excess(long amount) {
        return (amount + (1L << CELL_BITS)) >>> (CELL_BITS + 1);
    }
}
