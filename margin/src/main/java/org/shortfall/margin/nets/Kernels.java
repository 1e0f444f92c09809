package org.shortfall.margin.nets;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;
import org.shortfall.margin.sheet.Rows;
import org.shortfall.margin.simd.Simd;

/** The SIMD loops of a sweep. Each has a scalar twin beside its caller: see {@link Simd}. */
final class Kernels {
    private static final VectorSpecies<Long> TWO = LongVector.SPECIES_128;
    private static final VectorSpecies<Long> FOUR = LongVector.SPECIES_256;

    /** The third vector of a class row has two gains, and two figures that must not count as the least gain. */
    private static final LongVector ONLY_GAINS =
            LongVector.fromArray(FOUR, new long[] {Long.MIN_VALUE, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE}, 0);

    // The fourth vector of a class row has the long minimum, the short minimum and the magnitude. These say which count
    // for each side.
    private static final LongVector IF_LONG = LongVector.fromArray(FOUR, new long[] {-1, 0, -1, 0}, 0);
    private static final LongVector IF_SHORT = LongVector.fromArray(FOUR, new long[] {0, -1, -1, 0}, 0);
    private static final LongVector MAGNITUDE_CAP =
            LongVector.fromArray(FOUR, new long[] {Long.MAX_VALUE, Long.MAX_VALUE, Rows.TOO_LARGE, 0}, 0);

    /** The least lane is found by hand, because without AVX-512 {@code reduceLanes} puts the vector on the heap. */
    private static final VectorShuffle<Long> HALVES_SWAPPED = VectorShuffle.fromValues(FOUR, 2, 3, 0, 1);

    private Kernels() {}

    static void simdPush(long[] holders, int from, int to, long[] changes, long[] cells) {
        for (int at = from, one = Loops.step; at < to; at += one) {
            long holder = holders[at];
            int cell = 2 * HolderLists.sleeveOf(holder);
            LongVector.fromArray(TWO, changes, (int) holder & HolderLists.COLUMN_MASK)
                    .mul(LongVector.broadcast(TWO, holder >> 32))
                    .add(LongVector.fromArray(TWO, cells, cell))
                    .intoArray(cells, cell);
        }
    }

    static void simdPushSteps(long[] holders, int from, int to, long[] changes, long[] steps) {
        for (int at = from, one = Loops.step; at < to; at += one) {
            long holder = holders[at];
            int cell = Groups.STEPS * (int) holder;
            LongVector.fromArray(FOUR, changes, GroupedStocks.sideOf(holder))
                    .mul(LongVector.broadcast(FOUR, Math.abs(holder >> 32)))
                    .add(LongVector.fromArray(FOUR, steps, cell))
                    .intoArray(steps, cell);
        }
    }

    /** Sweeps a stream of small classes, as {@link StreamLoops} does others. */
    static int simdClasses(long[] words, int from, int to, int width, long[] rows, long[] cells) {
        int start = from;
        for (int one = Loops.step; start < to; start += width) {
            LongVector low = LongVector.zero(FOUR);
            LongVector middle = low;
            LongVector high = low;
            LongVector bounds = low;
            int at = start + 1;
            do {
                int row = (int) words[at];
                LongVector units = LongVector.broadcast(FOUR, words[at] >> 32);
                LongVector sizes = units.and(IF_LONG).max(units.neg().and(IF_SHORT));
                low = low.add(units.mul(LongVector.fromArray(FOUR, rows, row)));
                bounds = bounds.add(
                        sizes.mul(LongVector.fromArray(FOUR, rows, row + 12)).min(MAGNITUDE_CAP));
                middle = middle.add(units.mul(LongVector.fromArray(FOUR, rows, row + 4)));
                high = high.add(units.mul(LongVector.fromArray(FOUR, rows, row + 8)));
                at += one;
            } while (at < start + width);
            LongVector least = low.min(middle).min(high.max(ONLY_GAINS));
            least = least.min(least.rearrange(HALVES_SWAPPED));
            long worst = Branchless.min(least.lane(0), least.lane(1));
            long charge = Branchless.max(-worst, bounds.lane(0) + bounds.lane(1));
            long value = high.lane(2);
            if (bounds.lane(2) >= Rows.TOO_LARGE || !Sums.tryAdd(cells, words[start], value, charge)) {
                break;
            }
        }
        return start;
    }

