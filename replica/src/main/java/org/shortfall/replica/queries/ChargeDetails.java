package org.shortfall.replica.queries;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.AccountCopy;
import org.shortfall.ledger.names.NameTables;
import org.shortfall.margin.rules.Breakdown;
import org.shortfall.margin.rules.ClassCharge;
import org.shortfall.margin.rules.FuturesScan;
import org.shortfall.margin.rules.GroupCharge;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.HouseTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.StrategyCharge;
import org.shortfall.margin.rules.StressedLeg;
import org.shortfall.margin.rules.Surcharge;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.span.SpanCharge;
import org.shortfall.margin.span.SpanContract;
import org.shortfall.model.Decimals;
import org.shortfall.model.Instrument;
import org.shortfall.model.Quantity;
import org.shortfall.model.Rates;
import org.shortfall.protocol.service.AccountDetail.Charge;
import org.shortfall.protocol.service.AccountDetail.ChargeLeg;

/** Describes each part of an account's requirement, with its legs and working, so that it can be checked by hand. */
final class ChargeDetails {
    /** However few charges are asked for, each shows this many of its legs. */
    private static final int LEAST_LEGS_SHOWN = 24;

    private final NameTables names;
    private final Market market;
    private final long houseMultiplier;
    private final @Nullable String schedule;
    private final int legsShown;

    /** Most of a large account's charges are never shown, so each is described only on demand. */
    @FunctionalInterface
    interface Visitor {
        void charge(BigDecimal amount, int currency, Supplier<Charge> description);
    }

    ChargeDetails(AccountCopy copy, Holdings holdings, int limit) {
        names = copy.names();
        market = copy.market();
        houseMultiplier = holdings.houseMultiplier();
        schedule = holdings.schedule();
        legsShown = Math.max(limit, LEAST_LEGS_SHOWN);
    }

    static String currencyName(NameTables names, int currency) {
        return currency == Terms.USD
                ? Instrument.BASE_CURRENCY
                : names.instruments().name(currency);
    }

    /** The amounts add up to the requirement. One of zero is left out, unless it is a strategy's. */
    void forEach(String account, Breakdown breakdown, Visitor all) {
        Visitor visitor = (amount, currency, description) -> {
            if (amount.signum() != 0) {
                all.charge(amount, currency, description);
            }
        };
        for (StrategyCharge each : breakdown.strategies()) {
            (each.legs().size() > 1 ? all : visitor).charge(each.charge(), each.currency(), () -> strategy(each));
        }
        breakdown.classes().forEach(each -> visitor.charge(each.charge(), each.currency(), () -> riskClass(each)));
        breakdown.groups().forEach(each -> visitor.charge(each.charge(), each.currency(), () -> group(each)));
        breakdown.spans().forEach(each -> visitor.charge(each.charge(), each.currency(), () -> span(each, breakdown)));
        breakdown.scans().forEach(each -> visitor.charge(each.charge(), each.currency(), () -> scan(each)));
        breakdown
                .positions()
                .forEach(each -> visitor.charge(each.concentration(), each.currency(), () -> concentration(each)));
        breakdown.surcharges().forEach(each -> visitor.charge(each.amount(), each.currency(), () -> surcharge(each)));
        BigDecimal house = ZERO;
        BigDecimal total = ZERO;
        for (Breakdown.Currency each : breakdown.currencies()) {
            visitor.charge(each.addOnUsd(), Terms.USD, () -> currency(each));
            house = house.add(each.houseChargeUsd(houseMultiplier));
            total = total.add(each.requirementUsd());
        }
        String multiplied =
                "house_multiplier %s, on all but paid-for options".formatted(Decimals.format(houseMultiplier));
        ofAccount(account, "house multiplier", house, multiplied, visitor);
        ofAccount(
                account,
                "floor of zero",
                total.add(house).negate().max(ZERO),
                "a requirement is never below zero",
                visitor);
        BigDecimal minimum = market.schedule(schedule).minimumEquity();
        ofAccount(
                account,
                "minimum equity",
                minimum.subtract(total.add(house).max(ZERO)).max(ZERO),
                "schedule %s requires at least %s".formatted(schedule, money(minimum)),
                visitor);
    }

