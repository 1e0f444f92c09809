package org.shortfall.margin.sheet;

import static org.shortfall.margin.rules.FuturesScan.SCENARIOS;
import static org.shortfall.margin.rules.VectorPricer.INPUTS;
import static org.shortfall.model.Scenarios.POINTS;

import java.util.Arrays;
import org.agrona.collections.LongArrayList;
import org.shortfall.margin.rules.Anchor;
import org.shortfall.margin.rules.DollarFloors;
import org.shortfall.margin.rules.FuturesScan;
import org.shortfall.margin.rules.Maintenance;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Strategy.Shape;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.VectorPricer;
import org.shortfall.model.Decimals;
import org.shortfall.model.Rates;
import org.shortfall.model.RuleChange;

/** Works out {@link Rows} from the market. It is confined to one thread. Rows are complete only once {@link #finish} has returned. */
final class RowWriter {
    /** A spare cell of an option's stress row, counted from the instrument's first cell. It bounds the size of the gains. */
    private static final int LARGEST_GAIN = Sheet.CELLS - 1;

    private static final int NO_HEAD = -1;

    /** The changes to rules rows since this was last emptied. */
    final Moves moves = new Moves();

    /**
     * At least the size of every strike, value and charge in the rules rows that were written since {@link #start}. It is the greatest
     * long if an option's value was negative.
     */
    long largestFigure;

    private final SheetMarket market;
    private final ConvertedFloors floors;
    private final VectorPricer pricer = new VectorPricer();
    private final long[] newRow = new long[Rows.RULES_ROW];

    /** The entries of the options whose gains are new, and may still be with the pricer. */
    private final LongArrayList withNewGains = new LongArrayList();

    private long[] rows = {};

    // What the options on one underlying share.
    private int chargedHead = NO_HEAD;
    private int pricedHead = NO_HEAD;
    private Rules.Underlying underlying = new Rules.Underlying(0, Rates.DEFAULT);
    private long longShare;
    private long shortShare;

    RowWriter(SheetMarket market) {
        this.market = market;
        floors = new ConvertedFloors(market);
    }

    void start(long[] into) {
        rows = into;
        largestFigure = 0;
        chargedHead = NO_HEAD;
        pricedHead = NO_HEAD;
    }

    /** @param isRevised a given vector is copied only if this is set */
    void write(Tile tile, int index, boolean isRevised) {
        long entry = tile.entries[index];
        if (Entry.has(entry, Entry.BY_SPAN)) {
            writeValueOnly(entry);
        } else if (Entry.has(entry, Entry.OPTION)) {
            writeOption(entry, tile.rates[index], tile.inputs, index * INPUTS, isRevised);
        } else if (Entry.has(entry, Entry.HEAD_IS_STOCK)) {
            writeStock(entry, tile.rates[index]);
        } else if (Entry.has(entry, Entry.HEAD_IS_FUTURE)) {
            writeFuture(Entry.instrument(entry));
        } else {
            writeOther(Entry.instrument(entry));
        }
    }

    void finish() {
        pricer.flush();
        for (int i = 0; i < withNewGains.size(); i++) {
            finishGains(withNewGains.getLong(i));
        }
        withNewGains.clear();
    }

    private void writeStock(long entry, Rates rates) {
        int stock = Entry.instrument(entry);
        long mark = market.mark(stock);
        long fall = Rules.nearestShare(rates.moveDown(), mark);
        long rise = Rules.nearestShare(rates.moveUp(), mark);
        newRow[Rows.STRESSED_LONG] = Math.max(fall, -rise);
        newRow[Rows.STRESSED_SHORT] = Math.max(rise, -fall);
        newRow[Rows.CONCENTRATION] = Rules.share(rates.addonRate(), mark);
        newRow[Rows.LONG_RATE] = rates.longRate();
        writeOutright(
                stock,
                Rules.share(rates.longRate(), mark),
                Rules.shortStockCharge(rates.shortRate(), mark, floors.of(entry)));
        if (Entry.has(entry, Entry.STRESS)) {
            int row = Sheet.firstCellOf(stock) + Rows.RULES_ROW;
            Rules.stockGains(rates, mark, rows, row);
            if (Entry.has(entry, Entry.INVERSE)) {
                Rows.reversePoints(rows, row);
            }
            rows[row + Rows.VALUE] = mark;
            rows[row + Rows.IS_STOCK] = 1;
            rows[row + Rows.LONG_MINIMUM] = 0;
            rows[row + Rows.SHORT_MINIMUM] = 0;
            rows[row + Rows.MAGNITUDE] = Rows.magnitude(Math.abs(mark) | Math.abs(fall) | Math.abs(rise));
        }
    }

    /** For a bond, a currency or an index. */
    private void writeOther(int instrument) {
        Terms terms = market.terms(instrument);
        long mark = market.mark(instrument);
        Arrays.fill(newRow, 0);
        writeOutright(
                instrument, Rules.longCharge(terms, mark), Rules.shortCharge(terms, mark, DollarFloors.AS_STATED));
    }

