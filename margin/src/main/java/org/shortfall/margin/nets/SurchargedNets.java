package org.shortfall.margin.nets;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.HouseSchedule;
import org.shortfall.margin.rules.HouseTerms;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.Market;
import org.shortfall.margin.rules.Surcharges;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.sheet.Catalogue;
import org.shortfall.margin.sheet.Sheet;
import org.shortfall.model.Decimals;
import org.shortfall.model.Method;
import org.shortfall.model.RuleChange;

/**
 * Keeps house schedules' surcharges in the {@link Totals}, equal to those of {@link Surcharges}. The nets themselves stay at the regulatory
 * terms. A net has a surcharge if its schedule states a term for it, even one that is too low to matter until a regulatory rate falls.
 * The surcharge is built again whenever the net changes.
 */
final class SurchargedNets {
    private static final int NO_LEG = -1;

    private final Sheet sheet;
    private final Catalogue catalogue;
    private final Totals totals;
    private final NetStore store;

    // By sleeve.
    private final BitSet scheduled = new BitSet();
    private final BitSet onPortfolio = new BitSet();
    private final Int2ObjectHashMap<HouseSchedule> schedules = new Int2ObjectHashMap<>();

    private final Long2ObjectHashMap<Exact> exact = new Long2ObjectHashMap<>();

    /** The keys of the nets whose surcharges are still to be built, with repeats. */
    private final LongArrayList outdated = new LongArrayList();

    private final LongArrayList toRebuild = new LongArrayList();
    private final ScheduledClasses classes = new ScheduledClasses();
    private final LongHashSet outdatedGroups = new LongHashSet();
    private final BitSet newTerms = new BitSet();
    private int today = Market.NO_DATE;

    /** Null until the book has had an account with a schedule. */
    private @Nullable SurchargeRecords records;

    /** A surcharge that the reference calculation gave. */
    private record Exact(List<Integer> instruments, BigDecimal amount) {}

    SurchargedNets(Sheet sheet, Totals totals, NetStore store) {
        this.sheet = sheet;
        this.totals = totals;
        this.store = store;
        catalogue = sheet.catalogue();
    }

    private SurchargeRecords records() {
        if (records == null) {
            records = new SurchargeRecords(sheet, totals);
        }
        return records;
    }

    void sleeveOpened(int sleeve, HouseSchedule schedule, boolean isPortfolio) {
        if (schedule.hasRows()) {
            scheduled.set(sleeve);
            onPortfolio.set(sleeve, isPortfolio);
            schedules.put(sleeve, schedule);
        } else if (scheduled.get(sleeve)) {
            scheduled.clear(sleeve);
            schedules.remove(sleeve);
        }
    }

    /** The surcharges that the position is part of leave the totals at once, because its sleeve may be about to close. */
    void positionChanged(int sleeve, int instrument) {
        if (scheduled.get(sleeve) && !catalogue.isScanned(instrument)) {
            outdate(sleeve, instrument);
        }
    }

    private void outdate(int sleeve, int instrument) {
        outdate(Nets.keyOf(catalogue, sleeve, onPortfolio.get(sleeve), instrument));
        if (catalogue.isStock(instrument)) {
            outdate(NetKey.of(sleeve, NetKey.CONCENTRATION, instrument));
        }
        if (catalogue.hasNoLoanValue(instrument)) {
            outdate(NetKey.of(sleeve, NetKey.RULES, instrument));
        }
    }

    private void outdate(long key) {
        Exact old = exact.isEmpty() ? null : exact.remove(key);
        if (old == null) {
            records().remove(key);
        } else {
            totals.add(Totals.requirementCell(NetKey.sleeve(key)), old.amount.negate());
        }
        if (NetKey.sort(key) == NetKey.GROUP) {
            outdatedGroups.add(key);
        } else {
            outdated.addLong(key);
            outdateGroupOf(key);
        }
    }

    private void outdateGroupOf(long key) {
        if (NetKey.sort(key) == NetKey.CLASS && classes.losesLoanValue(classes.groupOf(key))) {
            outdate(classes.groupOf(key));
        }
    }

    void termsWillChange(int instrument) {
        if (records != null) {
            newTerms.set(instrument);
        }
    }

    boolean isUpToDate() {
        return outdated.isEmpty() && outdatedGroups.isEmpty();
    }

    void update() {
        if (isUpToDate()) {
            return;
        }
        long[] keys = outdated.toLongArray();
        outdated.clear();
        Arrays.sort(keys);
        for (int i = 0; i < keys.length; i++) {
            if (i == 0 || keys[i] != keys[i - 1]) {
                build(keys[i]);
            }
        }
        if (!outdatedGroups.isEmpty()) {
            outdatedGroups.forEachLong(this::buildGroup);
            outdatedGroups.clear();
        }
        records().closeHoles();
    }

