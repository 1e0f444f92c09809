package org.shortfall.margin.rules;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.shortfall.margin.span.SpanCharge;
import org.shortfall.margin.span.SpanContract;
import org.shortfall.margin.span.SpanPortfolio;
import org.shortfall.model.Decimals;
import org.shortfall.model.Margin;
import org.shortfall.model.Reason;

/**
 * The plain calculation: one account from scratch, in numbers of any size. {@code Book} must equal it exactly. Each net
 * position is charged by a SPAN file, or by its worst loss, in {@link Stresses}, or by the rules, in {@link Strategies}.
 */
public final class Reference {
    private final Holdings holdings;
    private final Market market;
    private final List<Breakdown.Position> positions = new ArrayList<>();
    private final Stresses stresses;
    private final Strategies strategies;
    private final SpanPortfolio bySpan = new SpanPortfolio();
    private final SortedMap<Integer, CurrencyTotals> currencies = new TreeMap<>();
    private final SortedMap<Integer, List<Reason>> doubted = new TreeMap<>();
    private final Set<Integer> shortsUnderStress = new HashSet<>();
    private final Set<Integer> optionsUnderStress = new HashSet<>();
    private long feedMask;
    private boolean overridden;

    private static final class CurrencyTotals {
        BigDecimal cash = ZERO;
        BigDecimal positions = ZERO;
        BigDecimal requirement = ZERO;
        BigDecimal exempt = ZERO;
    }

    private Reference(Holdings holdings, Market market) {
        this.holdings = holdings;
        this.market = market;
        stresses = new Stresses(holdings.method(), market);
        strategies = new Strategies(market);
    }

    public static Valuation value(Holdings holdings, Market market) {
        return explain(holdings, market).valuation();
    }

    public static Breakdown explain(Holdings holdings, Market market) {
        return new Reference(holdings, market).calculate();
    }

    private Breakdown calculate() {
        holdings.cash().forEach((currency, amount) -> {
            if (amount.signum() != 0) {
                totalsIn(currency).cash = amount;
            }
        });
        lotsByInstrument().forEach(this::addPosition);

        List<StrategyCharge> byRules = strategies.charges();
        List<ClassCharge> classes = stresses.classes();
        List<GroupCharge> groups = stresses.groups();
        List<FuturesScan> scans = stresses.scans();
        byRules.forEach(each -> charge(each.currency(), each.charge(), each.exempt()));
        classes.forEach(each -> chargeStress(each.currency(), each.charge(), each.legs()));
        groups.forEach(each -> chargeStress(each.currency(), each.charge(), each.legs()));
        scans.forEach(each -> chargeStress(each.currency(), each.charge(), each.legs()));

        SpanPortfolio.Result span = bySpan.margin();
        List<SpanCharge> spans = span.charges().stream()
                .map(each -> Rules.atPresentMarks(each, market))
                .toList();
        spans.forEach(each -> charge(each.currency(), each.charge(), each.exempt()));
        HouseSchedule schedule = market.schedule(holdings.schedule());
        List<Surcharge> surcharges = Surcharges.of(holdings.method(), positions, schedule, market);
        surcharges.forEach(each -> charge(each.currency(), each.amount(), ZERO));
        List<Breakdown.Currency> converted = new ArrayList<>();
        currencies.forEach((currency, totals) -> converted.add(convert(currency, totals)));

        Margin margin =
                Rules.margin(converted, holdings.houseMultiplier(), schedule, holdings.incomplete(), overridden);
        List<Reason> own = Reason.join(
                Reason.join(holdings.doubts(), span.reasons()), Tie.reasons(holdings.ties(), market::doubts));
        Valuation valuation = new Valuation(margin, feedMask)
                .withReasons(
                        reasons(own, Reason.Flag.INCOMPLETE),
                        Reason.join(reasons(List.of(), Reason.Flag.STALE), reasons(List.of(), Reason.Flag.NOTE)));
        return new Breakdown(valuation, positions, byRules, classes, groups, scans, spans, surcharges, converted);
    }

    private Map<Integer, List<Lot>> lotsByInstrument() {
        Map<Integer, List<Lot>> byInstrument = new TreeMap<>();
        for (Lot lot : holdings.lots()) {
            byInstrument
                    .computeIfAbsent(lot.instrument(), _ -> new ArrayList<>(1))
                    .add(lot);
        }
        return byInstrument;
    }

