package org.shortfall.margin;

import static org.shortfall.model.Scenarios.POINTS;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.shortfall.model.Decimals;
import org.shortfall.model.Method;

/**
 * Works out one of the {@link Groups}' charge, less what its rows are charged already, and the range of the
 * underlying's mark over which that stays the same. A book reuses one of these, so that it makes no garbage.
 */
final class GroupCharge {
    /** Below this, sums and differences of a few terms fit a long. It is 11 billion. */
    static final double NARROW = 0x1p60;

    private static final long[] NO_GAINS = new long[POINTS];
    /** A range reaches a sixteenth below the mark. */
    private static final int FALL_SHIFT = 4;

    private final Instruments instruments;
    private final long[] losses = new long[POINTS];
    private long mark;
    private long floor;
    private long ceiling;

    GroupCharge(Instruments instruments) {
        this.instruments = instruments;
    }

    long floor() {
        return floor;
    }

    long ceiling() {
        return ceiling;
    }

    /** @throws ArithmeticException if 64 bits may not be enough: {@link #wide} then has the charge */
    long narrow(Groups groups, int group) {
        int underlying = groups.underlying(group);
        mark = instruments.mark(underlying);
        floor = Long.MIN_VALUE;
        ceiling = Long.MAX_VALUE;
        long charge = groups.classUnits(group) > 0 ? classCharge(groups, group) : 0;
        if (groups.shortUnits(group) > 0) {
            charge = Math.addExact(charge, shortOptionsCharge(groups, group));
        }
        long stock = Math.abs(groups.stockUnits(group));
        if (stock > 0 && stock > instruments.terms(underlying).liquidQuantity()) {
            Terms terms = instruments.terms(underlying);
            long addOn = Math.multiplyExact(stock - terms.liquidQuantity(), Rules.concentrationCharge(terms, mark));
            charge = Math.addExact(charge, addOn);
            holdsAtThisMarkOnly();
        }
        return charge;
    }

    /** By the reference calculation, from the group's positions. */
    BigInteger wide(Method method, List<Lot> lots) {
        mustBeWorkedOutEachTime();
        Breakdown breakdown = Reference.explain(new Holdings(method, false, Map.of(), lots), instruments);
        BigDecimal requirement = breakdown.currencies().getFirst().requirement();
        Int128 rowCharges = new Int128();
        long[] quotes = instruments.quotes(method).table();
        for (Lot lot : lots) {
            long units = Rules.units(instruments.terms(lot.instrument()), lot.quantity())
                    .longValueExact();
            Rows.add(units, quotes, Quotes.WIDTH * lot.instrument(), new Int128(), rowCharges);
        }
        return requirement.setScale(Decimals.PLACES).unscaledValue().subtract(rowCharges.toBigInteger());
    }

    private long shortOptionsCharge(Groups groups, int group) {
        holdsAtThisMarkOnly();
        Terms underlying = instruments.terms(groups.underlying(group));
        Rows rows = groups.rows();
        long charge = 0;
        for (int row = groups.firstOption(group); row != Slots.NONE; row = rows.next(row)) {
            if (rows.units(row) < 0 && !groups.inClass(rows.instrument(row))) {
                long each = Rules.shortOptionCharge(instruments.terms(rows.instrument(row)), underlying.rates(), mark);
                charge = Math.addExact(charge, Math.multiplyExact(-rows.units(row), each));
            }
        }
        return charge;
    }

    private long classCharge(Groups groups, int group) {
        long stock = groups.stockUnits(group);
        long[] gains = stock == 0 ? NO_GAINS : instruments.stockGains(groups.underlying(group));
        double stockReach = Math.abs((double) stock) * (Math.abs(gains[0]) + Math.abs(gains[POINTS - 1]) + 4);
        if (stockReach + groups.optionsReach(group) >= NARROW) {
            throw new ArithmeticException("a class is too large for 64 bits");
        }
        long worst = Long.MIN_VALUE;
        for (int point = 0; point < POINTS; point++) {
            losses[point] = -(stock * gains[point] + groups.optionsGain(group, point));
            worst = Math.max(worst, losses[point]);
        }
        long highestMinimum = groups.classUnits(group) * Rules.CLASS_MINIMUM;
        if (stock != 0) {
            if (stockLeads(stock, gains, highestMinimum)) {
                floor = mark - (mark >> FALL_SHIFT);
            } else {
                holdsAtThisMarkOnly();
            }
        }
        long charge = worst >= highestMinimum ? worst : Math.max(worst, minimum(groups, group));
        long stockAlone = -Math.min(stock * gains[0], stock * gains[POINTS - 1]);
        return charge - stockAlone;
    }

    /**
     * Whether the class does worst where its stock alone does, even after a fall. A rise only widens that lead. While
     * it lasts the class is charged what the stock's row is, plus the options' loss at that point, which is constant.
     */
    private boolean stockLeads(long stock, long[] gains, long highestMinimum) {
        int lead = stock > 0 ? 0 : POINTS - 1;
        long leadLoss = losses[lead] - 4 * Math.abs(stock); // allows for the rounding of gains
        boolean leads = mark > 0 && leadLoss - highestMinimum > (-stock * gains[lead]) >> FALL_SHIFT;
        for (int point = 0; leads && point < POINTS; point++) {
            leads = point == lead || leadLoss - losses[point] > (stock * (gains[point] - gains[lead])) >> FALL_SHIFT;
        }
        return leads;
    }

    private long minimum(Groups groups, int group) {
        Rows rows = groups.rows();
        long minimum = 0;
        for (int row = groups.firstOption(group); row != Slots.NONE; row = rows.next(row)) {
            int option = rows.instrument(row);
            long units = rows.units(row);
            if (groups.inClass(option)) {
                minimum += Math.abs(units) * Rules.classMinimum(units < 0, instruments.mark(option));
                if (units > 0) {
                    mustBeWorkedOutEachTime();
                }
            }
        }
        return minimum;
    }

    private void holdsAtThisMarkOnly() {
        floor = Math.max(floor, mark);
        ceiling = Math.min(ceiling, mark);
    }

    /** The charge depends on more than the underlying's mark. */
    private void mustBeWorkedOutEachTime() {
        floor = Long.MAX_VALUE;
        ceiling = Long.MIN_VALUE;
    }
}
