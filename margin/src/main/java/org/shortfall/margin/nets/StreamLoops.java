package org.shortfall.margin.nets;

import static org.shortfall.margin.nets.PairedRecords.count;

import org.shortfall.margin.sheet.Rows;
import org.shortfall.margin.sheet.Sheet;

/**
 * Sweeps the commonest streams to the figures of {@link RecordValuer}, several times faster, because no loop here makes a call or keeps a
 * figure in memory. Each adds to the cells of some {@link Sums}. It stops before a record that is unusual or too large, and returns that
 * record's index, or else the stream's end.
 *
 * <p>The loops for nets under the rules check only that a record has no more units than {@link Sheet#mostUnits} allows. No sum can then
 * overflow, and each option's premium is its value.
 */
final class StreamLoops {
    /** The width of a record that has one cover and nothing else. */
    private static final int VERTICAL_WIDTH = 3 + PairedRecords.COVER_LENGTH;

    // The words of counts of records that have nothing else.
    private static final long ONE_SPREAD = 1L << 16;
    private static final long ONE_STRADDLE = 1L << 32;

    private StreamLoops() {}

    static int loneLegs(long[] words, int from, int to, long[] rows, long mostUnits, long[] cells) {
        int at = from;
        for (; at < to; at += 2) {
            long units = words[at + 1] >> 32;
            int cell = (int) words[at + 1];
            if (units > mostUnits || !Sums.tryAdd(cells, words[at], units * rows[cell], units * rows[cell + 1])) {
                break;
            }
        }
        return at;
    }

    static int unpaired(long[] words, int from, int to, int width, long[] rows, long mostUnits, long[] cells) {
        int start = from;
        for (int one = Loops.step; start < to; start += width) {
            long unitsLeft = mostUnits;
            long value = 0;
            long charge = 0;
            int at = start + 1;
            do {
                long leg = words[at];
                unitsLeft -= leg >> 32;
                value += (leg >> 32) * rows[(int) leg];
                charge += (leg >> 32) * rows[(int) leg + 1];
                at += one;
            } while (at < start + width);
            if (unitsLeft < 0 || !Sums.tryAdd(cells, words[start], value, charge)) {
                break;
            }
        }
        return start;
    }

    private static int verticals(long[] words, int from, int to, long[] rows, long mostUnits, long[] cells) {
        int at = from;
        for (; at < to && words[at + 1] == ONE_SPREAD; at += VERTICAL_WIDTH) {
            long units = words[at + 2] >> 32;
            int sold = (int) words[at + 2];
            int bought = (int) words[at + 3];
            long premium = rows[sold] + rows[bought];
            long maintenance = units * Branchless.min(words[at + 4], rows[sold + 1] + rows[bought + 1] - premium);
            long charge = units * premium + Branchless.min(maintenance, words[at + 5]);
            if (units > mostUnits || !Sums.tryAdd(cells, words[at], units * premium, charge)) {
                break;
            }
        }
        return at;
    }

    /** Chooses the loop by the first record's strategies. Nested loops cost more than the figures do, so the usual shapes have none. */
    static int paired(long[] words, int from, int to, int width, long[] rows, long mostUnits, long[] cells) {
        long counts = words[from + 1];
        int lone = (int) counts & 1;
        if (counts == ONE_SPREAD && width == VERTICAL_WIDTH) {
            return verticals(words, from, to, rows, mostUnits, cells);
        } else if (counts - lone == ONE_SPREAD && width - lone <= VERTICAL_WIDTH + PairedRecords.COVER_LENGTH) {
            return shortSpreads(words, from, to, width, rows, mostUnits, cells);
        } else if (counts - lone == ONE_STRADDLE) {
            return straddles(words, from, to, width, rows, mostUnits, cells);
        }
        return anyStrategies(words, from, to, width, rows, mostUnits, cells);
    }

