package org.shortfall.client;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Numbers names from zero. It is a flat table, so that the misses to memory of many look-ups can overlap. */
final class NameNumbers {
    static final int UNKNOWN = -1;

    private static final int FIRST_SLOTS = 16;
    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    /** Callers choose names, and must not be able to choose their slots. No number depends on it. */
    private final long seed = ThreadLocalRandom.current().nextLong();

    /** Any number of names can be given one hash. Only the first gets a slot, and this map keeps the others in a tree. */
    private final Map<String, Integer> sharingAHash = new HashMap<>();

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
        int number = (int) slots[slotOf(name.hashCode())] - 1;
        return number == UNKNOWN || name.equals(names[number]) ? number : sharingAHash.getOrDefault(name, UNKNOWN);
    }

    /** Only for a name that is unknown. */
    int add(String name) {
        if (size == names.length) {
            grow();
        }
        names[size] = name;
        int at = slotOf(name.hashCode());
        if (slots[at] == 0) {
            slots[at] = (long) name.hashCode() << Integer.SIZE | (size + 1);
        } else {
            sharingAHash.put(name, size);
        }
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
                slots[slotOf((int) (slot >> Integer.SIZE))] = slot;
            }
        }
    }

    /** The slot of this hash, or the empty one where it belongs. */
    private int slotOf(int hash) {
        int at = home(hash);
        while (slots[at] != 0 && (int) (slots[at] >> Integer.SIZE) != hash) {
            at = (at + 1) & (slots.length - 1);
        }
        return at;
    }

    private int home(int hash) {
        long mixed = (hash + seed) * SPREAD;
        return (int) Math.unsignedMultiplyHigh((mixed ^ mixed >>> Integer.SIZE) * SPREAD, slots.length);
    }
}
