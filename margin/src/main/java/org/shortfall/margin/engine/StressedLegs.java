package org.shortfall.margin.engine;

import static org.shortfall.margin.engine.Nets.MOST_CHARGE;

import java.util.Arrays;
import org.shortfall.margin.accounts.ReadAhead;
import org.shortfall.margin.rules.FuturesScan;
import org.shortfall.margin.rules.Mixed;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Stresses;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Gains;
import org.shortfall.model.Kind;
import org.shortfall.model.Quantity;
import org.shortfall.model.Rates;
import org.shortfall.model.RuleChange;

/**
 * The legs in one instrument of all {@link StressedNets}, and what one share or contract of it adds to a net's sums. When that
 * changes, each leg adds the difference. A leg's owner is twice its net, plus one if it is wide.
 */
final class StressedLegs extends Quantities {
    // The columns of a net's sums.
    static final int MINIMUM = 0;
    /** What {@link Positions} has charged already. */
    static final int ALONE = 1;

    static final int GAINS = 2;

    /** So many legs' nets are read ahead together. */
    static final int FETCHED = 32;

    /** Those that the legs are in. */
    StressedNets nets;

    private final int instrument;
    private final ByInstrument index;
    // The terms are a wait for memory, so what each tick needs of them is kept here.
    private final Kind kind;
    private final Rates rates;
    /** Zero if it is not whole. */
    private final long multiplier;

    private final boolean isInverse;
    /** A long stock with no loan value stays out of its class. */
    private final boolean leavesOutLongs;

    /** A row of columns for a long leg and one for a short one. Both are multiplied by the signed quantity. */
    private final long[] amounts;

    /** No amount is larger in size. It is infinite if any is not a whole number. */
    private double reach;

    StressedLegs(int instrument, StressedNets nets, ByInstrument index) {
        this.instrument = instrument;
        this.nets = nets;
        this.index = index;
        Instruments instruments = index.instruments();
        Terms terms = instruments.terms(instrument);
        boolean hasClasses = instruments.has(RuleChange.CLASSES_AND_GROUPS);
        kind = terms.kind();
        rates = instruments.terms(terms.head(instrument)).rates();
        multiplier = terms.wholeMultiplier();
        isInverse = !(nets instanceof ScannedNets) && instruments.isInverse(instrument);
        leavesOutLongs = hasClasses && kind == Kind.STOCK && Stresses.hasNoLoanValue(terms, true);
        amounts = new long[2 * nets.columns];
        workOut();
    }

    /** For a net that is being changed. Returns the leg's slot, or {@link #NO_SLOT} if it has been removed. */
    int set(int leg, int net, long millionths, boolean isWide) {
        int slot = leg == NO_SLOT ? allocate() : leg;
        long quantity = Math.floorDiv(millionths, Quantity.ONE);
        if (leg != NO_SLOT) {
            count(slot, -1);
        }
        put(slot, 2 * net + (isWide ? 1 : 0), quantity, millionths - quantity * Quantity.ONE);
        if (millionths != 0) {
            count(slot, 1);
        } else {
            release(slot);
        }
        return millionths == 0 ? NO_SLOT : slot;
    }

    private void count(int slot, int sign) {
        long leg = data[slot];
        add(slot, sign, amounts);
        boolean isUnpaid = kind.isOption() ? leg < 0 : takesPart() && (leg < 0 || !leavesOutLongs);
        nets.addCounts(netIn(leg), sign * (isUnpaid ? StressedNets.UNPAID_LEG + 1 : 1), sign * reachOf(leg, reach));
    }

    private void add(int slot, int sign, long[] rows) {
        long leg = data[slot];
        int row = (int) (leg >> 63) & nets.columns;
        nets.add(netIn(leg), sign * quantityIn(leg), rows, row);
        if (part(slot) != 0) {
            nets.add(netIn(leg), new Mixed(0, part(slot) * Decimals.ONE).times(sign), rows, row);
        }
    }

