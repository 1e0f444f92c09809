// Run by way of EngineBench: sh journal/prototypes/other-engines/run.sh EngineBench
package org.shortfall.margin;

import static org.shortfall.margin.Sheet.*;

import java.util.Arrays;
import org.shortfall.margin.Strategy.Shape;

/**
 * Runs parts of a program against a sheet, in Reference's own arithmetic, and adds to three sums.
 *
 * <p>A leg is one long: 31 bits of signed units (contracts in a scan), 15 of listed weight or of account, two flags, and 16 of slot.
 * An operation is two: its head's slot, two legs' slots and its kind; and its units.
 */
final class Evaluator {
    static final boolean SIMD = Boolean.getBoolean("simd");

    static final int SLOT_MASK = (1 << 16) - 1, WEIGHT_SHIFT = 18, UNITS_SHIFT = 33;
    static final long ENDS_NET = 1 << 16, ENDS_CLASS = 1 << 17;
    /** Kinds of operation, after the shapes. A LONE_COVER is in a spread whose greatest loss can never be the lesser figure. */
    static final int LONE_COVER = 8, COVER = 9, END_OF_SPREAD = 10, CONCENTRATION = 11;
    private static final Shape[] SHAPES = Shape.values();

    private final Layout layout;
    private final long[] gains = new long[16], results = new long[16];
    Sheet sheet;
    long equity, requirement;
    /** What strategies add to their legs' radii. A straddle's charge can jump, and protected stock moves faster than alone. */
    long jumps;

    Evaluator(Layout layout) {
        this.layout = layout;
    }

    static int slot(long leg) {
        return (int) leg & SLOT_MASK;
    }

    static long units(long leg) {
        return leg >> UNITS_SHIFT;
    }

    static long operation(int head, int one, int other, int kind) {
        return (long) head << 44 | (long) one << 24 | (long) other << 4 | kind;
    }

    void clear() {
        equity = requirement = jumps = 0;
    }

    void linear(long[] program, int from, int to, long[] table) {
        long value = 0, charge = 0;
        for (int at = from; at < to; at++) {
            long leg = program[at], units = units(leg);
            int row = FIGURES * slot(leg);
            value += units * table[row];
            charge += units * table[row + 1 + (int) (leg >>> 63)];
        }
        equity += value;
        requirement += charge;
    }

    /** A short's is stored negated. */
    static long minimum(long leg, long packed) {
        return units(leg) * (int) (packed >> (leg >>> 63 << 5));
    }

    void classes(long[] program, int from, int to) {
        if (SIMD) {
            Lanes.classes(program, from, to, sheet.points, this);
            return;
        }
        long[] points = sheet.points;
        long value = 0, charge = 0;
        for (int at = from; at < to; ) {
            long g0 = 0, g1 = 0, g2 = 0, g3 = 0, g4 = 0, g5 = 0, g6 = 0, g7 = 0, g8 = 0, g9 = 0, minimum = 0, leg;
            do {
                leg = program[at++];
                long units = units(leg);
                int row = POINTS * slot(leg);
                minimum += minimum(leg, points[row + MINIMUMS]);
                value += units * points[row + VALUE];
                g0 += units * points[row];
                g1 += units * points[row + 1];
                g2 += units * points[row + 2];
                g3 += units * points[row + 3];
                g4 += units * points[row + 4];
                g5 += units * points[row + 5];
                g6 += units * points[row + 6];
                g7 += units * points[row + 7];
                g8 += units * points[row + 8];
                g9 += units * points[row + 9];
            } while ((leg & ENDS_NET) == 0);
            charge -= min(min(min(min(g0, g1), min(g2, g3)), min(min(g4, g5), min(g6, g7))), min(min(g8, g9), -minimum));
        }
        equity += value;
        requirement += charge;
    }

    /** The same, but it leaves each net's charge at its last leg's place, and zero at the others. */
    static void eachClass(long[] legs, int from, int to, long[] points, long[] charges) {
        for (int at = from; at < to; ) {
            long g0 = 0, g1 = 0, g2 = 0, g3 = 0, g4 = 0, g5 = 0, g6 = 0, g7 = 0, g8 = 0, g9 = 0, minimum = 0, leg;
            do {
                charges[at] = 0;
                leg = legs[at++];
                long units = units(leg);
                int row = POINTS * slot(leg);
                minimum += minimum(leg, points[row + MINIMUMS]);
                g0 += units * points[row];
                g1 += units * points[row + 1];
                g2 += units * points[row + 2];
                g3 += units * points[row + 3];
                g4 += units * points[row + 4];
                g5 += units * points[row + 5];
                g6 += units * points[row + 6];
                g7 += units * points[row + 7];
                g8 += units * points[row + 8];
                g9 += units * points[row + 9];
            } while ((leg & ENDS_NET) == 0);
            charges[at - 1] = -min(min(min(min(g0, g1), min(g2, g3)), min(min(g4, g5), min(g6, g7))), min(min(g8, g9), -minimum));
        }
    }

