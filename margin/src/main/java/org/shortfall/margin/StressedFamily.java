package org.shortfall.margin;

import static org.shortfall.margin.MovingClasses.CLASSES;
import static org.shortfall.margin.MovingClasses.CLASS_COUNT;
import static org.shortfall.margin.MovingClasses.FIRST_CHEAP;
import static org.shortfall.margin.MovingClasses.FIXED_MINIMUM;
import static org.shortfall.margin.MovingClasses.HAS_FRACTIONS;
import static org.shortfall.margin.MovingClasses.HAS_OPTIONS;
import static org.shortfall.margin.MovingRecords.BODY;
import static org.shortfall.model.Scenarios.POINTS;

import java.util.BitSet;
import java.util.Objects;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Gains;
import org.shortfall.model.Kind;
import org.shortfall.model.Quantity;
import org.shortfall.model.Rates;
import org.shortfall.model.RuleChange;

/**
 * A class, or a group of classes, under the portfolio method.
 *
 * <p>What options gain at each point depends on no mark. So a net rests if it has no stock, or if it does worst where each
 * of its stocks does, as most do: it then costs what they cost alone, plus a constant. Each stock has a band of about 3%
 * either way, and a net is judged with every stock at the foot of its band. A higher mark only widens that point's lead, so a
 * net that rests there rests throughout. When a stock leaves its band, the nets that hold it are charged again.
 */
final class StressedFamily extends Family {
    // A member's row. Amounts are for one share or contract.
    /** The number of the member's class in this family, above its multiplier (zero unless whole), above its flags. */
    private static final int KIND = 2;
    /** No gain or minimum is larger than this, anywhere in a stock's band. */
    static final int REACH = 3;
    /** Its class's offset, above a stock's {@linkplain #LIVE_GAINS live row} plus one, if it has one. */
    private static final int OFFSET = 4;
    /** What a long option adds to the minimum, if it {@link #IS_HEARD}. */
    static final int LONG_MINIMUM = 5;
    /** The middle of a stock's band. */
    private static final int CENTER = 5;
    /** An option's, or a stock's at the foot of its band. */
    static final int GAINS = 6;

    static final int WIDTH = GAINS + POINTS;

    /** A stock that a moving net holds has a second row, which no leg uses, with its gains at the latest mark here. */
    static final int LIVE_GAINS = GAINS;

    private static final long STOCK = 1;
    private static final long OPTION = 2;
    /** It takes its points in the other order. */
    private static final long INVERSE = 4;

    private static final long NO_LOAN_VALUE = 8;
    private static final long IS_HEARD = 16;
    /** An option whose mark is, or has been, near enough to decide what it adds to a minimum. */
    private static final long IS_CHEAP = 32;

    private static final int MULTIPLIER_SHIFT = 6;
    private static final int CLASS_SHIFT = 36;

    private static final int LAST_POINT = POINTS - 1;
    private static final long BAND_DIVISOR = 32;
    /** From one edge of its band to the other, a stock's gains change by less than one part in so many of its reach. */
    private static final long DRIFT_DIVISOR = BAND_DIVISOR / 2 - 1;

    private final MovingClasses moving;
    private final OptionSums optionSums = new OptionSums(this);

    /** The options that are heard and not cheap, where a large net can look them up without waiting for their rows. */
    private @Nullable BitSet dear;

    /** Null for a family of one class. */
    private final @Nullable Int2IntHashMap classNumbers;

    // Since the moving nets were last all brought up to date.
    private boolean haveStocksMoved;
    private boolean haveOptionsMoved;

    StressedFamily(Families families, int key) {
        super(families, key, WIDTH);
        moving = new MovingClasses(families);
        classNumbers = FamilyKeys.sortOf(key) == FamilyKeys.Sort.GROUP ? new Int2IntHashMap(-1) : null;
    }