    private static long reachOf(long leg, double reachOfOne) {
        return StressedNets.reachOf(
                (leg & 1) != 0 ? Double.POSITIVE_INFINITY : (Math.abs(quantityIn(leg)) + 1) * reachOfOne);
    }

    private static int netIn(long leg) {
        return ownerIn(leg) >>> 1;
    }

    /** Follows a new value. {@code scratch} has room for the amounts. Returns how many legs that went through. */
    int followValue(long[] scratch) {
        if (!kind.isOption() || multiplier == 0 || parts != null || reach >= MOST_CHARGE) {
            return followAll(scratch, true);
        }
        long change = nets instanceof ScannedNets ? 0 : multiplier * longMinimum() - amounts[MINIMUM];
        amounts[MINIMUM] += change;
        for (int slot = 0; slot < end && change != 0; slot++) {
            readAhead(slot, false);
            if (quantity(slot) > 0) {
                nets.addToMinimum(netIn(data[slot]), quantity(slot) * change);
            }
        }
        return end;
    }

    /**
     * The same for a new vector too.
     *
     * @param isLast if false, {@link #endChanges} must follow, so a net that has several new vectors is charged once
     */
    int followAll(long[] changes, boolean isLast) {
        double oldReach = reach;
        System.arraycopy(amounts, 0, changes, 0, amounts.length);
        workOut();
        for (int at = 0; at < amounts.length; at++) {
            changes[at] = amounts[at] - changes[at];
        }
        for (int slot = 0; slot < end; slot++) {
            readAhead(slot, true);
            if ((quantity(slot) | part(slot)) != 0) {
                long leg = data[slot];
                nets.startChange(netIn(leg));
                add(slot, 1, changes);
                if (reach != oldReach) {
                    nets.addCounts(netIn(leg), 0, reachOf(leg, reach) - reachOf(leg, oldReach));
                }
                if (isLast) {
                    nets.endChange(netIn(leg));
                }
            }
        }
        return end;
    }

    void endChanges() {
        for (int slot = 0; slot < end; slot++) {
            if ((quantity(slot) | part(slot)) != 0) {
                nets.endChange(netIn(data[slot]));
            }
        }
    }

    /** Works out the amounts from the latest value and vector. */
    private void workOut() {
        Arrays.fill(amounts, 0);
        reach = 1;
        int shortRow = nets.columns;
        if (kind.isOption()) {
            workOutOption(shortRow);
        } else if (nets instanceof ScannedNets) {
            workOutFuture(shortRow);
        } else if (kind == Kind.STOCK) {
            workOutStock(shortRow);
        }
        System.arraycopy(amounts, GAINS, amounts, shortRow + GAINS, nets.points);
        long largest = 0;
        for (long amount : amounts) {
            largest = Math.max(largest, Math.abs(amount));
        }
        // Rounded up to its first three bits, so that most ticks leave each net's reach alone.
        reach = Math.max(reach, (largest | -1L >>> Math.min(63, Long.numberOfLeadingZeros(largest) + 3)) + 1.0);
        if (leavesOutLongs) {
            Arrays.fill(amounts, 0, shortRow, 0);
        }
    }

    private void workOutOption(int shortRow) {
        Instruments instruments = index.instruments();
        Gains gains = instruments.gains(instrument, nets.points);
        for (int point = 0; point < nets.points; point++) {
            amounts[columnOf(point)] = forOne(gains.at(point));
        }
        if (nets instanceof ScannedNets) {
            amounts[shortRow + MINIMUM] = -FuturesScan.shortOptionMinimum(
                    instruments.terms(instruments.underlying(instrument)).contractMargin());
        } else {
            amounts[MINIMUM] = forOne(longMinimum());
            amounts[shortRow + MINIMUM] = -forOne(Rules.CLASS_MINIMUM);
        }
    }

    private long longMinimum() {
        return Rules.classMinimum(false, index.value(instrument));
    }