    /** For records with a spread of one or two covers, and at most one lone leg. */
    private static int shortSpreads(
            long[] words, int from, int to, int width, long[] rows, long mostUnits, long[] cells) {
        long counts = words[from + 1];
        int start = from;
        for (; start < to && words[start + 1] == counts; start += width) {
            int at = start + width - 1 - PairedRecords.COVER_LENGTH;
            long units = words[at] >> 32;
            long premium = rows[(int) words[at]] + rows[(int) words[at + 1]];
            long apart = rows[(int) words[at] + 1] + rows[(int) words[at + 1] + 1] - premium;
            long value = units * premium;
            long maintenance = units * Branchless.min(words[at + 2], apart);
            if (width >= VERTICAL_WIDTH + PairedRecords.COVER_LENGTH) {
                long leg = words[at - 3];
                premium = rows[(int) leg] + rows[(int) words[at - 2]];
                apart = rows[(int) leg + 1] + rows[(int) words[at - 2] + 1] - premium;
                units += leg >> 32;
                value += (leg >> 32) * premium;
                maintenance += (leg >> 32) * Branchless.min(words[at - 1], apart);
            }
            long charge = value + Branchless.min(maintenance, words[at + 3]);
            if (counts != ONE_SPREAD) {
                long leg = words[start + 2];
                units += leg >> 32;
                value += (leg >> 32) * rows[(int) leg];
                charge += (leg >> 32) * rows[(int) leg + 1];
            }
            if (units > mostUnits || !Sums.tryAdd(cells, words[start], value, charge)) {
                break;
            }
        }
        return start;
    }

    /** For records with one straddle, and at most one lone leg. */
    private static int straddles(long[] words, int from, int to, int width, long[] rows, long mostUnits, long[] cells) {
        long counts = words[from + 1];
        int start = from;
        for (; start < to && words[start + 1] == counts; start += width) {
            int call = (int) words[start + width - 2];
            int put = (int) words[start + width - 1];
            long units = words[start + width - 2] >> 32;
            long value = units * (rows[call] + rows[put]);
            long charge = units * RecordValuer.straddleCharge(rows, call, put);
            if (counts != ONE_STRADDLE) {
                long leg = words[start + 2];
                units += leg >> 32;
                value += (leg >> 32) * rows[(int) leg];
                charge += (leg >> 32) * rows[(int) leg + 1];
            }
            if (units > mostUnits || !Sums.tryAdd(cells, words[start], value, charge)) {
                break;
            }
        }
        return start;
    }

    /** It leaves records that have a collar or a conversion. */
    private static int anyStrategies(
            long[] words, int from, int to, int width, long[] rows, long mostUnits, long[] cells) {
        int start = from;
        for (int one = Loops.step; start < to && count(words[start + 1], PairedRecords.COLLARS) == 0; start += width) {
            long counts = words[start + 1];
            long unitsLeft = mostUnits;
            long value = 0;
            long charge = 0;
            int at = start + 2;
            for (int end = at + count(counts, PairedRecords.LONE); at < end; at += one) {
                long leg = words[at];
                unitsLeft -= leg >> 32;
                value += (leg >> 32) * rows[(int) leg];
                charge += (leg >> 32) * rows[(int) leg + 1];
            }
            for (int n = count(counts, PairedRecords.SPREADS); n > 0; n -= one) {
                long maintenance = 0;
                long second;
                do {
                    long leg = words[at];
                    second = words[at + 1];
                    long premium = rows[(int) leg] + rows[(int) second];
                    long apart = rows[(int) leg + 1] + rows[(int) second + 1] - premium;
                    unitsLeft -= leg >> 32;
                    value += (leg >> 32) * premium;
                    charge += (leg >> 32) * premium;
                    maintenance += (leg >> 32) * Branchless.min(words[at + 2], apart);
                    at += PairedRecords.COVER_LENGTH;
                } while (second >> 32 != 0);
                charge += Branchless.min(maintenance, words[at++]);
            }
            for (int n = count(counts, PairedRecords.STRADDLES); n > 0; n -= one) {
                long leg = words[at++];
                int put = (int) words[at++];
                unitsLeft -= leg >> 32;
                value += (leg >> 32) * (rows[(int) leg] + rows[put]);
                charge += (leg >> 32) * RecordValuer.straddleCharge(rows, (int) leg, put);
            }
            if (unitsLeft < 0 || !Sums.tryAdd(cells, words[start], value, charge)) {
                break;
            }
        }
        return start;
    }

    static int futures(long[] words, int from, int to, int width, long[] rows, long[] cells) {
        int start = from;
        for (int one = Loops.step; start < to; start += width) {
            long value = 0;
            long magnitude = 0;
            int at = start + ScanRecords.firstLeg(Place.FUTURES);
            do {
                long leg = words[at];
                value += (leg >> 32) * rows[(int) leg + Rows.SCAN_VALUE];
                magnitude += ClassSums.magnitudeOf(leg >> 32, rows[(int) leg + Rows.SCAN_MAGNITUDE]);
                at += one;
            } while (at < start + width);
            if (magnitude >= Rows.TOO_LARGE || !Sums.tryAdd(cells, words[start], value, words[start + 1])) {
                break;
            }
        }
        return start;
    }
}
