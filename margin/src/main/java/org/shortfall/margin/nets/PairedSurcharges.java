package org.shortfall.margin.nets;

import static java.lang.Math.addExact;
import static java.lang.Math.multiplyExact;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.HouseTerms;
import org.shortfall.margin.rules.Maintenance;
import org.shortfall.margin.rules.Pairing;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Strategy;
import org.shortfall.margin.rules.Strategy.Shape;
import org.shortfall.margin.sheet.Catalogue;
import org.shortfall.margin.sheet.Rows;
import org.shortfall.margin.sheet.Sheet;

/**
 * Writes and values the record of the surcharge of an underlying and its options under the rules. Pairing depends on no rate, so the strategies are chosen once, and each is
 * then priced at the regulatory rates and at the schedule's. No option may be adjusted.
 */
final class PairedSurcharges {
    private static final Shape[] SHAPES = Shape.values();

    /** A record starts with the underlying and the schedule's three rates. Each further step has its kind and three cells. A combination's kind is one more than its shape's ordinal, and its cells are its units, call and put. */
    private static final int WIDTH = 4;

    /** Signed units, and the instrument. */
    private static final int ALONE = -1;

    /** Units, the short option above the long one, and the width. */
    private static final int COVER = -2;

    /** The greatest loss of the covers before it. */
    private static final int SPREAD = -3;

    private final Sheet sheet;
    private final Catalogue catalogue;

    // The record in hand.
    private long[] rows = {};
    private int headRow;
    private long mark;
    private long longRate;
    private long shortRate;

    /** The schedule's option rate times the mark. */
    private long byOptionRate;

    PairedSurcharges(Sheet sheet) {
        this.sheet = sheet;
        catalogue = sheet.catalogue();
    }

    /**
     * Null if the schedule can add nothing, whatever the regulatory rates.
     *
     * @param instruments in the order of their ids
     */
    @SuppressWarnings("EnumOrdinal") // The steps are never stored.
    long @Nullable [] write(int head, HouseTerms house, int[] instruments, long[] units) {

        boolean raisesOptions = house.optionRate() > 0;
        int outright = Arrays.binarySearch(instruments, head);
        if (!raisesOptions && (outright < 0 || (house.longRate() == 0 && house.shortRate() == 0))) {
            return null;
        }
        sheet.useRulesRow(head);
        int[] options = new int[instruments.length];
        long[] unpaired = new long[instruments.length];
        List<Pairing.HeldOption> held = new ArrayList<>();
        for (int leg = 0; leg < instruments.length; leg++) {
            if (leg != outright) {
                sheet.useRulesRow(instruments[leg]);
                options[held.size()] = instruments[leg];
                unpaired[held.size()] = units[leg];
                held.add(new Pairing.HeldOption(catalogue.terms(instruments[leg]), units[leg]));
            }
        }
        long shares = outright < 0 ? 0 : units[outright];
        LongArrayList steps = new LongArrayList();
        add(steps, head, house.longRate(), house.shortRate(), house.optionRate());
        for (Strategy strategy : Pairing.of(
                catalogue.isStock(head) ? shares : 0,
                held,
                sheet.market().today(),
                sheet.market().version())) {
            switch (strategy) {
                case Strategy.Combination(Shape shape, long size, long stock, int call, int put) -> {
                    shares -= stock;
                    add(
                            steps,
                            1 + shape.ordinal(),
                            size,
                            take(call, shape.callSign * size, options, unpaired),
                            take(put, shape.putSign * size, options, unpaired));
                }
                case Strategy.Spread spread -> {
                    if (raisesOptions) {
                        addSpread(spread, options, unpaired, steps);
                    }
                }
            }
        }
        for (int option = 0; raisesOptions && option < held.size(); option++) {
            if (unpaired[option] < 0) {
                add(steps, ALONE, unpaired[option], options[option], 0);
            }
        }
        if (shares != 0) {
            add(steps, ALONE, shares, head, 0);
        }
        return steps.size() == WIDTH ? null : steps.toLongArray();
    }

    private static void addSpread(Strategy.Spread spread, int[] options, long[] unpaired, LongArrayList steps) {
        long greatestLoss = 0;
        for (Strategy.Cover cover : spread.covers()) {
            long sold = take(cover.shortLeg(), -cover.units(), options, unpaired);
            long bought = take(cover.longLeg(), cover.units(), options, unpaired);
            add(steps, COVER, cover.units(), sold << Integer.SIZE | bought, cover.width());
            greatestLoss = addExact(greatestLoss, multiplyExact(cover.units(), cover.lossAtWorst()));
        }
        add(steps, SPREAD, greatestLoss, 0, 0);
    }