    @Override
    void load(int row) {
        Instruments instruments = families.instruments;
        int instrument = instrumentAt(row);
        Terms terms = instruments.terms(instrument);
        long kind = terms.kind().isOption() ? OPTION : terms.kind() == Kind.STOCK ? STOCK : 0;
        if (instruments.has(RuleChange.CLASSES_AND_GROUPS)) {
            kind |= ClassCharge.ownPoint(
                                    instruments.terms(terms.head(instrument)).rates(), 0)
                            != 0
                    ? INVERSE
                    : 0;
            kind |= terms.kind() == Kind.STOCK && Stresses.hasNoLoanValue(terms, true) ? NO_LOAN_VALUE : 0;
        }
        unload(row);
        if (classNumbers != null) {
            int riskClass = instruments.classOf(instrument);
            kind |= (long) classNumbers.computeIfAbsent(riskClass, (int _) -> classNumbers.size()) << CLASS_SHIFT;
            members.data[row + OFFSET] =
                    Objects.requireNonNull(instruments.groupOf(riskClass)).offset() << Integer.SIZE;
        }
        members.data[row + KIND] = kind | terms.wholeMultiplier() << MULTIPLIER_SHIFT;
        if ((kind & STOCK) != 0) {
            center(row, terms.rates());
        } else if ((kind & OPTION) != 0) {
            putVector(row, instruments.gains(instrument, POINTS));
        }
    }

    @Override
    void unload(int row) {
        if (liveMember(row) != PackedRecords.NO_SLOT) {
            members.release(liveMember(row));
        }
        members.data[row + OFFSET] = 0;
        setDear(row, false);
    }

    private void center(int row, Rates rates) {
        long mark = valueAt(row);
        long band = Math.abs(mark) / BAND_DIVISOR;
        members.data[row + CENTER] = mark;
        families.quiet.narrow(place(instrumentAt(row)), mark - band, mark + band);
        setStockGains(row, row + GAINS, rates, mark - mark / BAND_DIVISOR);
        long top = Math.abs(mark) + band;
        setReach(row, Math.max(-Rules.stockGain(rates, top, 0), Rules.stockGain(rates, top, LAST_POINT)) + 1);
    }

    private void setStockGains(int row, int at, Rates rates, long mark) {
        for (int point = 0; point < POINTS; point++) {
            members.data[at + pointOf(row, point)] = multiplier(row) * Rules.stockGain(rates, mark, point);
        }
    }

    @Override
    void setVector(int row, Gains gains) {
        if ((members.data[row + KIND] & OPTION) != 0) {
            optionSums.countVector(row, -1);
            putVector(row, gains);
            optionSums.countVector(row, 1);
        }
    }

    @Override
    void beforeRenewal(int net) {
        optionSums.followNewVectors(net);
    }

    @Override
    void afterRenewals() {
        optionSums.forgetNewVectors();
    }

    private void putVector(int row, Gains gains) {
        long largest = Rules.CLASS_MINIMUM;
        for (int point = 0; point < POINTS; point++) {
            largest = Math.max(largest, Math.abs(gains.at(point)));
            members.data[row + GAINS + pointOf(row, point)] = multiplier(row) * gains.at(point);
        }
        setReach(row, largest);
    }

    @Override
    boolean valueMoved(int row, long value) {
        long[] rows = members.data;
        boolean hasLeftBand = (rows[row + KIND] & STOCK) != 0
                && Math.abs(value - rows[row + CENTER]) > Math.abs(rows[row + CENTER]) / BAND_DIVISOR;
        if (hasLeftBand) {
            // Its live row stays, as moving records name it until their nets are charged again.
            rows[row + KIND] &= ~IS_HEARD;
            families.quiet.ignore(place(instrumentAt(row)));
            center(row, families.instruments.terms(instrumentAt(row)).rates());
            return false;
        }
        boolean hasTurnedCheap = (rows[row + KIND] & (OPTION | IS_HEARD | IS_CHEAP)) == (OPTION | IS_HEARD)
                && value < Rules.CLASS_MINIMUM;
        if (hasTurnedCheap) {
            rows[row + KIND] |= IS_CHEAP;
            setDear(row, false);
        }
        if ((rows[row + KIND] & IS_HEARD) != 0) {
            haveStocksMoved |= (rows[row + KIND] & STOCK) != 0;
            haveOptionsMoved |= (rows[row + KIND] & OPTION) != 0;
            follow(row, value);
        }
        return !hasTurnedCheap;
    }

