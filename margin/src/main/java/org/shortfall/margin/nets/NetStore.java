package org.shortfall.margin.nets;

import java.math.BigDecimal;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.margin.sheet.Catalogue;
import org.shortfall.margin.sheet.Sheet;

/**
 * Stores each net in the quickest form that can hold it, and keeps its owner's totals equal to the sum of the nets at the sheet's
 * present figures. A net that changes is valued before and after, and the totals take the difference.
 */
final class NetStore {
    /** Stands for the units held before a change that can't be made in longs. */
    static final long REFUSED = Long.MIN_VALUE;

    final NetIndex index = new NetIndex();
    final SweptTotals swept;
    final HolderLists holders;
    final Streams streams;
    final Groups groups;
    final GroupedStocks groupedStocks;
    final ExactNets exact;

    /** The net in hand. */
    final Legs legs = new Legs();

    private final Sheet sheet;
    private final Catalogue catalogue;
    private final Totals totals;
    private final ClassRecords classes;
    private final ScanRecords scans;
    private final PairedRecords paired;
    private final RecordValuer valuer;
    /** By account, the groups that have overflowed, all of whose classes are therefore exact nets. */
    private final Int2ObjectHashMap<IntHashSet> exactGroups = new Int2ObjectHashMap<>();

    NetStore(Sheet sheet, Totals totals) {
        this.sheet = sheet;
        this.totals = totals;
        catalogue = sheet.catalogue();
        swept = new SweptTotals(totals);
        holders = new HolderLists(sheet, totals, index);
        streams = new Streams(totals, index);
        groups = new Groups(index, totals, swept);
        groupedStocks = new GroupedStocks(sheet, groups, index);
        exact = new ExactNets(sheet, totals, groups);
        classes = new ClassRecords(sheet, streams, swept, groups);
        scans = new ScanRecords(sheet, streams);
        paired = new PairedRecords(sheet, streams, legs);
        valuer = new RecordValuer(sheet);
    }

    /** Adds whole units to a position. Returns those held before, or {@link #REFUSED} if it has changed nothing. */
    long add(long key, int instrument, long units) {
        long place = index.get(key);
        long before = REFUSED;
        if (Place.isClass(place)) {
            before = classes.change(key, place, instrument, units);
        } else if (!Place.isWhole(place)) {
            return REFUSED;
        } else if (place != Place.NONE && !Place.isRecord(place) && isListOf(place, instrument)) {
            before = resizeHolder(key, place, instrument, units);
        }
        return before != REFUSED ? before : rewrite(key, place, instrument, units);
    }

    private boolean isListOf(long place, int instrument) {
        return !catalogue.isOption(instrument) && Place.block(place) == catalogue.outright(instrument);
    }

    private long resizeHolder(long key, long place, int instrument, long units) {
        long before = unitsOfHolder(place);
        long after = before + units;
        if (after == 0 || !Legs.fits(after)) {
            return REFUSED;
        } else if (Place.form(place) == Place.HOLDER) {
            holders.resize(key, place, instrument, after);
        } else if (groupedStocks.fits(instrument, after)) {
            groupedStocks.resize(place, instrument, after);
        } else {
            return REFUSED;
        }
        return before;
    }

    private long unitsOfHolder(long place) {
        return Place.form(place) == Place.HOLDER ? holders.units(place) : groupedStocks.units(place);
    }

    private long rewrite(long key, long place, int instrument, long units) {
        read(place);
        long before = legs.add(instrument, units);
        if (!Legs.fits(before + units)) {
            return REFUSED;
        }
        remove(key, place);
        if (legs.count == 0) {
            index.remove(key);
        } else {
            storeLegs(key);
        }
        return before;
    }

    /** Sets a position of any size, in a net of any form. */
    void set(long key, int instrument, BigDecimal units) {
        Map<Integer, BigDecimal> all = take(key);
        if (units.signum() == 0) {
            all.remove(instrument);
        } else {
            all.put(instrument, units);
        }
        put(key, all);
    }

    /** Stores a net that was {@linkplain #take taken}, from its units by instrument. */
    void put(long key, Map<Integer, BigDecimal> all) {
        if (!all.isEmpty()) {
            store(key, all);
        } else if (index.get(key) != Place.NONE) {
            index.remove(key);
        }
    }

