package org.shortfall.margin.rules;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Surcharge.Basis;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.RuleChange;

/**
 * The reference calculation of what a schedule adds to one account. Each netting set is charged twice, by the regulatory terms and by the
 * schedule's, and pays any increase. So no schedule can lower a requirement, although wider moves can miss a butterfly's worst point.
 */
public final class Surcharges {
    private record Key(Basis basis, int subject, int currency) {}

    private record Group(String name, int currency) {}

    private final Method method;
    private final HouseSchedule schedule;
    private final Market market;
    private final Map<Key, List<Lot>> sets = new HashMap<>();
    private final Set<Key> raised = new LinkedHashSet<>();
    private final Map<Group, List<Lot>> groups = new HashMap<>();
    private final Map<Group, Integer> firstWithoutLoanValue = new LinkedHashMap<>();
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
        return charge(method, lots, new HouseMarket(market, schedule))
                .subtract(charge(method, lots, new HouseMarket(market, HouseSchedule.NONE)))
                .max(ZERO);
    }

    /**
     * For all of a group's positions. The stocks whose loan value the schedule removes are charged in full, and no longer offset the rest.
     * Those stocks are then in no netting set.
     */
    public static BigDecimal ofGroup(List<Lot> lots, HouseSchedule schedule, Market market) {
        List<Lot> removed = new ArrayList<>();
        List<Lot> rest = new ArrayList<>();
        for (Lot lot : lots) {
            Terms terms = market.listing(lot.instrument()).terms();
            HouseTerms house = schedule.termsOf(lot.instrument(), terms, market.version());
            (house.removeLoanValue(terms, lot.quantity().signum() > 0) ? removed : rest).add(lot);
        }
        return charge(Method.PORTFOLIO, removed, new HouseMarket(market, schedule))
                .add(charge(Method.PORTFOLIO, rest, market))
                .subtract(charge(Method.PORTFOLIO, lots, market))
                .max(ZERO);
    }

    private static BigDecimal charge(Method method, List<Lot> lots, Market market) {
        Holdings set = new Holdings(method, false, Map.of(), lots);
        return lots.isEmpty()
                ? ZERO
                : Reference.explain(set, market).currencies().getFirst().requirement();
    }

    private void take(Breakdown.Position position) {
        int instrument = position.instrument();
        Terms terms = market.listing(instrument).terms();
        Terms head = market.listing(terms.head(instrument)).terms();
        if (terms.isBySpan() || head.kind() == Kind.FUTURE) {
            return;
        }
        HouseTerms house = schedule.termsOf(terms.head(instrument), head, market.version());
        boolean isStock = terms.kind() == Kind.STOCK;
        boolean isInClass = method == Method.PORTFOLIO
                && (terms.kind().isOption()
                        || (isStock
                                && !Stresses.hasNoLoanValue(
                                        terms, position.quantity().signum() > 0)));
        Key key = isInClass
                ? new Key(Basis.MOVES, market.classOf(instrument), terms.currency())
                : new Key(Basis.RATES, terms.head(instrument), terms.currency());
        Lot lot = new Lot(instrument, 0, position.quantity());
        Group group = isInClass ? groupOf(key) : null;
        if (group != null) {
            groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(lot);
        }
        if (group != null && house.removeLoanValue(terms, lot.quantity().signum() > 0)) {
            firstWithoutLoanValue.putIfAbsent(group, instrument);
        } else {
            sets.computeIfAbsent(key, _ -> new ArrayList<>()).add(lot);
            if (!house.raise(head.rates()).equals(head.rates())) {
                raised.add(key);
            }
        }
        if (isStock) {
            add(
                    new Key(Basis.CONCENTRATION, instrument, terms.currency()),
                    house.concentrationSurcharge(
                            terms,
                            Rules.units(terms, position.quantity()),
                            position.mark(),
                            market.usdPerUnit(terms.currency()),
                            market.version()));
        }
    }

    private @Nullable Group groupOf(Key riskClass) {
        Membership membership = market.version().has(RuleChange.SCHEDULES_RAISE_STATED_TERMS)
                ? market.groupOf(riskClass.subject)
                : null;
        return membership == null ? null : new Group(membership.group(), riskClass.currency);
    }

    private List<Surcharge> finish() {
        firstWithoutLoanValue.forEach((group, stock) -> add(
                new Key(Basis.LOAN_VALUE, stock, group.currency),
                ofGroup(groups.getOrDefault(group, List.of()), schedule, market)));
        raised.forEach(key -> add(key, ofSet(method, sets.getOrDefault(key, List.of()), schedule, market)));
        return found;
    }

    private void add(Key key, BigDecimal amount) {
        if (amount.signum() > 0) {
            found.add(new Surcharge(key.basis, key.subject, key.currency, amount));
        }
    }
}
