package org.shortfall.margin.nets;

import static java.math.BigDecimal.ZERO;
import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Breakdown;
import org.shortfall.margin.rules.GroupCharge;
import org.shortfall.margin.rules.Holdings;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.Reference;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.StressedLeg;
import org.shortfall.margin.sheet.Catalogue;
import org.shortfall.margin.sheet.Rows;
import org.shortfall.margin.sheet.Sheet;
import org.shortfall.model.Decimals;
import org.shortfall.model.Method;
import org.shortfall.model.Scenarios;

/**
 * The nets that no record can hold, because of a fraction or a vast amount. {@link Reference} values each of them alone, whenever one
 * of its positions or rows has changed.
 */
final class ExactNets {
    private final Sheet sheet;
    private final Catalogue catalogue;
    private final Totals totals;
    private final Groups groups;
    private final Long2ObjectHashMap<Net> nets = new Long2ObjectHashMap<>();
    private final Int2ObjectHashMap<Group> bySlot = new Int2ObjectHashMap<>();
    private final Set<Net> outdated = new LinkedHashSet<>();
    private final LongArrayList mayFitAgain = new LongArrayList();

    /** What a net or a group has added to its sleeve's totals. */
    private record Figures(BigDecimal value, BigDecimal charge, BigDecimal exempt) {
        static final Figures NONE = new Figures(ZERO, ZERO, ZERO);
    }

    private static final class Net {
        final long key;
        final Map<Integer, BigDecimal> units;
        /** Its group's, or -1. */
        final int slot;

        final boolean isWhole;

        Figures posted = Figures.NONE;
        /** For a class in a group: the charge of a group that had only this class. */
        @Nullable
        GroupCharge alone;

        Net(long key, Map<Integer, BigDecimal> units, int slot) {
            this.key = key;
            this.units = units;
            this.slot = slot;
            isWhole = units.values().stream().allMatch(each -> Units.fit(each) && Units.areWhole(each));
        }
    }

    private static final class Group {
        final Set<Net> classes = new HashSet<>();
        Figures posted = Figures.NONE;
    }

    ExactNets(Sheet sheet, Totals totals, Groups groups) {
        this.sheet = sheet;
        this.totals = totals;
        this.groups = groups;
        catalogue = sheet.catalogue();
    }

    /** Takes over the units by instrument. The totals lack the net until the next {@link #update}. */
    void add(long key, Map<Integer, BigDecimal> units) {
        int sort = NetKey.sort(key);
        // The sheet reports changes only for rows that are in use.
        units.keySet().forEach(sort == NetKey.CLASS || sort == NetKey.SCAN ? sheet::useStressRow : sheet::useRulesRow);
        int group =
                sort == NetKey.CLASS ? catalogue.group(units.keySet().iterator().next()) : -1;
        Net net = new Net(key, units, group < 0 ? -1 : groups.join(NetKey.sleeve(key), group));
        nets.put(key, net);
        outdated.add(net);
        if (net.slot >= 0) {
            bySlot.computeIfAbsent(net.slot, (int _) -> new Group()).classes.add(net);
            groups.setExact(net.slot, true);
        }
    }

    /** By instrument. It is not a copy. */
    Map<Integer, BigDecimal> unitsOf(long key) {
        return requireNonNull(nets.get(key)).units;
    }

    BigDecimal unitsOf(long key, int instrument) {
        return requireNonNull(nets.get(key)).units.getOrDefault(instrument, ZERO);
    }

    /** Returns the net's units by instrument. */
    Map<Integer, BigDecimal> remove(long key) {
        Net net = requireNonNull(nets.remove(key));
        outdated.remove(net);
        replace(NetKey.sleeve(key), net.posted, Figures.NONE);
        if (net.slot >= 0) {
            Group group = requireNonNull(bySlot.get(net.slot));
            group.classes.remove(net);
            groups.exactOutdated.add(net.slot);
            if (group.classes.isEmpty()) {
                replace(NetKey.sleeve(key), group.posted, Figures.NONE);
                bySlot.remove(net.slot);
                groups.setExact(net.slot, false);
            }
            groups.leave(net.slot);
        }
        return net.units;
    }

    /** Marks the nets whose rows the round has changed. Returns the keys of those that are here only because their figures were too large. */
    LongArrayList afterRound() {
        mayFitAgain.clear();
        for (Net net : nets.values()) {
            if (net.units.keySet().stream().anyMatch(sheet::hasChanged)) {
                outdated.add(net);
                if (net.isWhole) {
                    mayFitAgain.addLong(net.key);
                }
            }
        }
        return mayFitAgain;
    }