    private Charge surcharge(Surcharge surcharge) {
        String working = "the class's worst loss at its moves, less that at the regulatory moves";
        if (surcharge.basis() == Surcharge.Basis.LOAN_VALUE) {
            working =
                    "its group's stocks with no loan value in full, and the group without them, less the group with them";
        } else if (surcharge.basis() != Surcharge.Basis.MOVES) {
            Terms terms = market.listing(surcharge.subject()).terms();
            HouseTerms house = market.schedule(schedule).termsOf(surcharge.subject(), terms, market.version());
            working = surcharge.basis() == Surcharge.Basis.RATES
                    ? withRates(
                            "the charge at long_rate, short_rate and option_rate, less the regulatory charge",
                            house.raise(terms.rates()))
                    : String.format(
                            Locale.ROOT,
                            "addon_rate %s x the value beyond USD %,d, less any add-on of the stock's own",
                            Decimals.format(house.addonRate()),
                            house.addonAbove());
        }
        return charge(
                name(surcharge.subject()),
                "house schedule",
                surcharge.amount(),
                surcharge.currency(),
                null,
                schedule + ": " + working,
                List.of());
    }

    private void ofAccount(String account, String rule, BigDecimal amount, String working, Visitor visitor) {
        visitor.charge(amount, Terms.USD, () -> charge(account, rule, amount, Terms.USD, null, working, List.of()));
    }

    private Charge strategy(StrategyCharge strategy) {
        StrategyCharge.Portion lastLeg = strategy.legs().getLast();
        Terms last = lastLeg.listing().terms();
        int head = last.kind().isOption() ? last.underlying() : lastLeg.instrument();
        StringBuilder working = new StringBuilder(
                withRates(strategy.formula(), market.listing(head).terms().rates()));
        if (strategy.worstPrice() != null) {
            working.append(", at ").append(Decimals.format(strategy.worstPrice()));
        }
        if (last.kind().isOption()) {
            working.insert(0, "maintenance " + money(strategy.maintenance()) + " (")
                    .append(')');
            if (strategy.longOptionValue().signum() != 0) {
                working.append(" + long options ").append(money(strategy.longOptionValue()));
            }
            if (strategy.shortOptionValue().signum() != 0) {
                working.append(" - short options ").append(money(strategy.shortOptionValue()));
            }
            working.append("; ").append(name(last.underlying())).append(" is at ");
            working.append(Decimals.format(market.listing(last.underlying()).mark()));
        }
        List<ChargeLeg> legs = new ArrayList<>();
        for (StrategyCharge.Portion leg : strategy.legs()) {
            legs.add(leg(leg.instrument(), leg.units(), null, null));
        }
        return charge(
                name(strategy.subject()),
                strategy.name(),
                strategy.charge(),
                strategy.currency(),
                null,
                working.toString(),
                legs);
    }

    private static String withRates(String formula, Rates rates) {
        return formula.replace("long_rate", "long_rate " + Decimals.format(rates.longRate()))
                .replace("short_rate", "short_rate " + Decimals.format(rates.shortRate()))
                .replace("option_rate", "option_rate " + Decimals.format(rates.optionRate()));
    }

    private Charge riskClass(ClassCharge risk) {
        int worst = risk.worstPoint();
        return byWorstPoint(
                name(risk.riskClass()),
                risk.currency(),
                risk.charge(),
                risk.minimum(),
                worst,
                "the worst of ten points gains " + money(risk.gains().get(worst)),
                risk.legs());
    }

    private Charge group(GroupCharge group) {
        int worst = group.worstPoint();
        String parts = group.members().stream()
                .limit(legsShown)
                .map(member -> {
                    BigDecimal gain = member.riskClass().gains().get(worst);
                    String offset = gain.signum() > 0 ? " x offset " + Decimals.format(member.offset()) : "";
                    return name(member.riskClass().riskClass()) + " " + money(gain) + offset;
                })
                .collect(Collectors.joining(", ", "", group.members().size() > legsShown ? ", and more" : ""));
        return byWorstPoint(
                group.group(),
                group.currency(),
                group.charge(),
                group.minimum(),
                worst,
                "the group's worst of ten points gains %s (%s)"
                        .formatted(money(group.results().get(worst)), parts),
                group.legs());
    }

    private Charge byWorstPoint(
            String subject,
            int currency,
            BigDecimal amount,
            BigDecimal minimum,
            int worst,
            String working,
            List<StressedLeg> legs) {
        boolean byLoss = amount.compareTo(minimum) > 0;
        return charge(
                subject,
                byLoss ? "portfolio worst loss" : "portfolio minimum",
                amount,
                currency,
                byLoss ? ClassCharge.POINTS.get(worst) : null,
                minimum.signum() == 0 ? working : working + "; the minimum for its options is " + money(minimum),
                stressed(legs, worst));
    }