    private void addPosition(int instrument, List<Lot> lots) {
        BigDecimal quantity = ZERO;
        for (Lot lot : lots) {
            quantity = quantity.add(lot.quantity());
        }
        if (quantity.signum() == 0) {
            return;
        }
        MarkedTerms listing = use(instrument).withMark(market.valuedAt(instrument));
        Terms terms = listing.terms();
        BigDecimal units = Rules.units(terms, quantity);
        BigDecimal value = Rules.times(units, listing.mark());
        BigDecimal concentration = Rules.concentration(terms, units, listing.mark(), market.version());
        if (terms.kind().isOption()) {
            Terms underlying = use(terms.underlying()).terms();
            if (doubted.containsKey(instrument) && usesModel(instrument, terms, underlying)) {
                optionsUnderStress.add(instrument);
                if (quantity.signum() < 0) {
                    shortsUnderStress.add(instrument);
                }
            }
        }
        SpanContract contract = terms.risk().span();
        if (contract != null) {
            bySpan.set(instrument, contract, terms.currency(), quantity);
        } else if (!stresses.take(instrument, listing, quantity)) {
            strategies.take(instrument, listing, quantity);
        }

        CurrencyTotals totals = totalsIn(terms.currency());
        totals.positions = totals.positions.add(value);
        charge(terms.currency(), concentration, ZERO);
        positions.add(new Breakdown.Position(
                instrument, terms.currency(), quantity, lots, listing.mark(), value, concentration));
    }

    private boolean usesModel(int option, Terms terms, Terms underlying) {
        return market.isMarkedByModel(option)
                || (Stresses.usesVector(holdings.method(), underlying)
                        && !terms.isBySpan()
                        && market.isStressedByModel(option, market.schedule(holdings.schedule())));
    }

    private void chargeStress(int currency, BigDecimal amount, List<StressedLeg> legs) {
        charge(currency, amount, StressedLeg.arePaidFor(legs) ? amount : ZERO);
    }

    private void charge(int currency, BigDecimal amount, BigDecimal exempt) {
        CurrencyTotals totals = totalsIn(currency);
        totals.requirement = totals.requirement.add(amount);
        totals.exempt = totals.exempt.add(exempt);
    }

    private Breakdown.Currency convert(int currency, CurrencyTotals totals) {
        BigDecimal equity = totals.cash.add(totals.positions);
        if (currency == Terms.USD) {
            return new Breakdown.Currency(
                    currency, totals.cash, equity, totals.requirement, totals.exempt, Decimals.ONE, 0);
        }
        MarkedTerms fx = use(currency);
        return new Breakdown.Currency(
                currency,
                totals.cash,
                equity,
                totals.requirement,
                totals.exempt,
                fx.mark(),
                fx.terms().rates().longRate());
    }

    private CurrencyTotals totalsIn(int currency) {
        return currencies.computeIfAbsent(currency, _ -> new CurrencyTotals());
    }

    /** Looks an instrument up, and notes that the value depends on it. */
    private MarkedTerms use(int instrument) {
        MarkedTerms listing = market.listing(instrument);
        feedMask |= 1L << listing.terms().feed();
        overridden |= listing.overridden();
        List<Reason> doubts = market.doubts(instrument);
        if (!doubts.isEmpty()) {
            doubted.put(instrument, doubts);
        }
        return listing;
    }

    /** After the account's own, those of the marks used, by instrument, with late ticks and doubts about the model last. */
    private List<Reason> reasons(List<Reason> own, Reason.Flag flag) {
        Stream<Reason> ofMarks = doubted.entrySet().stream()
                .flatMap(doubts -> doubts.getValue().stream()
                        .filter(reason -> !reason.cause().isOfShorts() || shortsUnderStress.contains(doubts.getKey()))
                        .filter(reason ->
                                !reason.cause().isOfStressedHolders() || optionsUnderStress.contains(doubts.getKey()))
                        .filter(reason -> !reason.cause().isOfTiedOnly())
                        .sorted())
                .sorted(Comparator.comparing(reason -> reason.cause() == Reason.Cause.LATE_TICK
                        || reason.cause().isOfShorts()))
                .sorted(Comparator.comparing(reason -> reason.cause().isOfStressedHolders()));
        return Reason.join(own, ofMarks.filter(reason -> reason.flag() == flag).toList());
    }
}
