package org.shortfall.harness.workload;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.ClassGroups;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.HouseSchedule;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.MarkedTerms;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Membership;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.RiskProfile;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Margin;
import org.shortfall.model.Version;

/** Values the opening positions at a set of marks, by the plain reference calculation. */
public final class Valuer implements Market {
    private final Workload workload;
    private final TermsDay day;
    private final WorkloadSchedules schedules;
    private final MarkedTerms[] listings;
    private final RiskVector[] vectors;
    private final ClassGroups groups = new ClassGroups();

    /** By index. Only options can have other ids than their indexes. */
    private final int[] ids;

    private final int[] indexes;

    public Valuer(Workload workload, IntToLongFunction markCents) {
        this(workload, markCents, List.of());
    }

    /**
     * @param definedInOrder a cluster's instruments. Of two options with equal terms the rules pair the one that was defined
     *     first, and the clients that load a book race each other
     */
    public Valuer(Workload workload, IntToLongFunction markCents, List<String> definedInOrder) {
        this(workload, markCents, definedInOrder, new TermsDay(workload));
    }

    /** Values the positions as they are after a day's changes. The marks are still given in the opening book's shares. */
    public Valuer(Workload workload, IntToLongFunction markCents, List<String> definedInOrder, TermsDay day) {
        this.workload = workload;
        this.day = day;
        schedules = new WorkloadSchedules(workload);
        WorkloadInstruments instruments = workload.instruments();
        indexes = indexesById(instruments, definedInOrder);
        ids = new int[indexes.length];
        for (int id = 0; id < ids.length; id++) {
            ids[indexes[id]] = id;
        }
        listings = new MarkedTerms[instruments.count()];
        Arrays.parallelSetAll(
                listings,
                i -> new MarkedTerms(
                        termsOf(instruments, indexes[i]),
                        markCents.applyAsLong(indexes[i]) * WorkloadInstruments.CENT / day.splitFactor(indexes[i]),
                        instruments
                                .scenarios(indexes[i])
                                .flatMap(given -> given.gains().stream())
                                .map(gain -> gain / day.splitFactor(indexes[i]))
                                .toList(),
                        false));
        for (int i = 0; i < listings.length; i++) {
            groups.define(i, null, listings[i].terms());
        }
        vectors = new RiskVector[listings.length];
        Arrays.parallelSetAll(vectors, i -> listings[i].terms().kind().isOption() ? vectorOf(i) : null);
    }

    private static int[] indexesById(WorkloadInstruments instruments, List<String> definedInOrder) {
        Map<String, Integer> places = new HashMap<>();
        definedInOrder.forEach(name -> places.put(name, places.size()));
        int[] options = IntStream.range(instruments.options.first(), instruments.options.end())
                .boxed()
                .sorted(Comparator.comparingInt(option -> places.getOrDefault(instruments.name(option), 0)))
                .mapToInt(option -> option)
                .toArray();
        int[] indexes = IntStream.range(0, instruments.count()).toArray();
        System.arraycopy(options, 0, indexes, instruments.options.first(), options.length);
        return indexes;
    }

    private Terms termsOf(WorkloadInstruments instruments, int index) {
        Instrument given = day.definition(index);
        int riskClass = given.risk().riskClass() == null ? RiskProfile.NO_CLASS : instruments.leader(index);
        return Terms.of(
                given, instruments.underlying(index), Terms.USD, instruments.feedOf(index), riskClass, Version.CURRENT);
    }

    @Override
    public @Nullable Membership groupOf(int riskClass) {
        return groups.of(riskClass);
    }

    @Override
    public int today() {
        return (int) ListedMarket.TODAY.toEpochDay();
    }

    @Override
    public Map<String, HouseSchedule> schedules() {
        return schedules.byName();
    }

    /** A vector is loaded at the opening prices. Where it does not stand, the option is priced at these marks. */
    private RiskVector vectorOf(int option) {
        int underlying = listings[option].terms().underlying();
        var supplied = new RiskVector.Supplied(
                listings[option].scenarios(),
                workload.instruments().openingCents(underlying)
                        * WorkloadInstruments.CENT
                        / day.splitFactor(underlying));
        return !supplied.gains().isEmpty() && supplied.standsAt(listings[underlying].mark())
                ? supplied
                : Market.super.vector(option);
    }

    @Override
    public RiskVector vector(int option) {
        return vectors[option];
    }

    /** The instrument as the margin module sees it, by its id, which is its index unless an order was given. */
    @Override
    public MarkedTerms listing(int instrument) {
        return listings[instrument];
    }

    public Margin value(int account, BigDecimal cash) {
        List<Lot> lots = new ArrayList<>();
        BigDecimal balance = cash;
        for (Holding held : workload.positions().of(account)) {
            int index = held.instrument();
            if (day.expires(index)) {
                long units = held.quantity() * workload.instruments().multiplier(index);
                balance = balance.add(BigDecimal.valueOf(units * day.settlementCents(index), 2));
            } else {
                lots.add(
                        new Lot(ids[index], held.book(), BigDecimal.valueOf(held.quantity() * day.splitFactor(index))));
                balance = balance.subtract(carriedValue(held));
            }
        }
        Holdings holdings = new Holdings(workload.accounts().method(account), false, Map.of(Terms.USD, balance), lots)
                .withHouseMultiplier(day.houseMultiplier(account))
                .withSchedule(schedules.of(account));
        return Reference.value(holdings, this).margin();
    }

    /** A future opens at its opening price, and adds only its gain since. */
    public BigDecimal carriedValue(Holding held) {
        WorkloadInstruments instruments = workload.instruments();
        int index = held.instrument();
        return listings[ids[index]].terms().kind() == Kind.FUTURE
                ? BigDecimal.valueOf(
                        held.quantity() * instruments.multiplier(index) * instruments.openingCents(index), 2)
                : BigDecimal.ZERO;
    }
}