    BigDecimal unitsOf(long key, int instrument) {
        long place = index.get(key);
        if (Place.form(place) == Place.EXACT) {
            return exact.unitsOf(key, instrument);
        } else if (Place.form(place) == Place.FRACTIONAL_HOLDER) {
            return isListOf(place, instrument) ? holders.fractionalUnits(place) : BigDecimal.ZERO;
        } else if (Place.isClass(place)) {
            return BigDecimal.valueOf(classes.unitsOf(place, instrument));
        }
        read(place);
        return BigDecimal.valueOf(legs.unitsOf(instrument));
    }

    /** Reads a net into the legs, unless it has a fraction or is exact. Returns whether it did. */
    boolean readIfWhole(long key) {
        long place = index.get(key);
        if (Place.isWhole(place)) {
            read(place);
        }
        return Place.isWhole(place);
    }

    /** A copy of the units of a net of any form, by instrument. */
    Map<Integer, BigDecimal> unitsOf(long key) {
        long place = index.get(key);
        if (readIfWhole(key)) {
            return legsInDecimals();
        }
        return new TreeMap<>(
                Place.form(place) == Place.EXACT
                        ? exact.unitsOf(key)
                        : Map.of(instrumentOfList(place), holders.fractionalUnits(place)));
    }

    /** Makes an exact net of a record that a round has left out of the totals. */
    void setAside(long key) {
        long place = index.get(key);
        read(place);
        removeRecord(place);
        storeExact(key, legsInDecimals());
    }

    /** Moves a net to the form and the group that the catalogue now calls for. */
    void storeAgain(long key) {
        long place = index.get(key);
        if (Place.isWhole(place)) {
            read(place);
            remove(key, place);
            storeLegs(key);
        } else {
            put(key, take(key));
        }
    }

    /** Stores an exact net as a record again, if it now fits one. */
    void retry(long key) {
        store(key, exact.remove(key));
    }

    /** From now on this account's classes in this group are stored as exact nets. */
    void keepExact(int account, int group) {
        exactGroups.computeIfAbsent(account, (int _) -> new IntHashSet()).add(group);
    }

    void closeHoles() {
        holders.closeHoles();
        groupedStocks.slab().closeHoles();
        streams.slab().closeHoles();
    }

    /** Reads a net that is {@linkplain Place#isWhole whole} into the legs. */
    private void read(long place) {
        legs.clear();
        int form = Place.form(place);
        if (Place.isRecord(place)) {
            long[] words = streams.words();
            int start = streams.slab().indexOf(place);
            int width = streams.width(Place.block(place));
            if (form == Place.UNPAIRED || form == Place.PAIRED) {
                paired.read(form, words, start, width);
                return;
            }
            int first = Place.isClass(place) ? ClassRecords.firstLeg(form, width) : ScanRecords.firstLeg(form);
            for (int at = start + first; at < start + width && words[at] != 0; at++) {
                legs.add(sheet.instrumentAt((int) words[at]), words[at] >> 32);
            }
        } else if (form != Place.NONE) {
            legs.add(instrumentOfList(place), unitsOfHolder(place));
        }
    }

    private int instrumentOfList(long place) {
        return catalogue.instrumentOfOutright(Place.block(place));
    }

    /** Takes a net of any form out of its storage and the totals, and returns its units by instrument. It must then be {@link #put}. */
    Map<Integer, BigDecimal> take(long key) {
        long place = index.get(key);
        if (Place.form(place) == Place.EXACT) {
            return exact.remove(key);
        } else if (Place.form(place) == Place.FRACTIONAL_HOLDER) {
            Map<Integer, BigDecimal> all = new TreeMap<>();
            all.put(instrumentOfList(place), holders.fractionalUnits(place));
            holders.removeFractional(place, instrumentOfList(place));
            return all;
        }
        read(place);
        remove(key, place);
        return legsInDecimals();
    }

    private Map<Integer, BigDecimal> legsInDecimals() {
        Map<Integer, BigDecimal> all = new TreeMap<>();
        for (int leg = 0; leg < legs.count; leg++) {
            all.put(legs.instruments[leg], BigDecimal.valueOf(legs.units[leg]));
        }
        return all;
    }

