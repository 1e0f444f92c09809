package org.shortfall.margin;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;

/**
 * An account's positions in one currency, with their totals as of some point in the log of changed marks. A large
 * sleeve catches up by following the log, and a small one by a scan.
 *
 * <p>Its units come to under 2^62 and no per-unit figure passes 2^58, so no total passes 2^122.
 */
final class Sleeve {
    private static final long MAX_UNITS = 1L << 62;
    /** Following one changed mark costs about as much as scanning this many rows. */
    private static final int ROWS_PER_CHANGE = 3;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final Shared shared;
    private final Instruments instruments;
    private final Quotes quotes;
    private final int watch;
    private final Rows rows;
    private final Groups groups;
    private final Dependencies dependencies = new Dependencies();
    private final Int128 value = new Int128();
    private final Int128 rowCharges = new Int128();
    private final Int128 futuresCharges = new Int128();

    private long grossUnits;
    private long totalsAsOf = NEVER;
    private double measuredNoise;

    Sleeve(Shared shared, int account, Method method, int capacity) {
        this.shared = shared;
        instruments = shared.instruments();
        quotes = instruments.quotes(method);
        watch = shared.bounds().open(account);
        rows = new Rows(capacity);
        groups = new Groups(shared, method, rows);
    }

    int watch() {
        return watch;
    }

    int size() {
        return rows.size();
    }

    /** Whether so many positions have closed that it is worth building afresh. */
    boolean isSparse() {
        return rows.limit() > 2 * rows.size() + 32;
    }

    Dependencies dependencies() {
        return dependencies;
    }

    /** Adds the positions' value and requirement at the current marks. */
    void addTotals(Int128 equity, Int128 requirement) {
        if (!follow()) {
            scan();
        }
        equity.add(value);
        requirement.add(rowCharges);
        requirement.add(futuresCharges);
        requirement.add(groups.total());
    }

    /** The same with cash, for an account that needs numbers of any size. */
    Breakdown.Currency totals(int currency, Balance cash, long usdPerUnit, long addOnRate) {
        Int128 positions = new Int128();
        Int128 requirement = new Int128();
        addTotals(positions, requirement);
        BigDecimal balance = new BigDecimal(cash.amount(), Decimals.PLACES);
        BigDecimal equity = balance.add(positions.toDecimal());
        return new Breakdown.Currency(currency, balance, equity, requirement.toDecimal(), usdPerUnit, addOnRate);
    }

    private void scan() {
        value.clear();
        rowCharges.clear();
        rows.addAll(quotes.table(), value, rowCharges);
        groups.refreshAll(quotes.table());
        totalsAsOf = instruments.logEnd();
    }

    /** Brings the totals up to date if that is cheaper than a scan. Returns whether they are up to date. */
    private boolean follow() {
        long behind = instruments.logEnd() - totalsAsOf;
        if (behind == 0) {
            return true;
        }
        if (behind > rows.size() / ROWS_PER_CHANGE || !instruments.logReachesBackTo(totalsAsOf)) {
            return false;
        }
        followChanges();
        return true;
    }

    private void followChanges() {
        for (long change = totalsAsOf; change < instruments.logEnd(); change++) {
            int entry = instruments.entry(change);
            int instrument = instruments.instrumentAt(entry);
            Rows.add(rows.unitsOf(instrument), quotes.changes(), Quotes.WIDTH * entry, value, rowCharges);
            int group = instruments.headsGroups(instrument) ? groups.find(instrument) : Slots.NONE;
            if (group != Slots.NONE) {
                groups.refresh(group, quotes.table());
            }
        }
        totalsAsOf = instruments.logEnd();
    }

    /** Adds to a position. Returns false, having changed nothing, if the sleeve would hold too many units. */
    boolean add(int instrument, Terms terms, long quantity) {
        if (Math.abs((double) quantity) * terms.multiplier() + grossUnits >= MAX_UNITS) {
            return false;
        }
        if (quantity != 0) {
            change(instrument, terms, quantity);
        }
        return true;
    }

    private void change(int instrument, Terms terms, long quantity) {
        if (!follow()) {
            totalsAsOf = NEVER;
        }
        int row = rows.find(instrument);
        if (row == Slots.NONE) {
            row = rows.add(instrument, depend(instrument));
        }
        long oldUnits = rows.units(row);
        long units = oldUnits + quantity * terms.multiplier();
        setRow(row, terms, oldUnits, units);
        if (terms.kind().isOption()) {
            setOption(row, terms.underlying(), oldUnits, units);
        } else if (terms.kind() == Kind.STOCK) {
            setStock(instrument, terms, units);
        }
        if (units == 0) {
            undepend(instrument, rows.holderSlot(row));
            rows.remove(row);
        }
    }