    /** C2 may compile Math.min on longs to a branch, which these would defeat. */
    static long min(long one, long other) {
        long difference = one - other;
        return other + (difference & difference >> 63);
    }

    void groups(long[] program, int from, int to) {
        long[] points = sheet.points, gains = this.gains, results = this.results;
        long minimum = 0;
        for (int at = from; at < to; ) {
            int end = at;
            for (long leg = 0; (leg & ENDS_CLASS) == 0; ) {
                leg = program[end++];
                minimum += minimum(leg, points[POINTS * slot(leg) + MINIMUMS]);
                equity += units(leg) * points[POINTS * slot(leg) + VALUE];
            }
            if (SIMD) {
                Lanes.sum(program, at, end, points, 0, POINTS, 2, gains);
            } else {
                sumTen(program, at, end, points, gains);
            }
            long last = program[end - 1], offset = layout.offset[slot(last)];
            for (int point = 0; point < 10; point++) {
                results[point] += GroupCharge.result(gains[point], offset);
            }
            if ((last & ENDS_NET) != 0) {
                long worst = -minimum;
                for (int point = 0; point < 10; point++) {
                    worst = min(worst, results[point]);
                    results[point] = 0;
                }
                requirement -= worst;
                minimum = 0;
            }
            at = end;
        }
    }

    private static void sumTen(long[] program, int from, int to, long[] points, long[] into) {
        long g0 = 0, g1 = 0, g2 = 0, g3 = 0, g4 = 0, g5 = 0, g6 = 0, g7 = 0, g8 = 0, g9 = 0;
        for (int at = from; at < to; at++) {
            long units = units(program[at]);
            int row = POINTS * slot(program[at]);
            g9 += units * points[row + 9];
            g0 += units * points[row];
            g1 += units * points[row + 1];
            g2 += units * points[row + 2];
            g3 += units * points[row + 3];
            g4 += units * points[row + 4];
            g5 += units * points[row + 5];
            g6 += units * points[row + 6];
            g7 += units * points[row + 7];
            g8 += units * points[row + 8];
        }
        into[0] = g0; into[1] = g1; into[2] = g2; into[3] = g3; into[4] = g4;
        into[5] = g5; into[6] = g6; into[7] = g7; into[8] = g8; into[9] = g9;
    }

    void scans(long[] program, int from, int to) {
        long[] scans = sheet.scans, gains = this.gains;
        int base = -SCANS * layout.firstScan;
        for (int at = from; at < to; ) {
            long longs = 0, shorts = 0, spreadMargin = 0, minimum = 0, worst = 0;
            int end = at;
            for (long leg = 0; (leg & ENDS_NET) == 0; ) {
                leg = program[end++];
                int row = base + SCANS * slot(leg);
                long contracts = units(leg), sold = -contracts & contracts >> 63, isFuture = ~scans[row + SCAN_SPREAD] >> 63;
                equity += contracts * scans[row + SCAN_VALUE];
                minimum += sold * scans[row + SCAN_MINIMUM];
                longs += contracts + sold & isFuture;
                shorts += sold & isFuture;
                spreadMargin = -min(-spreadMargin, contracts == 0 ? 0 : -scans[row + SCAN_SPREAD]);
            }
            if (SIMD) {
                worst = min(0, Lanes.least(program, at, end, scans, base));
            } else {
                Arrays.fill(gains, 0);
                for (int each = at; each < end; each++) {
                    long contracts = units(program[each]);
                    int row = base + SCANS * slot(program[each]);
                    for (int scenario = 0; scenario < 16; scenario++) {
                        gains[scenario] += contracts * scans[row + scenario];
                    }
                }
                for (long gain : gains) {
                    worst = min(worst, gain);
                }
            }
            requirement -= min(worst - min(longs, shorts) * spreadMargin, -minimum);
            at = end;
        }
    }

