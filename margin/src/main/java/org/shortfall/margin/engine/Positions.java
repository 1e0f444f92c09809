package org.shortfall.margin.engine;

import java.math.BigDecimal;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.shortfall.margin.rules.Mixed;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Stresses;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Quantity;
import org.shortfall.model.Scenarios;

/**
 * Everyone's net position in one instrument. It keeps in the {@link Totals} their values, their concentration add-ons
 * and what each is charged on its own. {@link Nets} add the charges that involve other instruments. A position's
 * owner is twice its sleeve, plus one under the portfolio method, and its part is in millionths.
 *
 * <p>An option has no charge of its own. In place of a method it has whether its value counts in the requirement, as it does
 * beside a strategy's maintenance.
 */
final class Positions extends Quantities {
    /** Long and short, under each method. */
    static final int COLUMNS = 4;

    /** A tick under this is left to the {@link Floors}. */
    long highestFloor = Long.MIN_VALUE;

    private Terms terms;
    // Most lists of a wide book are an option's, and short. These spare them a wait for the terms.
    /** Zero if it is not whole. */
    private final int multiplier;

    private final boolean isOption;
    private final boolean leavesOutUnlendable;
    private boolean mayBeConcentrated;
    private long mark;
    private long largestQuantity;

    // What a unit, or a future's contract, is charged at the mark. An array would be one more wait for memory.
    private long rulesLong;
    private long rulesShort;
    private long portfolioLong;
    private long portfolioShort;

    Positions(Terms terms, boolean leavesOutUnlendable, long mark) {
        this.terms = terms;
        multiplier = Math.toIntExact(terms.wholeMultiplier());
        isOption = terms.kind().isOption();
        this.leavesOutUnlendable = leavesOutUnlendable;
        setMark(mark);
    }

    void forEachSleeve(IntConsumer visitor) {
        for (int slot = 0; slot < end; slot++) {
            if (millionths(slot) != 0) {
                visitor.accept(sleeve(slot));
            }
        }
    }

    long millionths(int slot) {
        return quantity(slot) * Quantity.ONE + part(slot);
    }

    int sleeve(int slot) {
        return sleeveIn(data[slot]);
    }