    private Charge scan(FuturesScan scan) {
        int worst = scan.worstScenario();
        boolean byLoss = scan.charge().compareTo(scan.minimum()) > 0;
        String working = "the worst of 16 scenarios loses " + money(scan.worstLoss());
        if (scan.spreadCharge().signum() != 0) {
            working += " + %s x spread_margin %s"
                    .formatted(Decimals.shortest(scan.spreads()).toPlainString(), Decimals.format(scan.spreadMargin()));
        }
        if (scan.minimum().signum() != 0) {
            working += "; the minimum for its short options is " + money(scan.minimum());
        }
        return charge(
                name(scan.riskClass()),
                byLoss ? "futures scan" : "futures scan minimum",
                scan.charge(),
                scan.currency(),
                byLoss && scan.worstLoss().signum() > 0 ? FuturesScan.describe(worst) : null,
                working,
                stressed(scan.legs(), worst));
    }

    private Charge span(SpanCharge span, Breakdown breakdown) {
        List<ChargeLeg> legs = new ArrayList<>();
        for (Breakdown.Position held : breakdown.positions()) {
            SpanContract contract =
                    market.listing(held.instrument()).terms().risk().span();
            if (contract != null && span.covers(contract)) {
                BigDecimal gain = held.quantity()
                        .multiply(contract.loss(span.worstScenario()))
                        .negate();
                legs.add(leg(held.instrument(), unitsOf(held.instrument(), held.quantity()), gain, null));
            }
        }
        String working = "scan risk %s + spreads %s + delivery %s - credits %s; the short option minimum is %s%s; by %s"
                .formatted(
                        money(span.scanRisk()),
                        money(span.intraCharge()),
                        money(span.deliveryCharge()),
                        money(span.interCredit()),
                        money(span.shortOptionMinimum()),
                        span.limit() == null ? "" : "; at most the options' value of " + money(span.limit()),
                        span.house().header().describe());
        return charge(
                span.commodity(),
                "SPAN",
                span.charge(),
                span.currency(),
                span.scanRisk().signum() > 0 ? "scenario " + (span.worstScenario() + 1) : null,
                working,
                legs);
    }

    private Charge concentration(Breakdown.Position position) {
        Terms terms = market.listing(position.instrument()).terms();
        return charge(
                name(position.instrument()),
                "concentration",
                position.concentration(),
                position.currency(),
                null,
                String.format(
                        Locale.ROOT,
                        "addon_rate %s x the value of the units beyond %,d",
                        Decimals.format(terms.rates().addonRate()),
                        terms.liquidQuantity()),
                List.of(leg(position.instrument(), unitsOf(position.instrument(), position.quantity()), null, null)));
    }

    private Charge currency(Breakdown.Currency held) {
        String working = "long_rate %s x the equity in it, which is USD %s"
                .formatted(Decimals.format(held.addOnRate()), money(held.equityUsd()));
        return charge(name(held.currency()), "currency", held.addOnUsd(), Terms.USD, null, working, List.of());
    }

    /** Those that gain or lose most come first. */
    private List<ChargeLeg> stressed(List<StressedLeg> legs, int point) {
        return legs.stream()
                .sorted(Comparator.comparing(
                                (StressedLeg leg) -> leg.gain(point).abs())
                        .reversed())
                .map(leg ->
                        leg(leg.instrument(), unitsOf(leg.instrument(), leg.quantity()), leg.gain(point), leg.vector()))
                .toList();
    }

    private ChargeLeg leg(int instrument, BigDecimal units, @Nullable BigDecimal gain, @Nullable RiskVector vector) {
        Terms terms = market.listing(instrument).terms();
        BigDecimal mark = Decimals.toBigDecimal(market.valuedAt(instrument));
        return new ChargeLeg(
                name(instrument),
                terms.kind(),
                Decimals.shortest(
                        units.divide(terms.multiplier().toBigDecimal(), Quantity.PLACES, RoundingMode.HALF_EVEN)),
                terms.kind().isOption() ? Decimals.toBigDecimal(terms.strike()) : null,
                terms.expiryDay() == Terms.NO_EXPIRY ? null : LocalDate.ofEpochDay(terms.expiryDay()),
                mark,
                units.multiply(mark),
                gain,
                vector == null ? null : vector.basis());
    }

    private Charge charge(
            String subject,
            String rule,
            BigDecimal amount,
            int currency,
            @Nullable String scenario,
            String working,
            List<ChargeLeg> legs) {
        List<ChargeLeg> shown = List.copyOf(legs.subList(0, Math.min(legs.size(), legsShown)));
        return new Charge(subject, rule, amount, currencyName(names, currency), scenario, working, legs.size(), shown);
    }

    private BigDecimal unitsOf(int instrument, BigDecimal quantity) {
        return quantity.multiply(market.listing(instrument).terms().multiplier().toBigDecimal());
    }

    private String name(int instrument) {
        return names.instruments().name(instrument);
    }

    private static String money(BigDecimal amount) {
        return String.format(Locale.ROOT, "%,.2f", amount);
    }
}
