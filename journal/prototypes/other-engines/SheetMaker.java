// Run by way of EngineBench: sh journal/prototypes/other-engines/run.sh EngineBench
package org.shortfall.margin;

import static org.shortfall.margin.Sheet.*;

import java.util.Arrays;
import org.shortfall.model.Gains;
import org.shortfall.model.Kind;
import org.shortfall.model.Rates;

/** Does an epoch's work by instrument, once for all workers, in the sheet that they are not reading. */
final class SheetMaker {
    private static final long LAG_ALLOWED = 2_000_000;
    /** What changed in a slot: its underlying's mark, its own value, its gains. */
    private static final byte UNDERLYING = 1, OWN = 2, GAINS = 4;

    private final Layout layout;
    private final long[] marks, lows, strikes, leastGains, mostGains;
    private final byte[] isCall, hasLoan;
    private final Gains[] fresh;
    private Sheet sheet, other;
    /** A bit for each slot, so that the walk is in order. */
    private final long[] due;
    private final byte[] what;
    private final int[] written;
    private int writes;
    /** The slots whose `changes` are not zero, in this sheet and in the other. */
    private int[] changedNow, changedBefore;
    private int changesNow, changesBefore;
    private final long[] values;

    SheetMaker(Layout layout, Market market, int[] options, RiskVector[] vectors) {
        this.layout = layout;
        int count = layout.count;
        marks = new long[count];
        lows = new long[count];
        strikes = new long[count];
        leastGains = new long[count];
        mostGains = new long[count];
        isCall = new byte[count];
        hasLoan = new byte[count];
        fresh = new Gains[count];
        due = new long[count / 64 + 1];
        what = new byte[count];
        written = new int[count];
        changedNow = new int[count];
        changedBefore = new int[count];
        values = new long[count];
        sheet = new Sheet(layout);
        other = new Sheet(layout);
        Arrays.fill(lows, Long.MIN_VALUE);
        long[] opening = new long[count];
        for (int slot = 0; slot < count; slot++) {
            Terms terms = layout.terms[slot];
            strikes[slot] = terms.strike();
            isCall[slot] = (byte) (terms.kind() == Kind.CALL ? 1 : 0);
            hasLoan[slot] = (byte) (Maintenance.hasLoanValue(terms, layout.loanHorizon) ? 1 : 0);
            opening[slot] = market.listing(layout.instrument[slot]).mark();
            marks[slot] = Long.MIN_VALUE;
        }
        make(layout.instrument, opening, options, vectors);
    }

    Sheet latest() {
        return sheet;
    }

    /** The sheet that this returned two calls ago must be out of use. Vectors should have been priced. */
    Sheet make(int[] changed, long[] newMarks, int[] options, RiskVector[] vectors) {
        swapAndCatchUp();
        for (int i = 0; i < changed.length; i++) {
            int slot = layout.info[Layout.INFO * changed[i]];
            if (marks[slot] != newMarks[i]) {
                marks[slot] = newMarks[i];
                note(slot, OWN);
                for (int option = slot + 1, end = layout.head[slot] == slot ? layout.headEnd[slot] : 0; option < end; option++) {
                    note(option, UNDERLYING);
                }
            }
        }
        for (int i = 0; i < options.length; i++) {
            int slot = layout.info[Layout.INFO * options[i]];
            fresh[slot] = vectors[i].gains();
            note(slot, GAINS);
        }
        int head = -1;
        Rules.Underlying underlying = null;
        long lag = 0;
        for (int word = 0; word < due.length; word++) {
            for (long bits = due[word]; bits != 0; bits &= bits - 1) {
                int slot = word * 64 + Long.numberOfTrailingZeros(bits);
                written[writes++] = slot;
                if (layout.head[slot] == slot) {
                    outright(slot);
                    continue;
                }
                if (layout.head[slot] != head) {
                    head = layout.head[slot];
                    underlying = new Rules.Underlying(marks[head], layout.terms[head].rates());
                    lag = Rules.share(LAG_ALLOWED, marks[head]);
                }
                long value = Math.max(marks[slot], (2 * isCall[slot] - 1) * (marks[head] - strikes[slot]) - lag);
                if (slot >= layout.firstScan) {
                    optionOnFuture(slot, value);
                } else {
                    option(slot, value, underlying);
                }
            }
            due[word] = 0;
        }
        return sheet;
    }

    private void note(int slot, byte change) {
        what[slot] |= change;
        due[slot >> 6] |= 1L << slot;
    }

    /** The idle sheet lacks the last epoch's rows. */
    private void swapAndCatchUp() {
        Sheet from = sheet, to = other;
        for (int i = 0; i < changesBefore; i++) {
            to.changes[changedBefore[i]] = 0;
        }
        int[] spare = changedBefore;
        changedBefore = changedNow;
        changesBefore = changesNow;
        changedNow = spare;
        changesNow = 0;
        for (int i = 0; i < writes; i++) {
            int slot = written[i];
            if (slot >= layout.firstScan) {
                System.arraycopy(from.scans, SCANS * (slot - layout.firstScan), to.scans, SCANS * (slot - layout.firstScan), SCANS);
            } else if (what[slot] == UNDERLYING) {
                to.rules[FIGURES * slot + 2] = from.rules[FIGURES * slot + 2];
            } else {
                System.arraycopy(from.rules, FIGURES * slot, to.rules, FIGURES * slot, FIGURES);
                System.arraycopy(from.lone, FIGURES * slot, to.lone, FIGURES * slot, FIGURES);
                System.arraycopy(from.points, POINTS * slot, to.points, POINTS * slot, POINTS);
            }
            what[slot] = 0;
        }
        sheet = to;
        other = from;
        writes = 0;
        sheet.drags = sheet.changedFamilies = 0;
    }

