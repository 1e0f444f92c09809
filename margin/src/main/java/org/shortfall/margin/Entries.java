package org.shortfall.margin;

import static org.shortfall.margin.Records.NO_SLOT;

import java.util.List;
import org.agrona.collections.Int2IntHashMap;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;

/** One account's records in the lists of {@link ByInstrument}: where they are, and how a position changes them. */
final class Entries {
    // A key is an instrument and one of these.
    private static final int POSITION = 0;
    private static final int SHORT_OPTION = 1;
    private static final int CLASS = 2;
    private static final int CLASS_LONG = 3;
    private static final int KEY_SHIFT = 2;

    private static final double MOST_UNITS = 0x1p58;
    private static final float LOAD_FACTOR = 0.8f;

    private final ByInstrument index;
    private final Method method;
    private final Int2IntHashMap slots;

    Entries(ByInstrument index, Method method) {
        this.index = index;
        this.method = method;
        slots = new Int2IntHashMap(0, LOAD_FACTOR, NO_SLOT, false);
    }

    int size() {
        return slots.size();
    }

    long quantity(int instrument) {
        int slot = positionSlot(instrument);
        return slot == NO_SLOT ? 0 : index.positions(instrument).quantity(slot);
    }

    int[] instruments() {
        return slots.keySet().stream()
                .filter(key -> key == key(key >>> KEY_SHIFT, POSITION))
                .mapToInt(key -> key >>> KEY_SHIFT)
                .toArray();
    }

    /** Whether the lists can hold this position. Making one smaller is always possible. */
    boolean admits(int instrument, Terms terms, long oldQuantity, long quantity) {
        if (Math.abs(quantity) > Quantities.MOST || Math.abs((double) quantity) * terms.multiplier() > MOST_UNITS) {
            return false;
        }
        if (!terms.kind().isOption()) {
            return true;
        }
        if (!inClass(instrument)) {
            return -quantity * terms.multiplier() <= Quantities.MOST;
        }
        return terms.currency() == index.instruments().terms(terms.underlying()).currency()
                && index.classes(terms.underlying())
                        .admits(
                                classSlot(terms.underlying()),
                                index.instruments().scenarios(instrument),
                                oldQuantity * terms.multiplier(),
                                quantity * terms.multiplier());
    }

    /** Where a position is in {@link Positions}, or {@link Records#NO_SLOT}. */
    int positionSlot(int instrument) {
        return slots.get(key(instrument, POSITION));
    }

    /** Where a class is in {@link Classes}, or {@link Records#NO_SLOT}. */
    int classSlot(int underlying) {
        return method == Method.PORTFOLIO ? slots.get(key(underlying, CLASS)) : NO_SLOT;
    }

    /** Changes a position, and with it the sleeve's totals. */
    void set(int sleeve, int instrument, Terms terms, long oldQuantity, long quantity) {
        Positions positions = index.positions(instrument);
        int slot = slot(positions, instrument, POSITION);
        positions.set(slot, sleeve, method, quantity, index.appliedMark(instrument), index.totals());
        if (quantity == 0) {
            release(positions, instrument, POSITION);
        }
        if (terms.kind() == Kind.STOCK && method == Method.PORTFOLIO) {
            setStockInClass(instrument, quantity * terms.multiplier());
        } else if (terms.kind().isOption() && inClass(instrument)) {
            setOptionInClass(sleeve, instrument, terms, oldQuantity, quantity);
        } else if (terms.kind().isOption() && Math.min(oldQuantity, quantity) < 0) {
            setShortOption(sleeve, instrument, terms, Math.max(0, -quantity) * terms.multiplier());
        }
    }

    /** Whether the class that holds this option could take a new vector for it. */
    boolean admitsScenarios(int option, Terms terms, List<Long> gains) {
        return index.classes(terms.underlying())
                .admits(classSlot(terms.underlying()), gains, 0, quantity(option) * terms.multiplier());
    }

    /** An option in a class has a new vector. */
    void replaceScenarios(int option, Terms terms, List<Long> old) {
        Classes classes = index.classes(terms.underlying());
        int slot = classSlot(terms.underlying());
        long units = quantity(option) * terms.multiplier();
        classes.setOption(slot, old, index.appliedMark(option), units, 0, index.totals());
        classes.setOption(
                slot, index.instruments().scenarios(option), index.appliedMark(option), 0, units, index.totals());
    }

    private void setStockInClass(int stock, long units) {
        int slot = classSlot(stock);
        if (slot != NO_SLOT) {
            index.classes(stock).setStock(slot, units, index.totals());
        }
    }

    private void setOptionInClass(int sleeve, int option, Terms terms, long oldQuantity, long quantity) {
        int underlying = terms.underlying();
        Classes classes = index.classes(underlying);
        int slot = classSlot(underlying);
        if (slot == NO_SLOT) {
            Terms head = index.instruments().terms(underlying);
            slot = classes.open(sleeve, head.kind() == Kind.STOCK ? quantity(underlying) * head.multiplier() : 0);
            slots.put(key(underlying, CLASS), slot);
        }
        classes.setOption(
                slot,
                index.instruments().scenarios(option),
                index.appliedMark(option),
                oldQuantity * terms.multiplier(),
                quantity * terms.multiplier(),
                index.totals());
        if (quantity > 0) {
            Quantities longs = index.classLongs(option);
            longs.put(slot(longs, option, CLASS_LONG), slot, quantity);
        } else if (oldQuantity > 0) {
            release(index.classLongs(option), option, CLASS_LONG);
        }
        if (!classes.hasOptions(slot)) {
            release(classes, underlying, CLASS);
        }
    }

    private void setShortOption(int sleeve, int option, Terms terms, long units) {
        ShortOptions list = index.shortOptions(terms.underlying());
        list.set(
                slot(list, option, SHORT_OPTION),
                sleeve,
                terms,
                units,
                index.appliedMark(terms.underlying()),
                index.totals());
        if (units == 0) {
            release(list, option, SHORT_OPTION);
        }
    }

    private boolean inClass(int option) {
        return Rules.joinsClass(method, !index.instruments().scenarios(option).isEmpty());
    }

    /** Finds the account's record in a list, or makes one. */
    private int slot(Records list, int instrument, int kind) {
        int slot = slots.get(key(instrument, kind));
        if (slot == NO_SLOT) {
            slot = list.allocate();
            slots.put(key(instrument, kind), slot);
        }
        return slot;
    }

    private void release(Records list, int instrument, int kind) {
        list.release(slots.remove(key(instrument, kind)));
    }

    private static int key(int instrument, int kind) {
        return instrument << KEY_SHIFT | kind;
    }
}
