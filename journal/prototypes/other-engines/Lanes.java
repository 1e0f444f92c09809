// Run by way of EngineBench: sh journal/prototypes/other-engines/run.sh EngineBench -Dsimd=true
package org.shortfall.margin;

import static org.shortfall.margin.Evaluator.*;
import static org.shortfall.margin.Sheet.*;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The scenario sums on AVX-512. Ten points are two overlapping vectors of eight. */
final class Lanes {
    private static final VectorSpecies<Long> EIGHT = LongVector.SPECIES_512;

    private Lanes() {}

    /** It has no branch: every leg works out its net's charge so far, and only the last one's counts. */
    static void classes(long[] program, int from, int to, long[] points, Evaluator sums) {
        LongVector low = LongVector.zero(EIGHT), high = low;
        long value = 0, charge = 0, minimum = 0;
        for (int at = from; at < to; at++) {
            long leg = program[at], ends = -(leg & ENDS_NET) >> 63;
            int row = POINTS * slot(leg);
            minimum += minimum(leg, points[row + MINIMUMS]);
            value += units(leg) * points[row + VALUE];
            LongVector units = LongVector.broadcast(EIGHT, units(leg)), kept = LongVector.broadcast(EIGHT, ~ends);
            low = low.add(LongVector.fromArray(EIGHT, points, row).mul(units));
            high = high.add(LongVector.fromArray(EIGHT, points, row + 2).mul(units));
            charge -= min(low.min(high).reduceLanes(VectorOperators.MIN), -minimum) & ends;
            low = low.and(kept);
            high = high.and(kept);
            minimum &= ~ends;
        }
        sums.equity += value;
        sums.requirement += charge;
    }

    static void eachClass(long[] legs, int from, int to, long[] points, long[] charges) {
        LongVector low = LongVector.zero(EIGHT), high = low;
        long minimum = 0;
        for (int at = from; at < to; at++) {
            long leg = legs[at], ends = -(leg & ENDS_NET) >> 63;
            int row = POINTS * slot(leg);
            minimum += minimum(leg, points[row + MINIMUMS]);
            LongVector units = LongVector.broadcast(EIGHT, units(leg)), kept = LongVector.broadcast(EIGHT, ~ends);
            low = low.add(LongVector.fromArray(EIGHT, points, row).mul(units));
            high = high.add(LongVector.fromArray(EIGHT, points, row + 2).mul(units));
            charges[at] = -min(low.min(high).reduceLanes(VectorOperators.MIN), -minimum) & ends;
            low = low.and(kept);
            high = high.and(kept);
            minimum &= ~ends;
        }
    }

    static void sum(long[] program, int from, int to, long[] table, int base, int width, int second, long[] into) {
        LongVector low = LongVector.zero(EIGHT), high = low;
        for (int at = from; at < to; at++) {
            int row = base + width * slot(program[at]);
            LongVector units = LongVector.broadcast(EIGHT, units(program[at]));
            low = low.add(LongVector.fromArray(EIGHT, table, row).mul(units));
            high = high.add(LongVector.fromArray(EIGHT, table, row + second).mul(units));
        }
        low.intoArray(into, 0);
        high.intoArray(into, second);
    }

    static long least(long[] program, int from, int to, long[] scans, int base) {
        LongVector low = LongVector.zero(EIGHT), high = low;
        for (int at = from; at < to; at++) {
            int row = base + SCANS * slot(program[at]);
            LongVector units = LongVector.broadcast(EIGHT, units(program[at]));
            low = low.add(LongVector.fromArray(EIGHT, scans, row).mul(units));
            high = high.add(LongVector.fromArray(EIGHT, scans, row + 8).mul(units));
        }
        return low.min(high).reduceLanes(VectorOperators.MIN);
    }
}
