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
    private final boolean hasScenarios;
    private long largestQuantity;

    Positions(Terms terms, boolean hasScenarios) {
        this.terms = terms;
        this.hasScenarios = hasScenarios;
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

    void set(int slot, int sleeve, Method method, long quantity, long mark, Totals totals) {
        count(data[slot], -1, mark, totals);
        put(slot, 2 * sleeve + (method == Method.PORTFOLIO ? 1 : 0), quantity);
        count(data[slot], 1, mark, totals);
        largestQuantity = Math.max(largestQuantity, Math.abs(quantity));
    }

    /** {@code scratch} has room for {@link #COLUMNS}. */
    void move(long oldMark, long mark, Totals totals, long[] scratch) {
        long largestChange = Math.abs(mark - oldMark);
        for (int column = 0; column < COLUMNS; column++) {
            long change = chargeEach(column, mark) - chargeEach(column, oldMark);
            largestChange = Math.max(largestChange, Math.abs(change));
            scratch[column] = (isShort(column) ? -change : change) * terms.multiplier();
        }
        if (!totals.reserve((double) largestChange * terms.multiplier() * largestQuantity)) {
            moveWithChecks(oldMark, mark, totals);
            return;
        }
        addToAll((mark - oldMark) * terms.multiplier(), scratch, totals.cells());
        if (largestQuantity * terms.multiplier() > terms.liquidQuantity()) {
            moveConcentration(
                    Rules.concentrationCharge(terms, mark) - Rules.concentrationCharge(terms, oldMark), totals);
        }
    }

    /** Most of an epoch's time goes here. */
    private void addToAll(long valueEach, long[] chargeEach, long[] cells) {
        long[] records = data;
        for (int slot = 0, slots = end; slot < slots; slot++) {
            long record = records[slot];
            long quantity = quantityIn(record);
            int sleeve = sleeveIn(record);
            cells[Totals.equityCell(sleeve)] += quantity * valueEach;
            cells[Totals.requirementCell(sleeve)] += quantity * chargeEach[column(record)];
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

    private void moveWithChecks(long oldMark, long mark, Totals totals) {
        largestQuantity = 0;
        for (int slot = 0; slot < end; slot++) {
            count(data[slot], -1, oldMark, totals);
            count(data[slot], 1, mark, totals);
            largestQuantity = Math.max(largestQuantity, Math.abs(quantity(slot)));
        }
    }

    /** Adds a position to its sleeve's totals, or takes it off if {@code sign} is -1. */
    private void count(long record, int sign, long mark, Totals totals) {
        long quantity = quantityIn(record);
        if (quantity == 0) {
            return;
        }
        int sleeve = sleeveIn(record);
        int requirement = Totals.requirementCell(sleeve);
        totals.add(Totals.equityCell(sleeve), sign * quantity * terms.multiplier(), mark);
        totals.add(
                requirement,
                sign * Math.abs(quantity) * Rules.chargesPerContract(terms),
                chargeEach(column(record), mark));
        long beyond = unitsBeyondLiquid(quantity);
        if (beyond > 0) {
            totals.add(requirement, sign * beyond, Rules.concentrationCharge(terms, mark));
        }
    }

    private long unitsBeyondLiquid(long quantity) {
        return Math.abs(quantity) * terms.multiplier() - terms.liquidQuantity();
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

    private long chargeEach(int column, long mark) {
        Method method = method(column);
        if (terms.kind().isOption() && (isShort(column) || Rules.joinsClass(method, hasScenarios))) {
            return 0;
        }
        if (terms.kind() == Kind.STOCK && method == Method.PORTFOLIO) {
            long down = Rules.stockGain(terms.rates(), mark, 0);
            long up = Rules.stockGain(terms.rates(), mark, Scenarios.POINTS - 1);
            return isShort(column) ? Math.max(down, up) : -Math.min(down, up);
        }
        return isShort(column) ? Rules.shortCharge(terms, mark) : Rules.longCharge(terms, mark);
    }
}