    /** For a member that {@link #IS_HEARD}. An option's mark matters only under the most that a unit adds to a minimum. */
    private void follow(int row, long value) {
        int instrument = instrumentAt(row);
        if ((members.data[row + KIND] & STOCK) != 0) {
            Rates rates = families.instruments.terms(instrument).rates();
            setStockGains(row, WIDTH * liveMember(row) + LIVE_GAINS, rates, value);
            return;
        }
        members.data[row + LONG_MINIMUM] = multiplier(row) * Rules.classMinimum(false, value);
        if (value >= Rules.CLASS_MINIMUM) {
            families.quiet.narrow(place(instrument), Rules.CLASS_MINIMUM, Long.MAX_VALUE);
        } else {
            families.quiet.listen(place(instrument));
        }
    }

    private void hear(int row) {
        if ((members.data[row + KIND] & IS_HEARD) != 0) {
            return;
        }
        members.data[row + KIND] |= IS_HEARD;
        if ((members.data[row + KIND] & STOCK) != 0) {
            if (liveMember(row) == PackedRecords.NO_SLOT) {
                int live = members.allocate();
                members.data[row + OFFSET] |= live + 1L;
            }
            families.quiet.listen(place(instrumentAt(row)));
        } else if (valueAt(row) < 2 * Rules.CLASS_MINIMUM) {
            members.data[row + KIND] |= IS_CHEAP;
        }
        follow(row, valueAt(row));
    }

    private void setDear(int row, boolean isDear) {
        if (isDear && dear == null && optionSums.keepsAny()) {
            dear = new BitSet();
        }
        if (dear != null) {
            dear.set(row / WIDTH, isDear);
        }
    }

    private int liveMember(int row) {
        return (int) members.data[row + OFFSET] - 1;
    }

    private int pointOf(int row, int ownPoint) {
        return (members.data[row + KIND] & INVERSE) != 0 ? LAST_POINT - ownPoint : ownPoint;
    }

    /** A member whose figures are not whole, or have wrapped, gets a reach that no net can take. */
    private void setReach(int row, long forOneUnit) {
        boolean fits = multiplier(row) != 0 && (double) multiplier(row) * forOneUnit < MOST_CHARGE;
        members.data[row + REACH] = fits ? multiplier(row) * forOneUnit : MOST_CHARGE;
    }

    long multiplier(int row) {
        return members.data[row + KIND] >>> MULTIPLIER_SHIFT & ((1L << (CLASS_SHIFT - MULTIPLIER_SHIFT)) - 1);
    }

    @Override
    long touch() {
        return moving.end;
    }

    @Override
    long touchStart() {
        return moving.touchStart();
    }

    @Override
    void beforeLegChanges(int net, long leg, long newLeg) {
        optionSums.beforeLegChanges(net, leg, newLeg);
    }

    @Override
    void forget(int net) {
        optionSums.forget(net);
    }

    @Override
    void startAfresh() {
        optionSums.forgetAll();
    }

    boolean isOption(int row) {
        return (members.data[row + KIND] & OPTION) != 0;
    }

    /** The number among these sums of the member's class. */
    int classIn(ClassSums sums, int row) {
        int riskClass = classNumbers == null ? 0 : sums.classFor(classAt(row));
        sums.offsets[riskClass] = members.data[row + OFFSET] >>> Integer.SIZE;
        return riskClass;
    }

    int classAt(int row) {
        return (int) (members.data[row + KIND] >>> CLASS_SHIFT);
    }

