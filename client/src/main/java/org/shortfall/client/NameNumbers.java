package org.shortfall.client;

import java.util.Arrays;

/** Numbers names from zero. It is a flat table, so that the misses to memory of many look-ups can overlap. */
final class NameNumbers {
    static final int UNKNOWN = -1;

    private static final int FIRST_SLOTS = 16;
    private static final int SPREAD = 0x9E3779B9;

    /** A name's hash, and below it its number plus one. At most half are in use. */
    private long[] slots = new long[FIRST_SLOTS];

    private String[] names = new String[FIRST_SLOTS / 2];
    private int size;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private long fetched;

    int size() {
        return size;
    }

    String name(int number) {
        return names[number];
    }

    int find(String name) {
        int hash = name.hashCode();
        for (int at = home(hash); slots[at] != 0; at = next(at)) {
            int number = (int) slots[at] - 1;
            if ((int) (slots[at] >> Integer.SIZE) == hash && name.equals(names[number])) {
                return number;
            }
        }
        return UNKNOWN;
    }

    /** Only for a name that is unknown. */
    int add(String name) {
        if (size == names.length) {
            grow();
        }
        names[size] = name;
        put((long) name.hashCode() << Integer.SIZE | (size + 1));
        return size++;
    }

    /** Reads ahead what finding the first {@code count} of these names will read. It overwrites the hashes. */
    void fetch(int[] hashes, int count) {
        for (int i = 0; i < count; i++) {
            hashes[i] = (int) slots[home(hashes[i])];
        }
        for (int i = 0; i < count; i++) {
            fetched += names[Math.max(0, hashes[i] - 1)] == null ? 0 : 1;
        }
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        names = Arrays.copyOf(names, 2 * size);
        for (long slot : old) {
            if (slot != 0) {
                put(slot);
            }
        }
    }

    private void put(long slot) {
        int at = home((int) (slot >> Integer.SIZE));
        while (slots[at] != 0) {
            at = next(at);
        }
        slots[at] = slot;
    }

    private int home(int hash) {
        return (hash * SPREAD) >>> (Integer.numberOfLeadingZeros(slots.length) + 1);
    }

    private int next(int at) {
        return (at + 1) & (slots.length - 1);
    }
}
