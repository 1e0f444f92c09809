package org.shortfall.margin;

import java.util.Arrays;

/** A sleeve's positions, netted over its books, in the arrays that a valuation scans. A free row holds no units. */
final class Rows {
    private final Slots slots;
    private long[] units;
    /** Each row's entry in {@link Holders}, then the next option in its group. */
    private int[] links;

    Rows(int capacity) {
        slots = new Slots(capacity);
        units = new long[capacity];
        links = new int[2 * capacity];
    }

    int size() {
        return slots.size();
    }

    int limit() {
        return slots.limit();
    }

    /** The instrument's row, or {@link Slots#NONE}. */
    int find(int instrument) {
        return slots.find(instrument);
    }

    int add(int instrument, int holderSlot) {
        int row = slots.add(instrument);
        if (row == units.length) {
            units = Arrays.copyOf(units, slots.capacity());
            links = Arrays.copyOf(links, 2 * slots.capacity());
        }
        links[2 * row] = holderSlot;
        return row;
    }

    void remove(int row) {
        slots.remove(row);
    }

    int instrument(int row) {
        return slots.id(row);
    }

    long units(int row) {
        return units[row];
    }

    long unitsOf(int instrument) {
        int row = find(instrument);
        return row == Slots.NONE ? 0 : units[row];
    }

    void setUnits(int row, long newUnits) {
        units[row] = newUnits;
    }

    int holderSlot(int row) {
        return links[2 * row];
    }

    int next(int row) {
        return links[2 * row + 1];
    }

    void setNext(int row, int next) {
        links[2 * row + 1] = next;
    }

    /** Adds every row's value and charge at {@code quotes}. */
    void addAll(long[] quotes, Int128 value, Int128 charge) {
        // Sums of its own, which the compiler keeps in registers.
        Int128 allValue = new Int128();
        Int128 allCharge = new Int128();
        for (int row = 0, limit = slots.limit(); row < limit; row++) {
            add(units[row], quotes, Quotes.WIDTH * slots.id(row), allValue, allCharge);
        }
        value.add(allValue);
        charge.add(allCharge);
    }

    /** Adds the value and charge of {@code units} at the quote, or change of quote, that starts at {@code at}. */
    static void add(long units, long[] quotes, int at, Int128 value, Int128 charge) {
        value.addProduct(units, quotes[at]);
        charge.addProduct(Math.abs(units), quotes[chargeAt(at, units)]);
    }

    static void replace(long oldUnits, long units, long[] quotes, int at, Int128 value, Int128 charge) {
        value.addProduct(-oldUnits, quotes[at]);
        charge.addProduct(-Math.abs(oldUnits), quotes[chargeAt(at, oldUnits)]);
        add(units, quotes, at, value, charge);
    }

    private static int chargeAt(int quoteAt, long units) {
        return quoteAt + 1 + (int) (units >>> 63);
    }
}