    @Override
    boolean charge(int net) {
        ClassSums sums = optionSums.addUp(net);
        if (sums == null) {
            return false;
        }
        long[] legs = nets.data;
        long[] rows = members.data;
        double reach = sums.optionReach;
        long stockUnits = 0;
        long stockReach = 0;
        long stocksAlone = 0;
        int worstEnds = 0;
        boolean hasFraction = false;
        for (int i = 0, count = legCount(net); i < count; i++) {
            long leg = legs[net + LEGS + i];
            if ((leg & Leg.SUMMED) != 0) {
                continue;
            } else if ((leg & Leg.UNFIT) != 0) {
                return false;
            }
            int row = WIDTH * Leg.member(leg);
            long kind = rows[row + KIND];
            if ((kind & STOCK) == 0 || ((kind & NO_LOAN_VALUE) != 0 && leg >= 0)) {
                continue;
            }
            int riskClass = classIn(sums, row);
            worstEnds |= leg >= 0 ^ (kind & INVERSE) != 0 ^ rows[row + CENTER] < 0 ? 1 : 2;
            // More of a stock only makes its own worst point worse, so a net that rests without the fraction rests.
            hasFraction |= (leg & Leg.FRACTION) != 0;
            long quantity = Leg.towardsZero(leg);
            stockUnits += (Math.abs(quantity) + 1) * multiplier(row);
            stockReach += Math.abs(quantity) * rows[row + REACH];
            reach += (Math.abs((double) quantity) + 1) * rows[row + REACH];
            stocksAlone -= ClassSums.least(quantity * rows[row + GAINS], quantity * rows[row + GAINS + LAST_POINT]);
            sums.nextStock[i] = sums.firstStock[riskClass];
            sums.firstStock[riskClass] = i;
            ClassSums.add(sums.gains, POINTS * riskClass, quantity, rows, row + GAINS);
        }
        if (reach >= MOST_CHARGE) {
            return false;
        }
        long fixedMinimum = (sums.optionUnits - sums.netOptionUnits) / 2 * Rules.CLASS_MINIMUM;
        long highestMinimum = sums.optionUnits * Rules.CLASS_MINIMUM;
        long[] results = sums.results();
        long inside = ClassSums.leastInside(results);
        long loss = -ClassSums.least(inside, ClassSums.least(results[0], results[LAST_POINT]));
        // A stock's gains are each rounded to half a unit, here and at any other mark, and so is each class's credit.
        long rounding = 3 * stockUnits + sums.count;
        if (worstEnds == 0 && fixedMinimum == 0 && families.totals.exemptCell(sleeveOf(net)) != Totals.NO_CELL) {
            // Long options alone are paid for, so a house multiplier spares them.
            startMoving(net, cellOf(net), 0, ~Math.max(0, loss), loss < highestMinimum);
            startMoving(net, families.totals.exemptCell(sleeveOf(net)), 0, ~Math.max(0, loss), loss < highestMinimum);
            return true;
        } else if (worstEnds == 0 && (loss >= highestMinimum || fixedMinimum == highestMinimum)) {
            rest(net, Math.max(loss, fixedMinimum));
            return true;
        } else if (worstEnds == 1 || worstEnds == 2) {
            int point = worstEnds == 1 ? 0 : LAST_POINT;
            long runnerUp = ClassSums.least(ClassSums.least(inside, results[LAST_POINT - point]), -highestMinimum);
            if (runnerUp - results[point] > rounding && (sums.count == 1 || allStocksLoseAt(sums, point, rounding))) {
                rest(net, loss - stocksAlone);
                return true;
            }
        }
        long drift = stockReach / DRIFT_DIVISOR + rounding;
        boolean minimumMayDecide = hasFraction || loss - drift < highestMinimum;
        sums.contenders = ClassSums.pointsUpTo(results, 2 * drift - loss);
        long classCount = worstEnds == 0 ? ~Math.max(0, loss) : sums.count + (hasFraction ? HAS_FRACTIONS : 0);
        startMoving(net, cellOf(net), fixedMinimum, classCount, minimumMayDecide);
        return true;
    }