    /** Takes a whole net out of its storage and the totals. The caller replaces or removes its entry in the index. */
    private void remove(long key, long place) {
        if (Place.form(place) == Place.HOLDER) {
            holders.remove(place, instrumentOfList(place));
        } else if (Place.form(place) == Place.GROUPED_STOCK) {
            groupedStocks.remove(place, instrumentOfList(place));
        } else if (Place.isClass(place)) {
            classes.withdraw(key, place);
            removeRecord(place);
        } else if (Place.isRecord(place)) {
            Invariants.check(post(key, place, -1), "a record that is in the totals fits longs");
            removeRecord(place);
        }
    }

    private void removeRecord(long place) {
        if (Place.form(place) == Place.GROUPED_CLASS) {
            groups.leave((int) streams.words()[streams.slab().indexOf(place) + 1]);
        }
        streams.remove(place);
    }

    /** For a record that is not a class. Returns false, having changed nothing, if it is too large for longs. */
    private boolean post(long key, long place, int sign) {
        int sleeve = NetKey.sleeve(key);
        boolean fits = valuer.value(
                Place.form(place),
                streams.words(),
                streams.slab().indexOf(place),
                streams.width(Place.block(place)),
                totals.hasExempt(sleeve));
        if (fits) {
            swept.post(sleeve, sign, valuer.value, valuer.charge, valuer.exempt);
        }
        return fits;
    }

    private void store(long key, Map<Integer, BigDecimal> all) {
        legs.clear();
        for (Map.Entry<Integer, BigDecimal> leg : all.entrySet()) {
            BigDecimal units = leg.getValue();
            boolean fits = Units.fit(units);
            if (fits && Units.areWhole(units)) {
                legs.add(leg.getKey(), units.longValue());
            } else if (fits && all.size() == 1 && isChargedAlone(key, leg.getKey())) {
                holders.addFractional(key, leg.getKey(), units);
                return;
            } else {
                storeExact(key, all);
                return;
            }
        }
        storeLegs(key);
    }

    /** Stores the legs, which all fit, as a net that is not stored now. */
    void storeLegs(long key) {
        if (!storeInLongs(key)) {
            storeExact(key, legsInDecimals());
        }
    }

    private void storeExact(long key, Map<Integer, BigDecimal> all) {
        exact.add(key, all);
        index.put(key, Place.of(Place.EXACT, 0, 0));
    }

    /** Whether a net with only this instrument belongs in the {@link HolderLists}. */
    private boolean isChargedAlone(long key, int instrument) {
        int sort = NetKey.sort(key);
        return !catalogue.isOption(instrument)
                && sort != NetKey.SCAN
                && (sort != NetKey.CLASS || catalogue.group(instrument) < 0);
    }

    private boolean storeInLongs(long key) {
        int first = legs.instruments[0];
        if (legs.count == 1 && isChargedAlone(key, first)) {
            holders.add(key, first, legs.units[0]);
            return true;
        }
        return NetKey.sort(key) == NetKey.CLASS ? storeClass(key, first) : storeRecord(key);
    }

    private boolean storeClass(long key, int first) {
        IntHashSet overflowed = exactGroups.isEmpty() ? null : exactGroups.get(totals.account(NetKey.sleeve(key)));
        if (overflowed != null && overflowed.contains(catalogue.group(first))) {
            return false;
        } else if (legs.count > 1 || catalogue.isOption(first)) {
            return classes.add(key, legs);
        }
        boolean fits = groupedStocks.fits(first, legs.units[0]);
        if (fits) {
            groupedStocks.add(key, first, legs.units[0]);
        }
        return fits;
    }

    private boolean storeRecord(long key) {
        try {
            if (NetKey.sort(key) == NetKey.SCAN) {
                scans.store(key, legs);
            } else {
                paired.store(key);
            }
        } catch (ArithmeticException noRecordCanHoldIt) {
            return false;
        }
        long place = index.get(key);
        boolean fits = post(key, place, 1);
        if (!fits) {
            streams.remove(place);
        }
        return fits;
    }
}
