package org.shortfall.margin.rules;

import static java.math.BigDecimal.ZERO;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Version;

/** Gathers those of one account's positions that {@link Reference} charges by their worst loss, and charges them. */
public final class Stresses {
    /** Nothing nets across currencies. */
    private record Key<T extends Comparable<T>>(T name, int currency) implements Comparable<Key<T>> {
        @Override
        public int compareTo(Key<T> other) {
            int byName = name.compareTo(other.name);
            return byName != 0 ? byName : Integer.compare(currency, other.currency);
        }
    }

    private final Method method;
    private final Market market;
    private final Version version;
    private final SortedMap<Key<Integer>, List<StressedLeg>> classes = new TreeMap<>();
    private final SortedMap<Key<Integer>, List<StressedLeg>> scans = new TreeMap<>();

    Stresses(Method method, Market market) {
        this.method = method;
        this.market = market;
        version = market.version();
    }

    /** A long stock with no loan value gains nothing from a hedge, and so stays out of its class. */
    public static boolean hasNoLoanValue(Terms stock, boolean isLong) {
        return isLong && stock.rates().longRate() >= Decimals.ONE;
    }

    /** Whether an option on this underlying is charged by its vector, from version 2. */
    public static boolean usesVector(Method method, Terms underlying) {
        return method == Method.PORTFOLIO || underlying.kind() == Kind.FUTURE;
    }

    /**
     * Returns false, having taken nothing, for a position that is charged by the rules.
     *
     * @param listing with the mark that a unit is valued at
     */
    boolean take(int instrument, MarkedTerms listing, BigDecimal quantity) {
        Terms terms = listing.terms();
        Terms head =
                terms.kind().isOption() ? market.listing(terms.underlying()).terms() : terms;
        if (version.has(RuleChange.FUTURES_SCAN) && head.kind() == Kind.FUTURE) {
            add(scans, keyOf(instrument, terms), scanned(instrument, terms, head, quantity));
            return true;
        }
        boolean isInClass = terms.kind().isOption()
                ? version.has(RuleChange.MODEL_VECTORS) || !listing.scenarios().isEmpty()
                : terms.kind() == Kind.STOCK
                        && !(version.has(RuleChange.CLASSES_AND_GROUPS)
                                && hasNoLoanValue(terms, quantity.signum() > 0));
        if (method != Method.PORTFOLIO || !isInClass) {
            return false;
        }
        add(classes, keyOf(instrument, terms), atTenPoints(instrument, listing, head, quantity));
        return true;
    }

    private StressedLeg scanned(int instrument, Terms terms, Terms future, BigDecimal quantity) {
        if (!terms.kind().isOption()) {
            return new StressedLeg(
                    instrument, quantity, quantity, FuturesScan.futureGains(terms.contractMargin()), ZERO, null);
        }
        RiskVector vector = market.vector(instrument);
        BigDecimal minimum =
                Rules.times(quantity.min(ZERO).negate(), FuturesScan.shortOptionMinimum(future.contractMargin()));
        return new StressedLeg(instrument, quantity, Rules.units(terms, quantity), vector.gains(), minimum, vector);
    }

    private StressedLeg atTenPoints(int instrument, MarkedTerms listing, Terms head, BigDecimal quantity) {
        Terms terms = listing.terms();
        BigDecimal units = Rules.units(terms, quantity);
        IntStream points = IntStream.range(0, Scenarios.POINTS)
                .map(point ->
                        version.has(RuleChange.CLASSES_AND_GROUPS) ? ClassCharge.ownPoint(head.rates(), point) : point);
        if (!terms.kind().isOption()) {
            List<Long> gains = points.mapToObj(point -> Rules.stockGain(terms.rates(), listing.mark(), point))
                    .toList();
            return new StressedLeg(instrument, quantity, units, gains, ZERO, null);
        }
        RiskVector vector = version.has(RuleChange.MODEL_VECTORS) ? market.vector(instrument) : null;
        List<Long> own = vector == null ? listing.scenarios() : vector.gains();
        BigDecimal minimum = Rules.times(
                units.abs(), DollarFloors.of(market, instrument).onOption(units.signum() < 0, listing.mark()));
        return new StressedLeg(
                instrument, quantity, units, points.mapToObj(own::get).toList(), minimum, vector);
    }

    private Key<Integer> keyOf(int instrument, Terms terms) {
        return new Key<>(
                version.has(RuleChange.CLASSES_AND_GROUPS) ? market.classOf(instrument) : terms.head(instrument),
                terms.currency());
    }

    private static <K, V> void add(Map<K, List<V>> lists, K key, V value) {
        lists.computeIfAbsent(key, _ -> new ArrayList<>()).add(value);
    }

    /** Those that are in no group, by the id of their name. */
    List<ClassCharge> classes() {
        return classes.keySet().stream()
                .filter(key -> groupOf(key) == null)
                .map(this::classCharge)
                .toList();
    }

    /** By name. */
    List<GroupCharge> groups() {
        SortedMap<Key<String>, List<GroupCharge.Member>> groups = new TreeMap<>();
        for (Key<Integer> key : classes.keySet()) {
            Membership membership = groupOf(key);
            if (membership != null) {
                add(
                        groups,
                        new Key<>(membership.group(), key.currency),
                        new GroupCharge.Member(classCharge(key), membership.offset()));
            }
        }
        return groups.entrySet().stream()
                .map(group -> GroupCharge.of(group.getKey().name, group.getKey().currency, group.getValue()))
                .toList();
    }

    /** By the id of their name. */
    List<FuturesScan> scans() {
        return scans.entrySet().stream()
                .map(scan -> FuturesScan.of(scan.getKey().name, scan.getKey().currency, scan.getValue(), market))
                .toList();
    }

    private @Nullable Membership groupOf(Key<Integer> riskClass) {
        return version.has(RuleChange.CLASSES_AND_GROUPS) ? market.groupOf(riskClass.name) : null;
    }

    private ClassCharge classCharge(Key<Integer> key) {
        return ClassCharge.of(key.name, key.currency, classes.getOrDefault(key, List.of()));
    }
}