    void afterRound(boolean haveRowsChanged) {
        if (records == null) {
            return;
        }
        boolean isNewDay = today != sheet.market().today();
        today = sheet.market().today();
        if (haveRowsChanged || isNewDay || !newTerms.isEmpty()) {
            records.afterRound(instrument -> isNewDay || newTerms.get(instrument), toRebuild);
        }
        // A concentration in another currency depends on an exchange rate, which may have no row.
        exact.forEachLong((key, surcharge) -> {
            if (isNewDay || surcharge.instruments.stream().anyMatch(sheet::hasChanged)) {
                toRebuild.addLong(key);
            }
        });
        if (!sheet.regrouped().isEmpty()) {
            BitSet regrouped = new BitSet();
            sheet.regrouped().stream().map(catalogue::riskClass).forEach(regrouped::set);
            classes.forEach(key -> {
                if (regrouped.get(NetKey.id(key))) {
                    toRebuild.addLong(key);
                }
            });
        }
        toRebuild.forEachOrderedLong(this::outdate);
        toRebuild.clear();
        newTerms.clear();
    }

    private void build(long key) {
        if (NetKey.sort(key) == NetKey.CONCENTRATION ? buildConcentration(key) : buildRecord(key)) {
            noteClass(key, store.legs.count == 0 ? NO_LEG : store.legs.instruments[0], false);
            return;
        }
        Map<Integer, BigDecimal> units = unitsOf(key);
        int anyLeg = units.isEmpty() ? NO_LEG : units.keySet().iterator().next();
        // A stock that leaves a group is in the group's surcharge, and not in its class's.
        boolean losesLoanValue = isFollowedClass(key)
                && units.entrySet()
                        .removeIf(leg -> catalogue.group(leg.getKey()) != Catalogue.NO_GROUP
                                && losesLoanValue(
                                        leg.getKey(), leg.getValue().signum(), houseTerms(key, leg.getKey())));
        noteClass(key, anyLeg, losesLoanValue);
        if (units.keySet().stream().anyMatch(leg -> !houseTerms(key, leg).equals(HouseTerms.NONE))) {
            postExact(key, units, byReference(key, units));
        }
    }

    private boolean isFollowedClass(long key) {
        return NetKey.sort(key) == NetKey.CLASS
                && sheet.market().version().has(RuleChange.SCHEDULES_RAISE_STATED_TERMS);
    }

    private void noteClass(long key, int anyLeg, boolean losesLoanValue) {
        if (!isFollowedClass(key)) {
            return;
        }
        if (anyLeg == NO_LEG || !scheduled.get(NetKey.sleeve(key))) {
            classes.remove(key);
            return;
        }
        int group = catalogue.group(anyLeg);
        classes.put(
                key,
                group == Catalogue.NO_GROUP
                        ? ScheduledClasses.NO_GROUP
                        : NetKey.of(NetKey.sleeve(key), NetKey.GROUP, group),
                losesLoanValue);
        outdateGroupOf(key);
    }

    private void buildGroup(long key) {
        if (classes.losesLoanValue(key)) {
            Map<Integer, BigDecimal> units = new HashMap<>();
            classes.forEachIn(key, riskClass -> units.putAll(store.unitsOf(riskClass)));
            postExact(key, units, Surcharges.ofGroup(lotsOf(units), scheduleOf(key), sheet.market()));
        }
    }

    private void postExact(long key, Map<Integer, BigDecimal> units, BigDecimal amount) {
        exact.put(key, new Exact(List.copyOf(units.keySet()), amount));
        totals.add(Totals.requirementCell(NetKey.sleeve(key)), amount);
    }

    /** This and the other methods that build return false for a net that needs the reference calculation. */
    private boolean buildConcentration(long key) {
        int stock = NetKey.id(key);
        HouseTerms house = houseTerms(key, stock);
        BigDecimal units = house.addonRate() == 0 ? BigDecimal.ZERO : sharesOf(NetKey.sleeve(key), stock);
        if (units.signum() == 0) {
            return true;
        }
        sheet.useRulesRow(stock);
        return catalogue.currency(stock) == Terms.USD
                && catalogue.terms(stock).unitsPerShare() == Decimals.ONE
                && Units.fit(units)
                && Units.areWhole(units)
                && records()
                        .add(
                                key,
                                SurchargeRecords.CONCENTRATION,
                                catalogue.tile(stock),
                                LoneSurcharges.writeConcentration(units.longValue(), catalogue.rulesRow(stock), house));
    }

    private boolean buildRecord(long key) {
        boolean isClass = NetKey.sort(key) == NetKey.CLASS;
        if ((!isClass && store.index.get(fractionOf(key)) != Place.NONE) || !store.readIfWhole(key)) {
            return false;
        }
        Legs legs = store.legs;
        if (legs.count == 0) {
            return true;
        }
        if (legs.count == 1 && !catalogue.isOption(legs.instruments[0])) {
            return buildLone(key, legs.instruments[0], legs.units[0]);
        }
        // Pairing needs the legs in the order of their ids.
        long[] units = new long[legs.count];
        Arrays.setAll(
                units,
                leg -> (long) legs.instruments[leg] << Integer.SIZE | Integer.toUnsignedLong((int) legs.units[leg]));
        Arrays.sort(units);
        int[] instruments = new int[legs.count];
        for (int leg = 0; leg < units.length; leg++) {
            int instrument = (int) (units[leg] >> Integer.SIZE);
            if (catalogue.isAdjusted(instrument)
                    || catalogue.currency(instrument) != catalogue.currency(catalogue.head(instrument))) {
                return false;
            }
            instruments[leg] = instrument;
            units[leg] = (int) units[leg];
        }
        return isClass ? buildClass(key, instruments, units) : buildPaired(key, instruments, units);
    }

