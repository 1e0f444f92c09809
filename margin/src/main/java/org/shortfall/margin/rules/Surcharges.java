package org.shortfall.margin.rules;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.shortfall.margin.rules.Surcharge.Basis;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;

/**
 * The reference calculation of what a schedule adds to one account. Each netting set is charged twice, by the regulatory terms and by the
 * schedule's, and pays any increase. So no schedule can lower a requirement, although wider moves can miss a butterfly's worst point.
 */
public final class Surcharges {
    private record Key(Basis basis, int subject, int currency) {}

    private final Method method;
    private final HouseSchedule schedule;
    private final Market market;
    private final Map<Key, List<Lot>> sets = new HashMap<>();
    private final Set<Key> raised = new LinkedHashSet<>();
    private final List<Surcharge> found = new ArrayList<>();

    private Surcharges(Method method, HouseSchedule schedule, Market market) {
        this.method = method;
        this.schedule = schedule;
        this.market = market;
    }

    static List<Surcharge> of(
            Method method, List<Breakdown.Position> positions, HouseSchedule schedule, Market market) {
        if (!schedule.hasRows()) {
            return List.of();
        }
        Surcharges surcharges = new Surcharges(method, schedule, market);
        positions.forEach(surcharges::take);
        return surcharges.finish();
    }

    /** For one netting set: an underlying and its options under the rules, or a class under the portfolio method. */
    public static BigDecimal ofSet(Method method, List<Lot> lots, HouseSchedule schedule, Market market) {
        Holdings set = new Holdings(method, false, Map.of(), lots);
        return charge(set, new HouseMarket(market, schedule))
                .subtract(charge(set, new HouseMarket(market, HouseSchedule.NONE)))
                .max(ZERO);
    }

    private static BigDecimal charge(Holdings set, Market market) {
        return Reference.explain(set, market).currencies().getFirst().requirement();
    }

    private void take(Breakdown.Position position) {
        int instrument = position.instrument();
        Terms terms = market.listing(instrument).terms();
        Terms head = market.listing(terms.head(instrument)).terms();
        if (terms.isBySpan() || head.kind() == Kind.FUTURE) {
            return;
        }
        HouseTerms house = schedule.termsOf(terms.head(instrument), head);
        boolean isStock = terms.kind() == Kind.STOCK;
        boolean isInClass = method == Method.PORTFOLIO
                && (terms.kind().isOption()
                        || (isStock
                                && !Stresses.hasNoLoanValue(
                                        terms, position.quantity().signum() > 0)));
        Key key = isInClass
                ? new Key(Basis.MOVES, market.classOf(instrument), terms.currency())
                : new Key(Basis.RATES, terms.head(instrument), terms.currency());
        sets.computeIfAbsent(key, _ -> new ArrayList<>()).add(new Lot(instrument, 0, position.quantity()));
        if (!house.raise(head.rates()).equals(head.rates())) {
            raised.add(key);
        }
        if (isStock) {
            add(
                    new Key(Basis.CONCENTRATION, instrument, terms.currency()),
                    house.concentrationSurcharge(
                            terms,
                            Rules.units(terms, position.quantity()),
                            position.mark(),
                            market.usdPerUnit(terms.currency())));
        }
    }

    private List<Surcharge> finish() {
        raised.forEach(key -> add(key, ofSet(method, sets.getOrDefault(key, List.of()), schedule, market)));
        return found;
    }

    private void add(Key key, BigDecimal amount) {
        if (amount.signum() > 0) {
            found.add(new Surcharge(key.basis, key.subject, key.currency, amount));
        }
    }
}