    /** Gives the cells in which a position counts, and its amounts there. {@code scratch} is empty, and left so. */
    void describe(int slot, Totals scratch, BiConsumer<Integer, BigDecimal> amounts) {
        int spare = scratch.open(0);
        count(slot, 1, spare, scratch);
        amounts.accept(Totals.equityCell(sleeve(slot)), scratch.amount(Totals.equityCell(spare)));
        amounts.accept(Totals.requirementCell(sleeve(slot)), scratch.amount(Totals.requirementCell(spare)));
        scratch.close(spare);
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

    void set(int slot, int sleeve, Method method, long millionths, Totals totals) {
        long quantity = Math.floorDiv(millionths, Quantity.ONE);
        count(slot, -1, totals);
        put(slot, 2 * sleeve + (method == Method.PORTFOLIO ? 1 : 0), quantity, millionths - quantity * Quantity.ONE);
        count(slot, 1, totals);
        noteSize(slot);
    }

    static Method methodOfOption(boolean isValueCounted) {
        return isValueCounted ? Method.RULES : Method.PORTFOLIO;
    }

    boolean isOption() {
        return isOption;
    }

    /** {@code scratch} has room for {@link #COLUMNS}. */
    void move(long newMark, Totals totals, long[] scratch) {
        move(terms, newMark, totals, scratch);
    }

    /** For new terms of the same kind and multiplier. */
    void setTerms(Terms newTerms, Totals totals) {
        if (isOption) {
            terms = newTerms;
        } else if (newTerms.liquidQuantity() == terms.liquidQuantity()
                && newTerms.contractMargin() == terms.contractMargin()) {
            move(newTerms, mark, totals, new long[COLUMNS]);
        } else {
            countAfresh(newTerms, mark, totals);
        }
    }

    /** A future's charge is for a contract and not a unit, so it must stay the same. */
    @SuppressWarnings("ReferenceEquality") // It spares every tick the collector's barrier on a store.
    private void move(Terms newTerms, long newMark, Totals totals, long[] scratch) {
        Terms oldTerms = terms;
        long oldMark = mark;
        for (int column = 0; column < COLUMNS; column++) {
            scratch[column] = chargeEach(column);
        }
        if (newTerms != oldTerms) {
            terms = newTerms;
        }
        setMark(newMark);
        long largestChange = Math.abs(mark - oldMark);
        for (int column = 0; column < COLUMNS; column++) {
            long change = chargeEach(column) - scratch[column];
            largestChange = Math.max(largestChange, Math.abs(change));
            scratch[column] = isShort(column) ? -change : change;
        }
        double unitsEach = multiplier != 0 ? multiplier : terms.roughUnits(Quantity.ONE);
        if (!totals.reserve(largestChange * unitsEach * Math.max(1, largestQuantity))) {
            terms = oldTerms;
            setMark(oldMark);
            countAfresh(newTerms, newMark, totals);
            return;
        }
        if (multiplier != 0 && parts == null) {
            for (int column = 0; column < COLUMNS; column++) {
                scratch[column] *= multiplier;
            }
            addToAll((mark - oldMark) * multiplier, scratch, totals.cells());
        } else {
            moveWithFractions(mark - oldMark, scratch, totals);
        }
        if (mayBeConcentrated) {
            moveConcentration(
                    Rules.concentrationCharge(terms, mark) - Rules.concentrationCharge(oldTerms, oldMark), totals);
        }
    }

    /**
     * The changes are for one unit. Most are a whole number of hundred-millionths for one share or contract too, whatever
     * its multiplier, and then only the fractions of quantities need more than the usual walk.
     */
    private void moveWithFractions(long valueEach, long[] chargeEach, Totals totals) {
        Mixed one = terms.units(Quantity.ONE);
        boolean wholesAreExact = one.times(valueEach).part() == 0;
        for (int column = 0; column < COLUMNS; column++) {
            wholesAreExact &= one.times(chargeEach[column]).part() == 0;
        }
        for (int slot = 0, slots = wholesAreExact && parts == null ? 0 : end; slot < slots; slot++) {
            long millionths = wholesAreExact ? part(slot) : millionths(slot);
            if (millionths != 0) {
                Mixed units = terms.units(millionths);
                int sleeve = sleeveIn(data[slot]);
                totals.add(Totals.equityCell(sleeve), units, valueEach);
                totals.add(Totals.requirementCell(sleeve), units, chargeEach[column(data[slot])]);
            }
        }
        if (wholesAreExact) {
            for (int column = 0; column < COLUMNS; column++) {
                chargeEach[column] = one.times(chargeEach[column]).whole();
            }
            addToAll(one.times(valueEach).whole(), chargeEach, totals.cells());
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
            if (terms.unitsRoundedUp(millionths(slot)) > terms.liquidQuantity()) {
                addBeyondLiquid(slot, change, sleeve(slot), totals);
            }
        }
    }

    private void countAfresh(Terms newTerms, long newMark, Totals totals) {
        for (int slot = 0; slot < end; slot++) {
            count(slot, -1, totals);
        }
        terms = newTerms;
        setMark(newMark);
        largestQuantity = 0;
        mayBeConcentrated = false;
        for (int slot = 0; slot < end; slot++) {
            count(slot, 1, totals);
            noteSize(slot);
        }
    }

    private void noteSize(int slot) {
        largestQuantity = Math.max(largestQuantity, Math.abs(quantity(slot)));
        mayBeConcentrated |= terms.unitsRoundedUp(millionths(slot)) > terms.liquidQuantity();
    }

    /** Adds a position to its sleeve's totals, or takes it off if {@code sign} is -1. */
    private void count(int slot, int sign, Totals totals) {
        count(slot, sign, sleeve(slot), totals);
    }

    private void count(int slot, int sign, int sleeve, Totals totals) {
        long record = data[slot];
        long quantity = quantityIn(record);
        long part = part(slot);
        if ((quantity | part) == 0) {
            return;
        }
        int equity = Totals.equityCell(sleeve);
        int requirement = Totals.requirementCell(sleeve);
        long charge = (quantity < 0 ? -sign : sign) * chargeEach(column(record));
        boolean byContract = Rules.isChargedByContract(terms);
        long size;
        if (multiplier != 0 && part == 0) {
            totals.add(equity, quantity * multiplier, sign * mark);
            totals.add(requirement, byContract ? quantity : quantity * multiplier, charge);
            size = Math.abs(quantity) * multiplier;
        } else {
            Mixed units = terms.units(millionths(slot));
            totals.add(equity, units, sign * mark);
            totals.add(requirement, byContract ? new Mixed(quantity, part * Decimals.ONE) : units, charge);
            size = Math.max(units.ceiling(), -units.whole());
        }
        if (size > terms.liquidQuantity()) {
            addBeyondLiquid(slot, sign * Rules.concentrationCharge(terms, mark), sleeve, totals);
        }
    }

    private void addBeyondLiquid(int slot, long each, int sleeve, Totals totals) {
        Mixed size = terms.units(Math.abs(millionths(slot)));
        Mixed beyond = new Mixed(size.whole() - terms.liquidQuantity(), size.part());
        totals.add(Totals.requirementCell(sleeve), beyond, each);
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

    private void setMark(long newMark) {
        mark = newMark;
        if (isOption) {
            rulesLong = Rules.longOptionCharge(mark);
            rulesShort = -rulesLong;
            return;
        }
        rulesLong = Rules.longCharge(terms, mark);
        rulesShort = Rules.shortCharge(terms, mark);
        portfolioLong = rulesLong;
        portfolioShort = rulesShort;
        if (terms.kind() == Kind.STOCK) {
            long down = Rules.stockGain(terms.rates(), mark, 0);
            long up = Rules.stockGain(terms.rates(), mark, Scenarios.POINTS - 1);
            portfolioLong =
                    leavesOutUnlendable && Stresses.hasNoLoanValue(terms, true) ? rulesLong : -Math.min(down, up);
            portfolioShort = Math.max(down, up);
        }
    }
}
