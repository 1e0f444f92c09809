package org.shortfall.margin.engine;

import static java.lang.Math.addExact;
import static java.lang.Math.multiplyExact;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.engine.PricedMarket.Priced;
import org.shortfall.margin.rules.ClassCharge;
import org.shortfall.margin.rules.FuturesScan;
import org.shortfall.margin.rules.GroupCharge;
import org.shortfall.margin.rules.Maintenance;
import org.shortfall.margin.rules.Pairing;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Strategies;
import org.shortfall.margin.rules.Strategy;
import org.shortfall.margin.rules.Stresses;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;
import org.shortfall.model.Quantity;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Version;

/**
 * The positions of one account that are charged together, in whole units, and their value and charge in hundred-millionths.
 * Whatever does not fit a long throws {@link ArithmeticException}. One is used again for each netting.
 */
final class NettedLegs {
    private final int today;
    private final Version version;
    private final int loanHorizon;
    private final long[] classGains = new long[FuturesScan.SCENARIOS];
    private final long[] groupResults = new long[Scenarios.POINTS];
    private Priced[] legs = new Priced[16];
    private long[] quantities = new long[16];
    private long[] units = new long[16];
    private int count;

    NettedLegs(int today, Version version) {
        this.version = version;
        this.today = today;
        loanHorizon = Maintenance.loanHorizon(today);
    }

    void clear() {
        count = 0;
    }

    /** Returns false for a fraction of a contract or of a unit. */
    boolean add(Priced instrument, long millionths) {
        long quantity = millionths / Quantity.ONE;
        long multiplier = instrument.terms.multiplier().hundredMillionths();
        long whole = instrument.terms.wholeMultiplier();
        if (millionths % Quantity.ONE != 0 || (whole == 0 && multiplyExact(quantity, multiplier) % Decimals.ONE != 0)) {
            return false;
        }
        if (whole == 0 && instrument.ofConcentration != 0) {
            // Its liquid quantity may be a fraction of a unit.
            return false;
        }
        if (count == legs.length) {
            legs = Arrays.copyOf(legs, 2 * count);
            quantities = Arrays.copyOf(quantities, 2 * count);
            units = Arrays.copyOf(units, 2 * count);
        }
        legs[count] = instrument;
        quantities[count] = quantity;
        units[count] = whole == 0 ? quantity * multiplier / Decimals.ONE : multiplyExact(quantity, whole);
        return Math.absExact(units[count++]) <= Pairing.MOST_UNITS;
    }

    long value() {
        long value = 0;
        for (int leg = 0; leg < count; leg++) {
            value = plus(value, units[leg], legs[leg].value);
        }
        return value;
    }

    /** Call it once, and after {@link #value}. */
    long charge(PricedMarket.Charging charging) {
        long concentration = 0;
        for (int leg = 0; leg < count; leg++) {
            concentration = plus(
                    concentration,
                    Math.max(0, Math.abs(units[leg]) - legs[leg].terms.liquidQuantity()),
                    legs[leg].ofConcentration);
        }
        return count == 0
                ? 0
                : addExact(
                        concentration,
                        switch (charging) {
                            case RULES -> byRules();
                            case CLASSES -> byClasses();
                            case SCAN -> byScan();
                        });
    }

    /** As in {@link Strategies}: the maintenance, and the options' value, which equity has in it. */
    private long byRules() {
        long charge = 0;
        for (int leg = 0; leg < count; leg++) {
            if (legs[leg].terms.kind().isOption()) {
                charge = plus(charge, units[leg], Rules.longOptionCharge(legs[leg].value));
            }
        }
        charge = count > 1 ? addExact(charge, takeStrategies()) : charge;
        for (int leg = 0; leg < count; leg++) {
            charge = plusAlone(charge, leg);
        }
        return charge;
    }

    /** Returns the strategies' maintenance, and leaves in {@link #units} what they do not use. */
    private long takeStrategies() {
        List<Pairing.HeldOption> options = new ArrayList<>(count);
        int[] optionLegs = new int[count];
        int stock = -1;
        for (int leg = 0; leg < count; leg++) {
            if (legs[leg].terms.kind().isOption()) {
                optionLegs[options.size()] = leg;
                options.add(new Pairing.HeldOption(legs[leg].terms, units[leg]));
            } else if (legs[leg].terms.kind() == Kind.STOCK) {
                stock = leg;
            }
        }
        long maintenance = 0;
        for (Strategy strategy : Pairing.of(stock < 0 ? 0 : units[stock], options, today, version)) {
            maintenance = addExact(
                    maintenance,
                    switch (strategy) {
                        case Strategy.Combination combination -> take(combination, stock, optionLegs);
                        case Strategy.Spread spread -> take(spread, optionLegs);
                    });
        }
        return maintenance;
    }

