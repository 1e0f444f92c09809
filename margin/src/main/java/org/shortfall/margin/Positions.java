package org.shortfall.margin;

import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Scenarios;

/**
 * Everyone's net position in one instrument. It keeps in the {@link Totals} their values, their concentration add-ons
 * and what each is charged on its own. {@link ShortOptions} and {@link Classes} add the charges that involve an
 * underlying. A position's owner is twice its sleeve, plus one under the portfolio method.
 */
final class Positions extends Quantities {
    /** Long and short, under each method. */
    static final int COLUMNS = 4;

    private final Terms terms;
    // Most lists of a wide book are an option's, and short. These spare them a wait for the terms.
    private final int multiplier;
    private final boolean isOption;
    private final boolean joinsClass;
    private boolean mayBeConcentrated;
    private long mark;
    private long largestQuantity;

    // What a unit, or a future's contract, is charged at the mark. An array would be one more wait for memory.
    private long rulesLong;
    private long rulesShort;
    private long portfolioLong;
    private long portfolioShort;

    Positions(Terms terms, boolean hasScenarios, long mark) {
        this.terms = terms;
        multiplier = Math.toIntExact(terms.multiplier());
        isOption = terms.kind().isOption();
        joinsClass = isOption && Rules.joinsClass(Method.PORTFOLIO, hasScenarios);
        setMark(mark);
    }

    @FunctionalInterface
    interface Visitor {
        void position(int sleeve, Method method, long quantity);
    }

    void forEach(Visitor visitor) {
        for (int slot = 0; slot < end; slot++) {
            if (quantity(slot) != 0) {
                visitor.position(sleeveIn(data[slot]), method(column(data[slot])), quantity(slot));
            }
        }
    }

    private static int sleeveIn(long record) {
        return ownerIn(record) >>> 1;
    }

    /** The mark at which these positions stand in the totals. */
    long mark() {
        return mark;
    }

    long touch() {
        return end + portfolioShort;
    }

    /** Reads what a tick needs beyond {@link #touch}. */
    long touchTerms() {
        return isOption ? 0 : terms.liquidQuantity() + terms.feed();
    }

    void set(int slot, int sleeve, Method method, long quantity, Totals totals) {
        count(data[slot], -1, totals);
        put(slot, 2 * sleeve + (method == Method.PORTFOLIO ? 1 : 0), quantity);
        count(data[slot], 1, totals);
        largestQuantity = Math.max(largestQuantity, Math.abs(quantity));
        mayBeConcentrated |= unitsBeyondLiquid(quantity) > 0;
    }

    /** {@code scratch} has room for {@link #COLUMNS}. */
    void move(long newMark, Totals totals, long[] scratch) {
        long oldMark = mark;
        for (int column = 0; column < COLUMNS; column++) {
            scratch[column] = chargeEach(column);
        }
        setMark(newMark);
        long largestChange = Math.abs(mark - oldMark);
        for (int column = 0; column < COLUMNS; column++) {
            long change = chargeEach(column) - scratch[column];
            largestChange = Math.max(largestChange, Math.abs(change));
            scratch[column] = (isShort(column) ? -change : change) * multiplier;
        }
        if (!totals.reserve((double) largestChange * multiplier * largestQuantity)) {
            moveWithChecks(oldMark, newMark, totals);
            return;
        }
        addToAll((mark - oldMark) * multiplier, scratch, totals.cells());
        if (mayBeConcentrated) {
            moveConcentration(
                    Rules.concentrationCharge(terms, mark) - Rules.concentrationCharge(terms, oldMark), totals);
        }
    }

    /** Most of an epoch's time goes here. */
    private void addToAll(long valueEach, long[] chargeEach, long[] cells) {
        long[] records = data;
        // Both lengths are powers of two, and the compiler knows that an index masked by one needs no check.
        int cellMask = cells.length - 1;
        int columnMask = chargeEach.length - 1;
        for (int slot = 0, slots = end; slot < slots; slot++) {
            long record = records[slot];
            long quantity = quantityIn(record);
            cells[((int) record & ~1) & cellMask] += quantity * valueEach;
            cells[((int) record | 1) & cellMask] +=
                    quantity * chargeEach[(int) Long.rotateLeft(record, 1) & columnMask];
        }
    }

    private void moveConcentration(long change, Totals totals) {
        for (int slot = 0; slot < end; slot++) {
            long beyond = unitsBeyondLiquid(quantity(slot));
            if (beyond > 0) {
                totals.add(Totals.requirementCell(sleeveIn(data[slot])), beyond, change);
            }
        }
    }

    private void moveWithChecks(long oldMark, long newMark, Totals totals) {
        setMark(oldMark);
        for (int slot = 0; slot < end; slot++) {
            count(data[slot], -1, totals);
        }
        setMark(newMark);
        largestQuantity = 0;
        for (int slot = 0; slot < end; slot++) {
            count(data[slot], 1, totals);
            largestQuantity = Math.max(largestQuantity, Math.abs(quantity(slot)));
        }
    }

    /** Adds a position to its sleeve's totals, or takes it off if {@code sign} is -1. */
    private void count(long record, int sign, Totals totals) {
        long quantity = quantityIn(record);
        if (quantity == 0) {
            return;
        }
        int sleeve = sleeveIn(record);
        int requirement = Totals.requirementCell(sleeve);
        totals.add(Totals.equityCell(sleeve), sign * quantity * multiplier, mark);
        totals.add(
                requirement, sign * Math.abs(quantity) * Rules.chargesPerContract(terms), chargeEach(column(record)));
        long beyond = unitsBeyondLiquid(quantity);
        if (beyond > 0) {
            totals.add(requirement, sign * beyond, Rules.concentrationCharge(terms, mark));
        }
    }

    private long unitsBeyondLiquid(long quantity) {
        return Math.abs(quantity) * multiplier - terms.liquidQuantity();
    }

    /** The method's bit above the sign's. */
    private static int column(long record) {
        return (int) Long.rotateLeft(record, 1) & 3;
    }

    private static Method method(int column) {
        return column >= 2 ? Method.PORTFOLIO : Method.RULES;
    }

    private static boolean isShort(int column) {
        return (column & 1) != 0;
    }

    private long chargeEach(int column) {
        long underRules = isShort(column) ? rulesShort : rulesLong;
        long underPortfolio = isShort(column) ? portfolioShort : portfolioLong;
        return method(column) == Method.PORTFOLIO ? underPortfolio : underRules;
    }

    /** A short option's charge, and any option's in a class, is not counted here. */
    private void setMark(long newMark) {
        mark = newMark;
        rulesLong = isOption ? Rules.longOptionCharge(mark) : Rules.longCharge(terms, mark);
        rulesShort = isOption ? 0 : Rules.shortCharge(terms, mark);
        portfolioLong = joinsClass ? 0 : rulesLong;
        portfolioShort = rulesShort;
        if (!isOption && terms.kind() == Kind.STOCK) {
            long down = Rules.stockGain(terms.rates(), mark, 0);
            long up = Rules.stockGain(terms.rates(), mark, Scenarios.POINTS - 1);
            portfolioLong = -Math.min(down, up);
            portfolioShort = Math.max(down, up);
        }
    }
}
