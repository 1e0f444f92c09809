package org.shortfall.margin.rules;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.margin.span.SpanCharge;
import org.shortfall.model.Decimals;

/**
 * How an account's value comes about. Amounts are exact, and each is in its own currency.
 *
 * @param positions those whose net quantity is not zero, by instrument id
 * @param strategies all that is charged by the rules, lone positions included
 * @param classes under the portfolio method, those that are in no group
 * @param currencies USD first, then by id
 */
public record Breakdown(
        Valuation valuation,
        List<Position> positions,
        List<StrategyCharge> strategies,
        List<ClassCharge> classes,
        List<GroupCharge> groups,
        List<FuturesScan> scans,
        List<SpanCharge> spans,
        List<Surcharge> surcharges,
        List<Currency> currencies) {

    /** The requirement without the account's schedule or house multiplier. */
    public BigDecimal regulatoryRequirement() {
        Map<Integer, BigDecimal> added = new HashMap<>();
        surcharges.forEach(each -> added.merge(each.currency(), each.amount(), BigDecimal::add));
        List<Currency> plain = currencies.stream()
                .map(each -> new Currency(
                        each.currency,
                        each.cash,
                        each.equity,
                        each.requirement.subtract(added.getOrDefault(each.currency, BigDecimal.ZERO)),
                        each.usdPerUnit,
                        each.addOnRate))
                .toList();
        return Rules.margin(plain, Decimals.ONE, HouseSchedule.NONE, false, false)
                .requirement();
    }

    /**
     * An instrument, netted over the books.
     *
     * @param mark what a unit is {@linkplain Market#valuedAt valued at}
     * @param concentration the add-on for units beyond the liquid quantity
     */
    public record Position(
            int instrument,
            int currency,
            BigDecimal quantity,
            List<Lot> lots,
            long mark,
            BigDecimal value,
            BigDecimal concentration) {}

    /**
     * The totals in one currency.
     *
     * @param requirement before the house multiplier
     * @param exempt the part of that which the house multiplier leaves alone
     * @param usdPerUnit the currency's mark
     * @param addOnRate the share of the converted equity that is charged for holding the currency
     */
    public record Currency(
            int currency,
            BigDecimal cash,
            BigDecimal equity,
            BigDecimal requirement,
            BigDecimal exempt,
            long usdPerUnit,
            long addOnRate) {
        public Currency(
                int currency,
                BigDecimal cash,
                BigDecimal equity,
                BigDecimal requirement,
                long usdPerUnit,
                long addOnRate) {
            this(currency, cash, equity, requirement, BigDecimal.ZERO, usdPerUnit, addOnRate);
        }

        public Currency plus(Currency other) {
            return new Currency(
                    currency,
                    cash.add(other.cash),
                    equity.add(other.equity),
                    requirement.add(other.requirement),
                    exempt.add(other.exempt),
                    usdPerUnit,
                    addOnRate);
        }

        public Currency negated() {
            return new Currency(
                    currency,
                    cash.negate(),
                    equity.negate(),
                    requirement.negate(),
                    exempt.negate(),
                    usdPerUnit,
                    addOnRate);
        }

        public BigDecimal equityUsd() {
            return Rules.times(equity, usdPerUnit);
        }

        public BigDecimal addOnUsd() {
            return Rules.times(equityUsd().abs(), addOnRate);
        }

        /** With the add-on. */
        public BigDecimal requirementUsd() {
            return Rules.times(requirement, usdPerUnit).add(addOnUsd());
        }

        /** What a house multiplier adds to {@link #requirementUsd}. */
        public BigDecimal houseChargeUsd(long houseMultiplier) {
            return Rules.times(
                    requirementUsd().subtract(Rules.times(exempt, usdPerUnit)), houseMultiplier - Decimals.ONE);
        }
    }
}