    private void outright(int slot) {
        Terms terms = layout.terms[slot];
        long mark = marks[slot];
        if (slot >= layout.firstScan) {
            int row = SCANS * (slot - layout.firstScan);
            for (int scenario = 0; scenario < FuturesScan.SCENARIOS; scenario++) {
                sheet.scans[row + scenario] = FuturesScan.futureGain(terms.contractMargin(), scenario);
            }
            sheet.scans[row + SCAN_VALUE] = mark * terms.wholeMultiplier();
            sheet.scans[row + SCAN_SPREAD] = terms.risk().spreadMargin();
            drag(slot, mark * terms.wholeMultiplier(), 0);
            changed(slot, mark * terms.wholeMultiplier(), false);
            return;
        }
        Rates rates = terms.rates();
        long[] points = sheet.points;
        int row = POINTS * slot;
        for (int point = 0; point < 10; point++) {
            points[row + point] = Rules.stockGain(rates, mark, point);
        }
        points[row + VALUE] = mark;
        long addon = Rules.concentrationCharge(terms, mark);
        put(sheet.rules, slot, mark, Rules.longCharge(terms, mark), Rules.shortCharge(terms, mark), addon);
        put(sheet.lone, slot, mark, -points[row], points[row + 9], addon);
        drag(slot, Layout.level(terms, mark), 0);
        changed(slot, mark, true);
    }

    private void option(int slot, long value, Rules.Underlying underlying) {
        long naked = underlying.shortOptionCharge(isCall[slot], strikes[slot]);
        if (what[slot] == UNDERLYING && value == values[slot]) {
            sheet.rules[FIGURES * slot + 2] = -naked;
            return;
        }
        what[slot] |= OWN;
        long[] points = sheet.points;
        int row = POINTS * slot;
        long jump = 0;
        if ((what[slot] & GAINS) != 0) {
            long least = Long.MAX_VALUE, most = Long.MIN_VALUE;
            for (int point = 0; point < 10; point++) {
                long gain = fresh[slot].at(point);
                jump = Math.max(jump, Math.abs(gain - points[row + point]));
                least = Math.min(least, gain);
                most = Math.max(most, gain);
                points[row + point] = gain;
            }
            leastGains[slot] = least;
            mostGains[slot] = most;
        }
        long minimum = Rules.classMinimum(false, value);
        points[row + VALUE] = value;
        points[row + MINIMUMS] = -Rules.CLASS_MINIMUM << 32 | minimum;
        put(sheet.rules, slot, value, value + hasLoan[slot] * Maintenance.ofLoan(value), naked, strikes[slot]);
        put(sheet.lone, slot, value, Math.max(-leastGains[slot], minimum), Math.max(mostGains[slot], Rules.CLASS_MINIMUM), 0);
        drag(slot, value, jump);
        changed(slot, value, jump != 0 || minimum != Rules.classMinimum(false, values[slot]));
    }

    private void optionOnFuture(int slot, long value) {
        int row = SCANS * (slot - layout.firstScan);
        long multiplier = layout.terms[slot].wholeMultiplier(), jump = 0;
        if ((what[slot] & GAINS) != 0) {
            for (int scenario = 0; scenario < FuturesScan.SCENARIOS; scenario++) {
                long gain = fresh[slot].at(scenario) * multiplier;
                jump = Math.max(jump, Math.abs(gain - sheet.scans[row + scenario]));
                sheet.scans[row + scenario] = gain;
            }
            sheet.scans[row + SCAN_MINIMUM] = FuturesScan.shortOptionMinimum(layout.terms[layout.head[slot]].contractMargin());
            sheet.scans[row + SCAN_SPREAD] = -1;
        }
        sheet.scans[row + SCAN_VALUE] = value * multiplier;
        drag(slot, value * multiplier, jump);
        changed(slot, value * multiplier, jump != 0);
    }

    private void changed(int slot, long value, boolean changesCharges) {
        if (value == values[slot] && !changesCharges) {
            return;
        }
        sheet.changes[slot] = value - values[slot];
        values[slot] = value;
        changedNow[changesNow++] = slot;
        int family = 2 * layout.netFirst[slot];
        if (sheet.changedFamilies == 0 || (sheet.families[sheet.changedFamilies - 1] & ~1) != family) {
            sheet.families[sheet.changedFamilies++] = family;
        }
        sheet.families[sheet.changedFamilies - 1] |= changesCharges ? 1 : 0;
    }

    private static void put(long[] table, int slot, long value, long longCharge, long shortCharge, long extra) {
        table[FIGURES * slot] = value;
        table[FIGURES * slot + 1] = longCharge;
        table[FIGURES * slot + 2] = -shortCharge;
        table[FIGURES * slot + EXTRA] = extra;
    }

    /** A level outside its band drags the band just far enough to hold it. So a bounce costs nothing, and a drift only its length. */
    private void drag(int slot, long level, long jump) {
        if (lows[slot] == Long.MIN_VALUE) {
            lows[slot] = level - layout.band[slot] / 2;
            return;
        }
        long low = Math.clamp(lows[slot], level - layout.band[slot], level);
        long distance = Math.abs(low - lows[slot]) + jump;
        lows[slot] = low;
        if (distance > 0) {
            sheet.dragged[sheet.drags] = slot;
            sheet.distances[sheet.drags++] = distance;
        }
    }
}