    private void writeOutright(int instrument, long longCharge, long shortCharge) {
        int row = Sheet.firstCellOf(instrument);
        long mark = market.mark(instrument);
        setPair(newRow, Rows.LONG, mark, longCharge);
        setPair(newRow, Rows.SHORT, -mark, shortCharge);
        moves.add(instrument, rows, row, newRow);
        System.arraycopy(newRow, 0, rows, row, Rows.RULES_ROW);
    }

    /** A scan row that gives no charge. */
    private void writeValueOnly(long entry) {
        int instrument = Entry.instrument(entry);
        int row = Sheet.firstCellOf(instrument);
        if (Entry.has(entry, Entry.OPTION)) {
            rows[row + Rows.SCAN_VALUE] = market.valuedAt(instrument);
            rows[row + Rows.SCAN_MAGNITUDE] = Rows.magnitude(Math.abs(rows[row + Rows.SCAN_VALUE]));
        } else {
            writeFuture(instrument);
        }
        Arrays.fill(rows, row, row + SCENARIOS, 0);
        rows[row + Rows.CONTRACT_MINIMUM] = 0;
        rows[row + Rows.SPREAD_MARGIN] = 0;
    }

    private void writeFuture(int future) {
        Terms terms = market.terms(future);
        int row = Sheet.firstCellOf(future);
        for (int scenario = 0; scenario < SCENARIOS; scenario++) {
            rows[row + scenario] = FuturesScan.futureGain(terms.contractMargin(), scenario);
        }
        long mark = market.mark(future);
        long multiplier = terms.multiplier().hundredMillionths();
        long fraction = multiplier % Decimals.ONE;
        long rest = mark % Decimals.ONE * fraction;
        long value = mark * (multiplier / Decimals.ONE) + mark / Decimals.ONE * fraction + rest / Decimals.ONE;
        boolean isExact = rest % Decimals.ONE == 0 && Math.abs((double) mark * multiplier / Decimals.ONE) < 0x1p62;
        rows[row + Rows.SCAN_VALUE] = isExact ? value : 0;
        rows[row + Rows.SCAN_MAGNITUDE] = isExact
                ? Rows.magnitude(largest(row, SCENARIOS)
                        | Math.abs(value)
                        | Math.abs(terms.risk().spreadMargin()))
                : Rows.TOO_LARGE;
        rows[row + Rows.CONTRACT_MINIMUM] = 0;
        rows[row + Rows.SPREAD_MARGIN] = terms.risk().spreadMargin();
    }

    private void writeOption(long entry, Rates rates, long[] inputs, int first, boolean isRevised) {
        int option = Entry.instrument(entry);
        long headMark = market.mark(Entry.head(entry));
        long price = Entry.has(entry, Entry.ADJUSTED) ? Rules.delivered(market.terms(option), headMark) : headMark;
        long strike = VectorPricer.strike(inputs, first);
        long sign = VectorPricer.sign(inputs, first);
        long mark = market.mark(option);
        long value = Entry.has(entry, Entry.HAS_FLOOR)
                ? Math.max(mark, Rules.leastOptionValue(sign * (price - strike), price))
                : mark;
        if (Entry.has(entry, Entry.RULES)) {
            chargeUnderlying(entry, rates, price);
            writeRulesRow(
                    Sheet.firstCellOf(option), Entry.has(entry, Entry.HAS_LOAN_VALUE), rates, sign > 0, strike, value);
        }
        if (!Entry.has(entry, Entry.STRESS)) {
            return;
        }
        writeStressValue(entry, value);
        if (!Entry.has(entry, Entry.HAS_GIVEN_VECTOR)) {
            price(entry, rates, inputs, first, value);
            withNewGains.addLong(entry);
        } else if (isRevised) {
            market.vector(option).gains().copyTo(rows, stressRow(entry));
            withNewGains.addLong(entry);
        } else {
            writeMagnitude(entry);
        }
    }

    /** An adjusted option, or one with converted floors, shares nothing with its neighbours. */
    private void chargeUnderlying(long entry, Rates rates, long price) {
        boolean isShared = !Entry.has(entry, Entry.ADJUSTED | Entry.CONVERTED_FLOORS);
        if (Entry.head(entry) != chargedHead || !isShared) {
            chargedHead = isShared ? Entry.head(entry) : NO_HEAD;
            underlying = new Rules.Underlying(price, rates);
            longShare = Rules.share(rates.longRate(), price);
            shortShare = Rules.shortStockCharge(rates.shortRate(), price, floors.of(entry));
        }
    }