    /** Groups or scans, with the result as for {@link #eachClass}. */
    void eachNet(long[] legs, int from, int to, boolean areScans, long[] charges) {
        for (int at = from, start = from; at < to; at++) {
            charges[at] = 0;
            if ((legs[at] & ENDS_NET) != 0) {
                clear();
                if (areScans) {
                    scans(legs, start, at + 1);
                } else {
                    groups(legs, start, at + 1);
                }
                charges[at] = requirement;
                start = at + 1;
            }
        }
    }

    /** As {@link #operations}, for one underlying's, but it leaves each one's result at its own place. */
    void eachOperation(long[] words, int from, int to, int head, long[] results) {
        long[] rules = sheet.rules;
        long apart = 0;
        for (int at = from; at < to; at += 2) {
            long word = words[at], units = words[at + 1];
            int kind = (int) word & 15;
            int one = FIGURES * ((int) (word >> 24) & SLOT_MASK), other = FIGURES * ((int) (word >> 4) & SLOT_MASK);
            if (kind == LONE_COVER || kind == COVER) {
                long width = -min(0, (rules[one + EXTRA] - rules[other + EXTRA]) * (units >> 63 | 1));
                long alone = naked(rules, one) + loan(rules, other), size = Math.abs(units), each = min(width, alone);
                long inSpread = -(kind & 1);
                results[at] = size * ((each & ~inSpread) - alone);
                apart += size * each & inSpread;
            } else if (kind == END_OF_SPREAD) {
                results[at] = min(units, apart);
                apart = 0;
            } else if (kind == 0) {
                long call = naked(rules, one), put = naked(rules, other);
                results[at] = units * min(0, Maintenance.ofStraddle(call, rules[one], put, rules[other]) - call - put);
            } else {
                results[at] = units * withStock(SHAPES[kind], rules, head, one, other);
            }
        }
    }

    /** What a unit of the shape needs beyond its legs apart, which is never above zero. */
    private long withStock(Shape shape, long[] rules, int head, int call, int put) {
        long stock = Maintenance.isStockLong(shape) ? rules[FIGURES * head + 1] : -rules[FIGURES * head + 2];
        long alone = stock + alone(shape.callSign, rules, call) + alone(shape.putSign, rules, put);
        return min(0, Maintenance.withStock(shape, rules[FIGURES * head], stock, layout.longRate[head], rules[call + EXTRA], rules[put + EXTRA]) - alone);
    }

    /** Legs have been charged apart, as linear terms. A strategy takes off what it saves. */
    void operations(long[] program, int from, int to) {
        long[] rules = sheet.rules;
        long saved = 0, apart = 0;
        for (int at = from; at < to; at += 2) {
            long word = program[at], units = program[at + 1];
            int kind = (int) word & 15, head = (int) (word >>> 44);
            int one = FIGURES * ((int) (word >> 24) & SLOT_MASK), other = FIGURES * ((int) (word >> 4) & SLOT_MASK);
            if (kind == LONE_COVER || kind == COVER) {
                // The first leg is the short. Whether they are calls decides the sign of the width, so the units carry that.
                long width = -min(0, (rules[one + EXTRA] - rules[other + EXTRA]) * (units >> 63 | 1));
                long alone = naked(rules, one) + loan(rules, other), size = Math.abs(units), each = min(width, alone);
                long inSpread = -(kind & 1);
                saved += size * (alone - (each & ~inSpread));
                apart += size * each & inSpread;
            } else if (kind == END_OF_SPREAD) {
                saved -= min(units, apart);
                apart = 0;
            } else if (kind == 0) {
                long call = naked(rules, one), put = naked(rules, other);
                saved -= units * min(0, Maintenance.ofStraddle(call, rules[one], put, rules[other]) - call - put);
                jumps -= units * min(0, Math.abs(call - put) - Math.abs(rules[one + 2] - rules[other + 2]));
                jumps += units * (2 * layout.band[head] + layout.band[one / FIGURES] + layout.band[other / FIGURES]);
            } else if (kind == CONCENTRATION) {
                saved -= units * rules[FIGURES * head + EXTRA];
            } else {
                Shape shape = SHAPES[kind];
                jumps += shape == Shape.PROTECTIVE_PUT ? units * layout.band[head] : 0;
                saved -= units * withStock(shape, rules, head, one, other);
            }
        }
        requirement -= saved;
    }

    private static long naked(long[] rules, int row) {
        return rules[row] - rules[row + 2];
    }

    private static long loan(long[] rules, int row) {
        return rules[row + 1] - rules[row];
    }

    private static long alone(int sign, long[] rules, int row) {
        return sign == 0 ? 0 : sign > 0 ? loan(rules, row) : naked(rules, row);
    }
}