    private boolean buildLone(long key, int instrument, long units) {
        HouseTerms house = houseTerms(key, instrument);
        boolean isClass = NetKey.sort(key) == NetKey.CLASS;
        if (isClass && losesLoanValue(instrument, units, house)) {
            return false;
        }
        long move = units > 0 ? house.moveDown() : house.moveUp();
        long rate = units > 0 ? house.longRate() : house.shortRate();
        if (isClass ? !house.statesMoves() : rate == 0) {
            return true;
        }
        sheet.useRulesRow(instrument);
        return records()
                .add(
                        key,
                        isClass ? SurchargeRecords.LONE_MOVE : SurchargeRecords.LONE_RATE,
                        catalogue.tile(instrument),
                        LoneSurcharges.write(isClass, units, catalogue.rulesRow(instrument), isClass ? move : rate));
    }

    private boolean buildPaired(long key, int[] instruments, long[] units) {
        try {
            long[] body = records().paired.write(NetKey.id(key), houseTerms(key, instruments[0]), instruments, units);
            return body == null || records().add(key, SurchargeRecords.PAIRED, catalogue.tile(instruments[0]), body);
        } catch (ArithmeticException _) {
            return false;
        }
    }

    private boolean buildClass(long key, int[] instruments, long[] units) {
        HouseTerms[] terms = new HouseTerms[units.length];
        boolean statesMoves = false;
        for (int leg = 0; leg < units.length; leg++) {
            terms[leg] = houseTerms(key, instruments[leg]);
            if (losesLoanValue(instruments[leg], units[leg], terms[leg])) {
                return false;
            }
            statesMoves |= terms[leg].statesMoves();
        }
        return !statesMoves || records().addClass(key, instruments, units, terms);
    }

    /** Whether the schedule takes a long stock out of its class. */
    private boolean losesLoanValue(int instrument, long units, HouseTerms house) {
        return house.removeLoanValue(catalogue.terms(instrument), units > 0);
    }

    private HouseSchedule scheduleOf(long key) {
        return schedules.getOrDefault(NetKey.sleeve(key), HouseSchedule.NONE);
    }

    private HouseTerms houseTerms(long key, int instrument) {
        return scheduleOf(key)
                .termsOf(
                        catalogue.head(instrument),
                        catalogue.terms(catalogue.head(instrument)),
                        sheet.market().version());
    }

    private BigDecimal byReference(long key, Map<Integer, BigDecimal> units) {
        if (NetKey.sort(key) == NetKey.CONCENTRATION) {
            int stock = NetKey.id(key);
            return houseTerms(key, stock)
                    .concentrationSurcharge(
                            catalogue.terms(stock),
                            sharesOf(NetKey.sleeve(key), stock),
                            sheet.mark(stock),
                            sheet.market().usdPerUnit(catalogue.currency(stock)),
                            sheet.market().version());
        }

        return Surcharges.ofSet(
                NetKey.sort(key) == NetKey.CLASS ? Method.PORTFOLIO : Method.RULES,
                lotsOf(units),
                scheduleOf(key),
                sheet.market());
    }

    private List<Lot> lotsOf(Map<Integer, BigDecimal> byInstrument) {
        List<Lot> lots = new ArrayList<>();
        byInstrument.forEach((instrument, units) ->
                lots.add(new Lot(instrument, 0, Units.toQuantity(catalogue.terms(instrument), units))));
        return lots;
    }

    /** All the positions of a surcharge, by instrument. A fraction of a share is stored apart from its net. */
    private Map<Integer, BigDecimal> unitsOf(long key) {
        if (NetKey.sort(key) == NetKey.CONCENTRATION) {
            return Map.of(NetKey.id(key), sharesOf(NetKey.sleeve(key), NetKey.id(key)));
        }
        Map<Integer, BigDecimal> all = store.unitsOf(key);
        if (NetKey.sort(key) == NetKey.RULES) {
            store.unitsOf(fractionOf(key)).forEach((stock, part) -> all.merge(stock, part, BigDecimal::add));
        }
        return all;
    }

    private BigDecimal sharesOf(int sleeve, int stock) {
        BigDecimal inClass = onPortfolio.get(sleeve)
                ? store.unitsOf(Nets.keyOf(catalogue, sleeve, true, stock), stock)
                : BigDecimal.ZERO;
        long byRules = NetKey.of(sleeve, NetKey.RULES, stock);
        return inClass.signum() != 0
                ? inClass
                : store.unitsOf(byRules, stock).add(store.unitsOf(fractionOf(byRules), stock));
    }

    private static long fractionOf(long key) {
        return NetKey.of(NetKey.sleeve(key), NetKey.FRACTION, NetKey.id(key));
    }
}
