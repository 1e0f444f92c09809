package org.shortfall.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import org.shortfall.margin.rules.Anchor;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.StressMove;
import org.shortfall.model.Scenarios;

/** Which vector each option has within one day, worked out with plain maps and none of the ledger's code. */
final class PlainVectors {
    private final Set<Integer> defined = new HashSet<>();
    private final Map<Integer, RiskVector.Supplied> supplied = new HashMap<>();

    private final Set<Integer> changed = new HashSet<>();

    /** What each instrument's mark must go on satisfying, or else what depends on it is looked at again. */
    private final Map<Integer, List<LongPredicate>> conditions = new HashMap<>();

    /** The marks at which options were found above the most that they could pay. */
    final Map<Integer, Long> aboveCeiling = new HashMap<>();

    final Set<Integer> ticked = new HashSet<>();
    final PlainQuotes quotes = new PlainQuotes();

    final PlainUnquoted unquoted = new PlainUnquoted();

    RiskVector of(Market market, int option) {
        Anchor at = Anchor.of(market, option);
        RiskVector.Supplied given = supplied.get(option);
        return given != null && given.standsAt(at.underlyingMark()) ? given : new RiskVector.Modelled(at);
    }

    void lookAgain(int id) {
        changed.add(id);
    }

    void defined(int id) {
        defined.add(id);
        changed.add(id);
    }

    void supply(int option, Scenarios given) {
        long price = given.underlyingPrice();
        RiskVector.Supplied old = supplied.get(option);
        if (old == null || !old.gains().equals(given.gains()) || price != old.underlyingMark()) {
            supplied.put(option, new RiskVector.Supplied(given.gains(), price));
            changed.add(option);
        }
    }

    void endInput(Market market, IntToLongFunction pricedNs) {
        conditions.forEach((id, all) -> {
            if (!all.stream()
                    .allMatch(condition -> condition.test(market.listing(id).mark()))) {
                changed.add(id);
            }
        });
        List<Integer> options = defined.stream()
                .filter(id -> market.listing(id).terms().kind().isOption())
                .filter(id -> changed.contains(id)
                        || changed.contains(market.listing(id).terms().underlying()))
                .toList();
        changed.forEach(conditions::remove);
        options.forEach(conditions::remove);
        changed.clear();
        options.forEach(option -> look(market, option, pricedNs));
    }

    private void look(Market market, int option, IntToLongFunction pricedNs) {
        Anchor at = Anchor.of(market, option);
        int underlying = at.option().underlying();
        boolean isStockSuspect = !market.doubts(underlying).isEmpty();
        RiskVector.Supplied given = supplied.get(option);
        boolean stands = given != null && given.standsAt(at.underlyingMark());
        unquoted.look(
                option,
                at,
                pricedNs.applyAsLong(option),
                ticked.contains(underlying) && !ticked.contains(option),
                isStockSuspect);
        require(underlying, mark -> given == null || given.standsAt(mark) == stands);
        long ceiling = PlainSuspicions.ceiling(at.option().kind(), at.option().strike(), at.underlyingMark());
        aboveCeiling.compute(option, (_, _) -> at.mark() > ceiling ? at.mark() : null);
        require(option, mark -> (mark > ceiling) == (at.mark() > ceiling));
        require(option, quotes.judge(option, at, ceiling, isStockSuspect));
        if (!stands) {
            require(
                    underlying,
                    mark -> Math.abs(mark - at.underlyingMark())
                            <= Math.max(at.underlyingBand(), StressMove.bounce(at.stressMove())));
        }
    }

    private void require(int id, LongPredicate condition) {
        conditions.computeIfAbsent(id, _ -> new ArrayList<>()).add(condition);
    }
}