    private void writeRulesRow(int row, boolean hasLoanValue, Rates rates, boolean isCall, long strike, long value) {
        largestFigure |= value < 0 ? Long.MAX_VALUE : Math.abs(strike);
        long price = underlying.mark();
        long premium = Rules.longOptionCharge(value);
        long bought = hasLoanValue ? Maintenance.ofLoan(premium) : 0;
        long naked = premium + underlying.shortOptionCharge(isCall ? 1 : 0, strike);
        long coveringValue = isCall ? price : -price;
        long coveringShare = isCall ? longShare : shortShare;
        long protectedShare = isCall ? shortShare : longShare;
        long covered = Maintenance.withStock(
                isCall ? Shape.COVERED_CALL : Shape.COVERED_PUT,
                price,
                coveringShare,
                rates.longRate(),
                strike,
                strike);
        long protective = Maintenance.withStock(
                isCall ? Shape.PROTECTIVE_CALL : Shape.PROTECTIVE_PUT,
                price,
                protectedShare,
                rates.longRate(),
                strike,
                strike);
        setPair(rows, row + Rows.LONG, value, bought + premium);
        setPair(rows, row + Rows.SHORT, -value, naked - premium);
        setPair(rows, row + Rows.COVERED, coveringValue - value, Math.min(covered, coveringShare + naked) - premium);
        setPair(
                rows,
                row + Rows.PROTECTIVE,
                value - coveringValue,
                Math.min(protective, protectedShare + bought) + premium);
    }

    private void writeStressValue(long entry, long value) {
        int row = stressRow(entry);
        if (Entry.has(entry, Entry.HEAD_IS_FUTURE)) {
            rows[row + Rows.SCAN_VALUE] = value;
            rows[row + Rows.CONTRACT_MINIMUM] = FuturesScan.shortOptionMinimum(
                    market.terms(Entry.head(entry)).contractMargin());
            rows[row + Rows.SPREAD_MARGIN] = 0;
        } else {
            DollarFloors own = floors.of(entry);
            rows[row + Rows.VALUE] = value;
            rows[row + Rows.IS_STOCK] = 0;
            rows[row + Rows.LONG_MINIMUM] = own.onOption(false, value);
            rows[row + Rows.SHORT_MINIMUM] = own.onOption(true, value);
        }
    }

    private void price(long entry, Rates rates, long[] inputs, int first, long value) {
        int option = Entry.instrument(entry);
        int head = Entry.head(entry);
        if (Entry.has(entry, Entry.ADJUSTED) || !market.version().has(RuleChange.MODEL_FITS_THE_MARK)) {
            pricedHead = NO_HEAD;
            pricer.add(Anchor.of(market, option), rows, stressRow(entry));
            return;
        }
        if (head != pricedHead) {
            pricedHead = head;
            long price = market.mark(head);
            if (Entry.has(entry, Entry.HEAD_IS_FUTURE)) {
                pricer.onFuture(FuturesScan.range(market.terms(head)), price, price);
            } else {
                pricer.onStock(rates, price, price);
            }
        }
        pricer.add(inputs, first, market.mark(option), value, rows, stressRow(entry));
    }

    private void finishGains(long entry) {
        boolean isScanned = Entry.has(entry, Entry.HEAD_IS_FUTURE);
        if (Entry.has(entry, Entry.INVERSE) && !isScanned) {
            Rows.reversePoints(rows, stressRow(entry));
        }
        rows[Sheet.firstCellOf(Entry.instrument(entry)) + LARGEST_GAIN] =
                isScanned ? largest(stressRow(entry), SCENARIOS) : largest(stressRow(entry), POINTS);
        writeMagnitude(entry);
    }

    private void writeMagnitude(long entry) {
        int row = stressRow(entry);
        long gain = rows[Sheet.firstCellOf(Entry.instrument(entry)) + LARGEST_GAIN];
        if (Entry.has(entry, Entry.HEAD_IS_FUTURE)) {
            rows[row + Rows.SCAN_MAGNITUDE] = Rows.magnitude(
                    gain | Math.abs(rows[row + Rows.SCAN_VALUE]) | Math.abs(rows[row + Rows.CONTRACT_MINIMUM]));
        } else {
            rows[row + Rows.MAGNITUDE] =
                    Rows.magnitude(gain | Math.abs(rows[row + Rows.VALUE]) | rows[row + Rows.SHORT_MINIMUM]);
        }
    }

    /** At least the size of each of these cells, and less than twice the greatest. */
    private long largest(int from, int count) {
        long bits = 0;
        for (int cell = 0; cell < count; cell++) {
            bits |= Math.abs(rows[from + cell]);
        }
        return bits;
    }

    private static int stressRow(long entry) {
        return Sheet.firstCellOf(Entry.instrument(entry))
                + (Entry.has(entry, Entry.HEAD_IS_FUTURE) ? 0 : Rows.RULES_ROW);
    }

    private void setPair(long[] cells, int at, long value, long charge) {
        largestFigure |= Math.abs(value) | Math.abs(charge);
        cells[at] = value;
        cells[at + 1] = charge;
    }
}