    /** A class that gains counts only in part, and then so does a change in its stock's gain. */
    private static boolean allStocksLoseAt(ClassSums sums, int point, long rounding) {
        for (int riskClass = 0; riskClass < sums.count; riskClass++) {
            if (sums.firstStock[riskClass] != ClassSums.END && sums.gains[POINTS * riskClass + point] + rounding > 0) {
                return false;
            }
        }
        return true;
    }

    private void startMoving(int net, int cell, long fixedMinimum, long classCount, boolean withLongOptions) {
        ClassSums sums = families.classSums;
        long[] legs = nets.data;
        long[] body = families.body(CLASSES + (POINTS + 1) * sums.count + 2 * legCount(net));
        body[FIXED_MINIMUM - BODY] = fixedMinimum;
        body[CLASS_COUNT - BODY] = classCount;
        int end = CLASSES - BODY;
        if (classCount >= HAS_FRACTIONS) {
            body[end++] = 0;
        }
        for (int riskClass = 0; classCount > 0 && riskClass < sums.count; riskClass++) {
            int about = end++;
            body[about] = sums.offsets[riskClass] << Integer.SIZE;
            if (sums.hasOptions[riskClass]) {
                body[about] |= HAS_OPTIONS;
                System.arraycopy(sums.gains, POINTS * riskClass, body, end, POINTS);
                end += POINTS;
            }
            for (int i = sums.firstStock[riskClass]; i != ClassSums.END; i = sums.nextStock[i]) {
                long leg = legs[net + LEGS + i];
                int row = WIDTH * Leg.member(leg);
                if (sums.hasOptions[riskClass]) {
                    ClassSums.add(body, about + 1, -Leg.towardsZero(leg), members.data, row + GAINS);
                }
                hear(row);
                body[about]++;
                body[end++] = leg - Leg.member(leg) + liveMember(row);
                if (classCount >= HAS_FRACTIONS) {
                    body[end++] = Math.floorMod(ownerOf(net).entries().quantity(instrumentAt(row)), Quantity.ONE);
                }
            }
        }
        int firstCheap = end;
        if (withLongOptions) {
            body[FIXED_MINIMUM - BODY] = sums.optionUnits * Rules.CLASS_MINIMUM;
            end = addCheapLongs(net, body, end);
        }
        if (classCount < 0 && end == firstCheap && cell == cellOf(net)) {
            rest(net, Math.max(~classCount, body[FIXED_MINIMUM - BODY]));
            return;
        }
        body[FIRST_CHEAP - BODY] = sums.contenders << Integer.SIZE | (end == firstCheap ? 0 : BODY + firstCheap);
        int record = moving.add(net, cell, linkOf(net), body, end);
        setLink(net, record + 1);
        if (cell == cellOf(net)) {
            rest(net, 0);
        }
        moving.recount(record, members.data);
    }

    /** The fixed minimum counts every long option in full until this takes the cheap ones out. Returns the new end. */
    private int addCheapLongs(int net, long[] body, int start) {
        int end = start;
        for (int at = net + LEGS, last = at + legCount(net); at < last; at++) {
            long leg = nets.data[at];
            if (leg < 0 || (leg & Leg.SUMMED) == 0 || (dear != null && dear.get(Leg.member(leg)))) {
                continue;
            }
            int row = WIDTH * Leg.member(leg);
            hear(row);
            if ((members.data[row + KIND] & IS_CHEAP) != 0) {
                body[FIXED_MINIMUM - BODY] -= Leg.quantity(leg) * multiplier(row) * Rules.CLASS_MINIMUM;
                body[end++] = leg;
            } else {
                setDear(row, true);
            }
        }
        return end;
    }

    @Override
    void unlink(int first) {
        for (int link = first; link != 0; ) {
            int record = link - 1;
            link = moving.link(record);
            moving.remove(record);
        }
    }

    @Override
    int followMarks() {
        moving.recountAll(members.data, haveStocksMoved, haveOptionsMoved);
        haveStocksMoved = false;
        haveOptionsMoved = false;
        return moving.end;
    }
}
