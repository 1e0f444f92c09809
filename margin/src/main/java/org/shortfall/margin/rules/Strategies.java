package org.shortfall.margin.rules;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.StrategyCharge.Portion;
import org.shortfall.model.Kind;
import org.shortfall.model.RuleChange;

/** Gathers those of one account's positions that {@link Reference} charges by the rules, pairs them and charges them. */
public final class Strategies {
    /** An underlying and the options on it, in one currency. */
    private record Key(int underlying, int currency) {}

    private final Market market;
    private final boolean pairs;
    private final int loanHorizon;
    private final SortedMap<Key, List<Portion>> byUnderlying =
            new TreeMap<>(Comparator.comparingInt(Key::underlying).thenComparingInt(Key::currency));

    Strategies(Market market) {
        this.market = market;
        pairs = market.version().has(RuleChange.STRATEGIES);
        loanHorizon = Maintenance.loanHorizon(pairs ? market.today() : Market.NO_DATE);
    }

    /** Positions must come in the order of their instruments' ids. */
    void take(int instrument, MarkedTerms listing, BigDecimal quantity) {
        Terms terms = listing.terms();
        byUnderlying
                .computeIfAbsent(new Key(terms.head(instrument), terms.currency()), _ -> new ArrayList<>(2))
                .add(new Portion(instrument, listing, Rules.units(terms, quantity)));
    }

    /** For each underlying, its strategies and then what they leave of each position. */
    List<StrategyCharge> charges() {
        List<StrategyCharge> charges = new ArrayList<>();
        byUnderlying.forEach((key, legs) -> {
            List<StrategyCharge> paired = pairs && legs.size() > 1 ? pair(key, legs) : List.of();
            charges.addAll(paired);
            Map<Integer, BigDecimal> taken = new HashMap<>();
            paired.forEach(
                    each -> each.legs().forEach(leg -> taken.merge(leg.instrument(), leg.units(), BigDecimal::add)));
            for (Portion leg : legs) {
                BigDecimal left = leg.units().subtract(taken.getOrDefault(leg.instrument(), ZERO));
                if (left.signum() != 0) {
                    charges.add(alone(leg.with(left)));
                }
            }
        });
        return charges;
    }

    private List<StrategyCharge> pair(Key key, List<Portion> legs) {
        List<Portion> options =
                legs.stream().filter(leg -> kindOf(leg).isOption()).toList();
        Portion stock =
                legs.stream().filter(leg -> kindOf(leg) == Kind.STOCK).findAny().orElse(null);
        List<Pairing.HeldOption> whole = options.stream()
                .map(leg -> new Pairing.HeldOption(leg.listing().terms(), wholeUnits(leg)))
                .toList();
        return Pairing.of(stock == null ? 0 : wholeUnits(stock), whole, market.today(), market.version()).stream()
                .map(strategy -> switch (strategy) {
                    case Strategy.Combination combination -> charge(key, combination, stock, options);
                    case Strategy.Spread spread -> charge(key, spread, options);
                })
                .toList();
    }

    private StrategyCharge charge(
            Key key, Strategy.Combination combination, @Nullable Portion stock, List<Portion> options) {
        Portion call = combination.call() == Strategy.NO_LEG ? null : options.get(combination.call());
        Portion put = combination.put() == Strategy.NO_LEG ? null : options.get(combination.put());
        MarkedTerms underlying = market.listing(key.underlying);
        long each = Maintenance.ofCombination(
                combination.shape(),
                underlying.terms(),
                underlying.mark(),
                stock == null ? DollarFloors.AS_STATED : DollarFloors.of(market, key.underlying),
                call == null ? null : call.listing().terms(),
                call == null ? 0 : valueOf(call),
                put == null ? null : put.listing().terms(),
                put == null ? 0 : valueOf(put),
                loanHorizon);
        BigDecimal units = BigDecimal.valueOf(combination.units());
        List<Portion> legs = new ArrayList<>();
        if (stock != null && combination.shares() != 0) {
            legs.add(stock.with(BigDecimal.valueOf(combination.shares())));
        }
        for (Portion option : new @Nullable Portion[] {call, put}) {
            if (option != null) {
                legs.add(option.with(option.units().signum() > 0 ? units : units.negate()));
            }
        }
        BigDecimal maintenance = Rules.times(units, each);
        BigDecimal unpaired = legs.stream().map(leg -> alone(leg).maintenance()).reduce(ZERO, BigDecimal::add);
        return new StrategyCharge(
                StrategyNames.of(combination.shape(), legs),
                key.underlying,
                key.currency,
                legs,
                maintenance,
                maintenance.compareTo(unpaired) < 0
                        ? StrategyNames.formulaOf(combination.shape())
                        : StrategyNames.LEGS_ALONE,
                null);
    }