    private void setRow(int row, Terms terms, long oldUnits, long units) {
        int instrument = rows.instrument(row);
        long growth = Math.abs(units) - Math.abs(oldUnits);
        rows.setUnits(row, units);
        grossUnits += growth;
        shared.bounds().reweigh(watch, instrument, rows.holderSlot(row), (double) Math.abs(oldUnits), (double)
                Math.abs(units));
        if (terms.kind() == Kind.FUTURE) {
            futuresCharges.addProduct(growth / terms.multiplier(), terms.contractMargin());
        }
        if (totalsAsOf != NEVER) {
            Rows.replace(oldUnits, units, quotes.table(), Quotes.WIDTH * instrument, value, rowCharges);
        }
    }

    private void setOption(int row, int underlying, long oldUnits, long units) {
        int group = groups.find(underlying);
        if (group == Slots.NONE) {
            group = addGroup(underlying);
        }
        long oldShortUnits = groups.shortUnits(group);
        groups.setOption(group, row, oldUnits, units);
        long shortUnits = groups.shortUnits(group);
        if (shortUnits != oldShortUnits) {
            shared.bounds()
                    .reweigh(watch, underlying, groups.holderSlot(group), (double) oldShortUnits, (double) shortUnits);
        }
        settle(group);
    }

    private void setStock(int stock, Terms terms, long units) {
        int group = groups.find(stock);
        if (group != Slots.NONE) {
            groups.setStock(group, units);
            settle(group);
        } else if (Math.abs(units) > terms.liquidQuantity()) {
            settle(addGroup(stock));
        }
    }

    private int addGroup(int underlying) {
        int group = groups.add(underlying, depend(underlying));
        groups.setStock(group, instruments.terms(underlying).kind() == Kind.STOCK ? rows.unitsOf(underlying) : 0);
        return group;
    }

    private void settle(int group) {
        int underlying = groups.underlying(group);
        if (groups.firstOption(group) == Slots.NONE
                && Math.abs(groups.stockUnits(group))
                        <= instruments.terms(underlying).liquidQuantity()) {
            undepend(underlying, groups.holderSlot(group));
            groups.remove(group);
        } else if (totalsAsOf != NEVER) {
            groups.refresh(group, quotes.table());
        }
    }

    private int depend(int instrument) {
        dependencies.count(instruments, instrument, 1);
        return shared.bounds().hold(watch, instrument);
    }

    private void undepend(int instrument, int holderSlot) {
        dependencies.count(instruments, instrument, -1);
        shared.bounds().release(instrument, holderSlot);
    }

    /** Takes out the position in an instrument and those in options on it, so that its terms can change. */
    List<Lot> withdraw(int instrument) {
        totalsAsOf = NEVER;
        int group = groups.find(instrument);
        List<Lot> withdrawn = group == Slots.NONE ? new ArrayList<>() : groups.positions(group);
        withdrawn.forEach(this::subtract);
        long units = rows.unitsOf(instrument);
        if (units != 0) {
            withdrawn.add(shared.lot(instrument, units));
            subtract(withdrawn.getLast());
        }
        return withdrawn;
    }

    private void subtract(Lot lot) {
        change(
                lot.instrument(),
                instruments.terms(lot.instrument()),
                -lot.quantity().longValueExact());
    }

    /** The watch's noise only ever grows, so it is measured again once it may be a quarter too high. */
    void trimNoise() {
        Bounds bounds = shared.bounds();
        if (bounds.noise(watch) <= 1.25 * measuredNoise) {
            return;
        }
        double noise = 0;
        for (int row = 0; row < rows.limit(); row++) {
            noise += Math.abs(rows.units(row)) * bounds.reach(rows.instrument(row));
        }
        for (int group = 0; group < groups.limit(); group++) {
            noise += groups.shortUnits(group) * bounds.reach(groups.underlying(group));
        }
        measuredNoise = noise;
        bounds.setNoise(watch, noise);
    }

    /** Leaves the index of holders. The sleeve cannot be used afterwards. */
    void close() {
        Bounds bounds = shared.bounds();
        for (int row = 0; row < rows.limit(); row++) {
            if (rows.units(row) != 0) {
                bounds.release(rows.instrument(row), rows.holderSlot(row));
            }
        }
        for (int group = 0; group < groups.limit(); group++) {
            if (groups.holderSlot(group) != Holders.NO_SLOT) {
                bounds.release(groups.underlying(group), groups.holderSlot(group));
            }
        }
        bounds.close(watch);
    }
}