    private void workOutFuture(int shortRow) {
        long margin = index.instruments().terms(instrument).contractMargin();
        for (int scenario = 0; scenario < nets.points; scenario++) {
            amounts[GAINS + scenario] = FuturesScan.futureGain(margin, scenario);
        }
        amounts[ALONE] = margin;
        amounts[shortRow + ALONE] = -margin;
        amounts[ScannedNets.LONGS] = 1;
        amounts[shortRow + ScannedNets.SHORTS] = -1;
    }

    private void workOutStock(int shortRow) {
        long mark = index.value(instrument);
        for (int point = 0; point < nets.points; point++) {
            amounts[columnOf(point)] = forOne(Rules.stockGain(rates, mark, point));
        }
        long first = amounts[GAINS];
        long last = amounts[GAINS + nets.points - 1];
        amounts[ALONE] = -Math.min(first, last);
        amounts[shortRow + ALONE] = -Math.max(first, last);
    }

    private int columnOf(int ownPoint) {
        return GAINS + (isInverse ? nets.points - 1 - ownPoint : ownPoint);
    }

    /** An amount for one unit, restated for one share or contract. */
    private long forOne(long forUnit) {
        if (multiplier != 0 && Math.abs((double) forUnit) * multiplier < MOST_CHARGE) {
            return multiplier * forUnit;
        }
        Mixed units = index.instruments().terms(instrument).units(Quantity.ONE);
        if (Math.abs(units.roughly() * forUnit) < MOST_CHARGE
                && units.times(forUnit).part() == 0) {
            return units.times(forUnit).whole();
        }
        reach = Double.POSITIVE_INFINITY;
        return 0;
    }

    /** Bonds and currencies are charged alone, whatever class they name. */
    private boolean takesPart() {
        return kind == Kind.STOCK || nets instanceof ScannedNets;
    }

    /** The first legs' nets have been read with other lists'. */
    private void readAhead(int slot, boolean withGains) {
        if (slot % FETCHED == 0 && slot != 0) {
            index.families().touched = touchNets(slot, withGains) + touchGroups(slot, withGains);
        }
    }

    /** Reads the nets of a few legs, from this one on. An option's value concerns only the minimum of those who are long. */
    long touchNets(int from, boolean forVector) {
        boolean withGains = forVector || !kind.isOption();
        long read = 0;
        for (int slot = from, until = Math.min(end, from + FETCHED); slot < until; slot++) {
            read += nets.touch(netToTouch(slot, withGains), withGains);
        }
        return read;
    }

    /** Then the same legs' nets in their group. */
    long touchGroups(int from, boolean forVector) {
        boolean withGains = forVector || !kind.isOption();
        long read = 0;
        for (int slot = from, until = Math.min(end, from + FETCHED); slot < until && nets.isInGroup(); slot++) {
            read += nets.touchInGroup(netToTouch(slot, withGains), withGains);
        }
        return read;
    }

    /** The first net stands in for any that is not needed, which takes no branch. */
    private int netToTouch(int slot, boolean ofShortsToo) {
        long quantity = quantity(slot);
        return netIn(data[slot]) & (int) ((-quantity | (ofShortsToo ? quantity : 0)) >> 63);
    }

    long touch() {
        return end + (long) reach;
    }

    /** Names what a change to a leg, or a new one, will need. */
    void expectLeg(int leg, ReadAhead reads) {
        if (leg == StressedNets.IN_NET) {
            return;
        }
        expectRecord(leg, reads);
        for (int at = 0; at < amounts.length; at += ReadAhead.LONGS_PER_LINE) {
            reads.add(amounts, at);
        }
        reads.add(amounts, amounts.length - 1);
    }

    /** Reads what {@link #touch} leads to. */
    long touchAmounts(boolean forVector) {
        int last = forVector || !kind.isOption() ? amounts.length - 1 : 0;
        return amounts[0] + amounts[last / 3] + amounts[2 * last / 3] + amounts[last];
    }
}