    /** The keys of the classes that hold any of these instruments. */
    LongArrayList classesWithAny(BitSet instruments) {
        LongArrayList keys = new LongArrayList();
        for (Net net : nets.values()) {
            if (NetKey.sort(net.key) == NetKey.CLASS
                    && net.units.keySet().stream().anyMatch(instruments::get)) {
                keys.addLong(net.key);
            }
        }
        return keys;
    }

    boolean isUpToDate() {
        return outdated.isEmpty() && groups.exactOutdated.isEmpty();
    }

    void update() {
        outdated.forEach(this::value);
        outdated.clear();
        groups.exactOutdated.forEachInt(slot -> {
            Group group = bySlot.get(slot);
            if (group != null) {
                group.posted = replace(groups.sleeve(slot), group.posted, figuresOf(slot, group));
            }
        });
        groups.exactOutdated.clear();
    }

    private void value(Net net) {
        int sort = NetKey.sort(net.key);
        net.posted = replace(
                NetKey.sleeve(net.key),
                net.posted,
                sort == NetKey.CONCENTRATION ? concentration(net) : byReference(net));
    }

    private Figures concentration(Net net) {
        int stock = NetKey.id(net.key);
        return new Figures(
                ZERO,
                Rules.times(unitsOf(net.key, stock), sheet.rows()[catalogue.rulesRow(stock) + Rows.CONCENTRATION]),
                ZERO);
    }

    private Figures byReference(Net net) {
        List<Lot> lots = new ArrayList<>(net.units.size());
        net.units.forEach((instrument, units) ->
                lots.add(new Lot(instrument, 0, Units.toQuantity(catalogue.terms(instrument), units))));
        Method method = NetKey.sort(net.key) == NetKey.CLASS ? Method.PORTFOLIO : Method.RULES;
        Breakdown breakdown = Reference.explain(new Holdings(method, false, Map.of(), lots), sheet.market());
        Breakdown.Currency sums = breakdown.currencies().getFirst();
        if (!breakdown.spans().isEmpty()) {
            return new Figures(sums.equity(), ZERO, ZERO);
        } else if (net.slot >= 0) {
            net.alone = breakdown.groups().getFirst();
            groups.exactOutdated.add(net.slot);
            return new Figures(sums.equity(), ZERO, ZERO);
        }
        // A concentration add-on is a net of its own.
        BigDecimal charge = sums.requirement();
        for (Breakdown.Position position : breakdown.positions()) {
            charge = charge.subtract(position.concentration());
        }
        return new Figures(sums.equity(), charge, sums.exempt());
    }

    private Figures figuresOf(int slot, Group group) {
        BigDecimal[] results = new BigDecimal[Scenarios.POINTS];
        Arrays.setAll(results, point -> Decimals.toBigDecimal(groups.result(slot, point)));
        BigDecimal charge = Decimals.toBigDecimal(groups.minimum(slot));
        boolean isPaidFor = groups.isPaidFor(slot);
        for (Net net : group.classes) {
            GroupCharge alone = requireNonNull(net.alone);
            Arrays.setAll(results, point -> results[point].add(alone.results().get(point)));
            charge = charge.add(alone.minimum());
            isPaidFor = isPaidFor && StressedLeg.arePaidFor(alone.legs());
        }
        for (BigDecimal result : results) {
            charge = charge.max(result.negate());
        }
        return new Figures(ZERO, charge, isPaidFor ? charge : ZERO);
    }

    private Figures replace(int sleeve, Figures old, Figures figures) {
        totals.add(Totals.equityCell(sleeve), figures.value.subtract(old.value));
        totals.add(Totals.requirementCell(sleeve), figures.charge.subtract(old.charge));
        if (totals.hasExempt(sleeve)) {
            totals.add(totals.exemptCell(sleeve), figures.exempt.subtract(old.exempt));
        }
        return figures;
    }

    /** The sorts of net that are here, for tests that must reach them all. */
    Set<String> sorts() {
        return nets.values().stream()
                .map(net -> switch (NetKey.sort(net.key)) {
                    case NetKey.RULES -> "PAIRED";
                    case NetKey.CLASS -> net.slot < 0 ? "CLASS" : "GROUP";
                    case NetKey.SCAN -> "SCAN";
                    default -> "CONCENTRATION";
                })
                .collect(Collectors.toSet());
    }
}