    /** The same for classes of two legs, which are over half of all. */
    static int simdClassesOfTwo(long[] words, int from, int to, long[] rows, long[] cells) {
        int at = from;
        for (; at < to; at += 3) {
            long units = words[at + 1] >> 32;
            long otherUnits = words[at + 2] >> 32;
            int row = (int) words[at + 1];
            int other = (int) words[at + 2];
            long magnitude =
                    Math.abs(units) * rows[row + Rows.MAGNITUDE] + Math.abs(otherUnits) * rows[other + Rows.MAGNITUDE];
            long minimum = ClassSums.minimumOf(units, rows, row) + ClassSums.minimumOf(otherUnits, rows, other);
            LongVector one = LongVector.broadcast(FOUR, units);
            LongVector two = LongVector.broadcast(FOUR, otherUnits);
            LongVector low = one.mul(LongVector.fromArray(FOUR, rows, row))
                    .add(two.mul(LongVector.fromArray(FOUR, rows, other)));
            LongVector high = one.mul(LongVector.fromArray(FOUR, rows, row + 8))
                    .add(two.mul(LongVector.fromArray(FOUR, rows, other + 8)));
            LongVector middle = one.mul(LongVector.fromArray(FOUR, rows, row + 4))
                    .add(two.mul(LongVector.fromArray(FOUR, rows, other + 4)));
            LongVector least = low.min(middle).min(high.max(ONLY_GAINS));
            least = least.min(least.rearrange(HALVES_SWAPPED));
            long worst = Branchless.min(least.lane(0), least.lane(1));
            long value = high.lane(2);
            if (magnitude >= Rows.TOO_LARGE || !Sums.tryAdd(cells, words[at], value, Branchless.max(-worst, minimum))) {
                break;
            }
        }
        return at;
    }

    /** Writes the {@link ClassSums} of some legs, of which there is at least one. */
    static void simdSumClass(long[] words, int from, int to, long[] rows, long[] sums, int first) {
        LongVector low = LongVector.zero(FOUR);
        LongVector middle = low;
        LongVector high = low;
        LongVector bounds = low;
        LongVector allSizes = low;
        int at = from;
        int one = Loops.step;
        do {
            long units = words[at] >> 32;
            int row = (int) words[at];
            LongVector each = LongVector.broadcast(FOUR, units);
            low = low.add(each.mul(LongVector.fromArray(FOUR, rows, row)));
            middle = middle.add(each.mul(LongVector.fromArray(FOUR, rows, row + 4)));
            high = high.add(each.mul(LongVector.fromArray(FOUR, rows, row + 8)));
            LongVector sizes = each.and(IF_LONG).max(each.neg().and(IF_SHORT));
            bounds = bounds.add(
                    sizes.mul(LongVector.fromArray(FOUR, rows, row + 12)).min(MAGNITUDE_CAP));
            allSizes = allSizes.add(sizes);
            at += one;
        } while (at < to);
        low.intoArray(sums, first);
        middle.intoArray(sums, first + 4);
        high.intoArray(sums, first + 8);
        sums[first + ClassSums.MINIMUM] = bounds.lane(0) + bounds.lane(1);
        sums[first + ClassSums.MAGNITUDE] = bounds.lane(2);
        sums[first + ClassSums.SHORT_UNITS] = allSizes.lane(1);
    }

    /** The least that some legs, of which there is at least one, gain together in any of a scan's scenarios. */
    static long simdWorstScenario(long[] words, int from, int to, long[] rows) {
        LongVector first = LongVector.zero(FOUR);
        LongVector second = first;
        LongVector third = first;
        LongVector fourth = first;
        int at = from;
        int one = Loops.step;
        do {
            int row = (int) words[at];
            LongVector each = LongVector.broadcast(FOUR, words[at] >> 32);
            first = first.add(each.mul(LongVector.fromArray(FOUR, rows, row)));
            second = second.add(each.mul(LongVector.fromArray(FOUR, rows, row + 4)));
            third = third.add(each.mul(LongVector.fromArray(FOUR, rows, row + 8)));
            fourth = fourth.add(each.mul(LongVector.fromArray(FOUR, rows, row + 12)));
            at += one;
        } while (at < to);
        LongVector least = first.min(second).min(third.min(fourth));
        least = least.min(least.rearrange(HALVES_SWAPPED));
        return Branchless.min(least.lane(0), least.lane(1));
    }
}
