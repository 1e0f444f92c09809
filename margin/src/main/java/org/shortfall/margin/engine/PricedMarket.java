package org.shortfall.margin.engine;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.ClassCharge;
import org.shortfall.margin.rules.DollarFloors;
import org.shortfall.margin.rules.FuturesScan;
import org.shortfall.margin.rules.HouseSchedule;
import org.shortfall.margin.rules.Maintenance;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Membership;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Gains;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Version;

/**
 * A market with all that an {@link Appraiser} needs of each instrument worked out once. It never changes, and any thread may
 * read it.
 */
final class PricedMarket implements Market {
    /** How a set of positions that depend on each other is charged. */
    enum Charging {
        RULES,
        CLASSES,
        SCAN
    }

    /** Nothing nets between one of these and another. */
    private record Netting(Charging charging, String group, int name, int currency) {}

    /** One instrument. The charges are for a unit on its own under the rules, and the gains for a unit or a futures contract. */
    static final class Priced {
        final int id;
        final Terms terms;
        final Terms headTerms;
        final long headMark;
        final long value;
        final DollarFloors floors;
        final long ofLong;
        final long ofShort;
        final long ofConcentration;
        final int riskClass;
        final @Nullable Membership membership;
        final long[] gains;

        private Priced(int id, Market market, int loanHorizon) {
            this.id = id;
            terms = market.listing(id).terms();
            MarkedTerms head = market.listing(terms.head(id));
            headTerms = head.terms();
            headMark = head.mark();
            value = market.valuedAt(id);
            floors = DollarFloors.of(market, id);
            boolean isOption = terms.kind().isOption();
            long premium = Rules.longOptionCharge(value);
            ofLong = isOption ? Maintenance.ofLong(terms, premium, loanHorizon) : Rules.longCharge(terms, value);
            ofShort = isOption
                    ? Maintenance.ofNaked(terms, premium, headTerms, headMark)
                    : Rules.shortCharge(terms, value, floors);
            ofConcentration = Rules.concentrationCharge(terms, value);
            riskClass = market.classOf(id);
            membership = market.groupOf(riskClass);
            boolean isScanned = headTerms.kind() == Kind.FUTURE;
            Gains vector = isOption ? market.vector(id).gains() : null;
            gains = IntStream.range(0, isScanned ? FuturesScan.SCENARIOS : Scenarios.POINTS)
                    .map(point -> isScanned ? point : ClassCharge.ownPoint(headTerms.rates(), point))
                    .mapToLong(point -> vector != null
                            ? vector.at(point)
                            : isScanned
                                    ? FuturesScan.futureGain(terms.contractMargin(), point)
                                    : Rules.stockGain(terms.rates(), value, point))
                    .toArray();
        }

        Charging charging(Method method) {
            boolean isInClass = method == Method.PORTFOLIO && (terms.kind().isOption() || terms.kind() == Kind.STOCK);
            return headTerms.kind() == Kind.FUTURE ? Charging.SCAN : isInClass ? Charging.CLASSES : Charging.RULES;
        }

        private Netting netting(Method method) {
            Charging charging = charging(method);
            return charging == Charging.CLASSES && membership != null
                    ? new Netting(charging, membership.group(), 0, terms.currency())
                    : new Netting(
                            charging, "", charging == Charging.RULES ? terms.head(id) : riskClass, terms.currency());
        }
    }

    /** The instruments in an order that keeps together each netting, and each class in a group. Otherwise it is by id. */
    static final class Order {
        final int[] rankById;
        final int[] nettingByRank;
        final Priced[] byRank;

        private Order(List<Priced> all, int ids, Method method) {
            Map<Netting, Integer> numbers = new HashMap<>();
            int[] nettings = new int[ids];
            all.forEach(each -> nettings[each.id] = numbers.computeIfAbsent(each.netting(method), _ -> numbers.size()));
            byRank = all.stream()
                    .sorted(Comparator.comparingLong(each -> (long) nettings[each.id] << Integer.SIZE
                            | (each.charging(method) == Charging.CLASSES ? each.riskClass : 0)))
                    .toArray(Priced[]::new);
            nettingByRank =
                    Arrays.stream(byRank).mapToInt(each -> nettings[each.id]).toArray();
            rankById = new int[ids];
            Arrays.fill(rankById, -1);
            IntStream.range(0, byRank.length).forEach(rank -> rankById[byRank[rank].id] = rank);
        }
    }

    private final Market source;
    private final @Nullable MarkedTerms[] listings;
    private final @Nullable RiskVector[] vectors;
    private final BitSet bySpan = new BitSet();
    private final Order forRules;
    private final Order forPortfolio;

    /** Each of the {@code instruments} must have its underlying and its currency listed. */
    PricedMarket(Market source, BitSet instruments, Appraiser.Loop loop) {
        this.source = source;
        listings = new MarkedTerms[instruments.length()];
        vectors = new RiskVector[listings.length];
        int[] ids = instruments.stream().toArray();
        loop.run(ids.length, at -> listings[ids[at]] = source.listing(ids[at]));
        instruments.stream().filter(id -> listing(id).terms().isBySpan()).forEach(bySpan::set);
        List<Priced> all = List.of();
        if (version().has(RuleChange.MODEL_VECTORS)) {
            int loanHorizon = Maintenance.loanHorizon(today());
            Priced[] priced = new Priced[ids.length];
            loop.run(ids.length, at -> {
                int id = ids[at];
                vectors[id] = listing(id).terms().kind().isOption() ? source.vector(id) : null;
                priced[at] = new Priced(id, this, loanHorizon);
            });
            all = List.of(priced);
        }
        forRules = new Order(all, listings.length, Method.RULES);
        forPortfolio = new Order(all, listings.length, Method.PORTFOLIO);
    }

    boolean isBySpan(int instrument) {
        return bySpan.get(instrument);
    }

    Order orderFor(Method method) {
        return method == Method.PORTFOLIO ? forPortfolio : forRules;
    }

    @Override
    public MarkedTerms listing(int instrument) {
        MarkedTerms listing = instrument < listings.length ? listings[instrument] : null;
        return listing != null ? listing : source.listing(instrument);
    }

    @Override
    public RiskVector vector(int option) {
        return Objects.requireNonNull(vectors[option]);
    }

    @Override
    public @Nullable Membership groupOf(int riskClass) {
        return source.groupOf(riskClass);
    }

    @Override
    public Version version() {
        return source.version();
    }

    @Override
    public int today() {
        return source.today();
    }

    @Override
    public Map<String, HouseSchedule> schedules() {
        return source.schedules();
    }
}