    private long take(Strategy.Combination combination, int stock, int[] optionLegs) {
        Priced call = take(combination.call(), combination.shape().callSign * combination.units(), optionLegs);
        Priced put = take(combination.put(), combination.shape().putSign * combination.units(), optionLegs);
        if (combination.shares() != 0) {
            units[stock] -= combination.shares();
        }
        return multiplyExact(
                combination.units(),
                Maintenance.ofCombination(
                        combination.shape(),
                        legs[0].headTerms,
                        legs[0].headMark,
                        legs[Math.max(0, stock)].floors,
                        call == null ? null : call.terms,
                        call == null ? 0 : Rules.longOptionCharge(call.value),
                        put == null ? null : put.terms,
                        put == null ? 0 : Rules.longOptionCharge(put.value),
                        loanHorizon));
    }

    private @Nullable Priced take(int option, long taken, int[] optionLegs) {
        if (option == Strategy.NO_LEG) {
            return null;
        }
        units[optionLegs[option]] -= taken;
        return legs[optionLegs[option]];
    }

    private long take(Strategy.Spread spread, int[] optionLegs) {
        long greatestLoss = 0;
        long apart = 0;
        for (Strategy.Cover cover : spread.covers()) {
            int sold = optionLegs[cover.shortLeg()];
            int bought = optionLegs[cover.longLeg()];
            units[sold] += cover.units();
            units[bought] -= cover.units();
            apart = plus(
                    apart, cover.units(), Maintenance.ofCover(cover.width(), legs[sold].ofShort, legs[bought].ofLong));
            greatestLoss = plus(greatestLoss, cover.units(), cover.lossAtWorst());
        }
        return Math.min(greatestLoss, apart);
    }

    /** As in {@link ClassCharge} and {@link GroupCharge}. A class in no group is a group of one whose gains count in full. */
    private long byClasses() {
        Arrays.fill(groupResults, 0);
        long alone = 0;
        long minimum = 0;
        for (int leg = 0; leg < count; ) {
            Priced first = legs[leg];
            Arrays.fill(classGains, 0);
            for (; leg < count && legs[leg].riskClass == first.riskClass; leg++) {
                Terms terms = legs[leg].terms;
                if (terms.kind().isOption()) {
                    minimum = plus(
                            minimum, Math.abs(units[leg]), legs[leg].floors.onOption(units[leg] < 0, legs[leg].value));
                } else if (Stresses.hasNoLoanValue(terms, units[leg] > 0)) {
                    alone = plusAlone(alone, leg);
                    continue;
                }
                addGains(leg, units[leg]);
            }
            for (int point = 0; point < Scenarios.POINTS; point++) {
                long gain = classGains[point];
                groupResults[point] = addExact(
                        groupResults[point],
                        first.membership == null ? gain : GroupCharge.result(gain, first.membership.offset()));
            }
        }
        return addExact(alone, Math.max(worstLoss(groupResults), minimum));
    }

    /** As in {@link FuturesScan}. */
    private long byScan() {
        Arrays.fill(classGains, 0);
        long longs = 0;
        long shorts = 0;
        long spreadMargin = 0;
        long minimum = 0;
        for (int leg = 0; leg < count; leg++) {
            long sold = Math.max(0, -quantities[leg]);
            if (legs[leg].terms.kind().isOption()) {
                addGains(leg, units[leg]);
                minimum = plus(minimum, sold, FuturesScan.shortOptionMinimum(legs[leg].headTerms.contractMargin()));
            } else {
                addGains(leg, quantities[leg]);
                longs = addExact(longs, Math.max(0, quantities[leg]));
                shorts = addExact(shorts, sold);
                spreadMargin = Math.max(spreadMargin, legs[leg].terms.risk().spreadMargin());
            }
        }
        return Math.max(plus(worstLoss(classGains), Math.min(longs, shorts), spreadMargin), minimum);
    }

    private void addGains(int leg, long size) {
        long[] each = legs[leg].gains;
        for (int point = 0; point < each.length; point++) {
            classGains[point] = plus(classGains[point], size, each[point]);
        }
    }

    private static long worstLoss(long[] gains) {
        long least = 0;
        for (long gain : gains) {
            least = Math.min(least, gain);
        }
        return Math.negateExact(least);
    }

    private long plusAlone(long sum, int leg) {
        return plus(sum, Math.abs(units[leg]), units[leg] > 0 ? legs[leg].ofLong : legs[leg].ofShort);
    }

    private static long plus(long sum, long size, long each) {
        return addExact(sum, multiplyExact(size, each));
    }
}