    /** Returns the instrument of a strategy's leg. */
    private static int take(int leg, long units, int[] options, long[] unpaired) {
        if (leg == Strategy.NO_LEG) {
            return leg;
        }
        unpaired[leg] -= units;
        return options[leg];
    }

    private static void add(LongArrayList steps, long... cells) {
        for (long cell : cells) {
            steps.addLong(cell);
        }
    }

    long amount(long[] words, int from, int to) {
        int head = (int) words[from];
        rows = sheet.rows();
        headRow = catalogue.rulesRow(head);
        mark = rows[headRow + Rows.LONG];
        longRate = words[from + 1];
        shortRate = words[from + 2];
        byOptionRate = Rules.share(words[from + 3], mark);
        long total = 0;
        long regulatoryCovers = 0;
        long houseCovers = 0;
        for (int at = from + WIDTH; at < to && words[at] != 0; at += WIDTH) {
            long size = words[at + 1];
            int instrument = (int) words[at + 2];
            switch ((int) words[at]) {
                case ALONE ->
                    total = plus(
                            total,
                            Math.abs(size),
                            instrument == head
                                    ? outright(size > 0, true) - outright(size > 0, false)
                                    : naked(instrument, true) - naked(instrument, false));
                case COVER -> {
                    int sold = (int) (words[at + 2] >> Integer.SIZE);
                    regulatoryCovers = plus(
                            regulatoryCovers,
                            size,
                            Maintenance.ofCover(words[at + 3], naked(sold, false), bought(instrument)));
                    houseCovers = plus(
                            houseCovers,
                            size,
                            Maintenance.ofCover(words[at + 3], naked(sold, true), bought(instrument)));
                }
                case SPREAD -> {
                    total = addExact(
                            total, Math.subtractExact(Math.min(size, houseCovers), Math.min(size, regulatoryCovers)));
                    regulatoryCovers = 0;
                    houseCovers = 0;
                }
                default -> total = plus(total, size, combination(words, at, true) - combination(words, at, false));
            }
        }
        return Math.max(0, total);
    }

    /** As in {@link Maintenance#ofCombination}. */
    private long combination(long[] words, int at, boolean isHouse) {
        Shape shape = SHAPES[(int) words[at] - 1];
        int call = (int) words[at + 2];
        int put = (int) words[at + 3];
        long callAlone = alone(shape.callSign, call, isHouse);
        long putAlone = alone(shape.putSign, put, isHouse);
        if (shape == Shape.STRADDLE) {
            return Math.min(
                    Maintenance.ofStraddle(callAlone, premium(call), putAlone, premium(put)), callAlone + putAlone);
        }
        long stockAlone = outright(Maintenance.isStockLong(shape), isHouse);
        long rate = Math.max(rows[headRow + Rows.LONG_RATE], isHouse ? longRate : 0);
        return Math.min(
                Maintenance.withStock(shape, mark, stockAlone, rate, strike(call), strike(put)),
                stockAlone + callAlone + putAlone);
    }

    private long outright(boolean isLong, boolean isHouse) {
        long regulatory = rows[headRow + (isLong ? Rows.LONG : Rows.SHORT) + 1];
        return isHouse ? Math.max(regulatory, Rules.share(isLong ? longRate : shortRate, mark)) : regulatory;
    }

    private long alone(int sign, int option, boolean isHouse) {
        if (sign == 0) {
            return 0;
        }
        return sign > 0 ? bought(option) : naked(option, isHouse);
    }

    /** The regulatory charge already has the floor, which no rate changes. */
    private long naked(int option, boolean isHouse) {
        long charge = rows[catalogue.rulesRow(option) + Rows.SHORT + 1];
        if (isHouse) {
            long outOfTheMoney =
                    Branchless.atLeastZero(-Rules.inTheMoney(catalogue.isCall(option), strike(option), mark));
            charge = Branchless.max(charge, byOptionRate - outOfTheMoney);
        }
        return premium(option) + charge;
    }

    private long bought(int option) {
        return rows[catalogue.rulesRow(option) + Rows.LONG + 1] - premium(option);
    }

    private long premium(int option) {
        return Rules.longOptionCharge(rows[catalogue.rulesRow(option) + Rows.LONG]);
    }

    private long strike(int option) {
        return option == Strategy.NO_LEG ? 0 : catalogue.strike(option);
    }

    private static long plus(long sum, long count, long each) {
        return addExact(sum, multiplyExact(count, each));
    }
}