    private StrategyCharge charge(Key key, Strategy.Spread spread, List<Portion> options) {
        BigDecimal greatestLoss = ZERO;
        BigDecimal apart = ZERO;
        SortedMap<Integer, BigDecimal> unitsByLeg = new TreeMap<>();
        for (Strategy.Cover cover : spread.covers()) {
            BigDecimal units = BigDecimal.valueOf(cover.units());
            long each = Maintenance.ofCover(
                    cover.width(), eachAlone(options.get(cover.shortLeg())), eachAlone(options.get(cover.longLeg())));
            apart = apart.add(Rules.times(units, each));
            greatestLoss = greatestLoss.add(Rules.times(units, cover.lossAtWorst()));
            unitsByLeg.merge(cover.shortLeg(), units.negate(), BigDecimal::add);
            unitsByLeg.merge(cover.longLeg(), units, BigDecimal::add);
        }
        List<Portion> legs = new ArrayList<>();
        unitsByLeg.forEach((index, units) -> legs.add(options.get(index).with(units)));
        legs.sort(Comparator.comparing((Portion leg) -> kindOf(leg) == Kind.CALL)
                .thenComparingLong(leg -> leg.listing().terms().strike()));
        boolean byLoss = greatestLoss.compareTo(apart) <= 0;
        return new StrategyCharge(
                StrategyNames.ofSpread(legs),
                key.underlying,
                key.currency,
                legs,
                greatestLoss.min(apart),
                byLoss ? StrategyNames.GREATEST_LOSS : StrategyNames.SHORTS_APART,
                byLoss && greatestLoss.signum() > 0 ? spread.worstPrice() : null);
    }

    private StrategyCharge alone(Portion leg) {
        Terms terms = leg.listing().terms();
        BigDecimal size = leg.units().abs();
        long each = eachAlone(leg);
        return new StrategyCharge(
                StrategyNames.ofLone(leg),
                leg.instrument(),
                terms.currency(),
                List.of(leg),
                Rules.times(
                        Rules.isChargedByContract(terms)
                                ? size.divide(terms.multiplier().toBigDecimal())
                                : size,
                        each),
                StrategyNames.formulaOfLone(leg, each),
                null);
    }

    /** The maintenance of a unit on its own, or of a contract if it is a future. */
    private long eachAlone(Portion leg) {
        Terms terms = leg.listing().terms();
        boolean isLong = leg.units().signum() > 0;
        if (!terms.kind().isOption()) {
            return isLong
                    ? Rules.longCharge(terms, leg.listing().mark())
                    : Rules.shortCharge(terms, leg.listing().mark(), DollarFloors.of(market, leg.instrument()));
        }
        MarkedTerms underlying = market.listing(terms.underlying());
        return isLong
                ? Maintenance.ofLong(terms, valueOf(leg), loanHorizon)
                : Maintenance.ofNaked(terms, valueOf(leg), underlying.terms(), underlying.mark());
    }

    private static long wholeUnits(Portion leg) {
        BigDecimal most = BigDecimal.valueOf(Pairing.MOST_UNITS);
        return leg.units().min(most).max(most.negate()).longValue();
    }

    private static long valueOf(Portion option) {
        return Rules.longOptionCharge(option.listing().mark());
    }

    private static Kind kindOf(Portion leg) {
        return leg.listing().terms().kind();
    }
}
