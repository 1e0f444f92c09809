package org.shortfall.client;

import java.util.concurrent.ThreadLocalRandom;
import org.shortfall.protocol.Texts;

/**
 * Remembers the numbers of short names that came as bytes. A slot holds the whole name, so a look-up is one miss to memory,
 * where comparing two strings takes four. No valid name has a zero byte, so zeros can fill the rest of its slot.
 */
final class NumbersByBytes {
    private static final int NAME_WORDS = 3;

    /** The name, then its number plus one. */
    private static final int SLOT_WORDS = NAME_WORDS + 1;

    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    private long[] slots = new long[16 * SLOT_WORDS];
    private int size;

    /** Callers choose names, and must not be able to choose their slots. */
    private final long seed = ThreadLocalRandom.current().nextLong();

    private final int[] homes = new int[Window.MAX_RUN];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private long fetched;

    /** Reads ahead what finding these rows will read. They are at most {@link Window#MAX_RUN}. */
    void fetch(Texts names, int from, int to) {
        for (int row = from; row < to; row++) {
            homes[row - from] = home(names.word(row, 0), names.word(row, 1), names.word(row, 2));
        }
        long sum = 0;
        for (int i = 0; i < to - from; i++) {
            sum += slots[homes[i]] + slots[homes[i] + NAME_WORDS];
        }
        fetched = sum;
    }

    /** {@link NameNumbers#UNKNOWN} unless the name has been put here. */
    int find(Texts names, int row) {
        return fits(names, row)
                ? (int) slots[slotOf(names.word(row, 0), names.word(row, 1), names.word(row, 2)) + NAME_WORDS] - 1
                : NameNumbers.UNKNOWN;
    }

    /** Only for a name that was not found. */
    void put(Texts names, int row, int number) {
        if (fits(names, row)) {
            if (++size > slots.length / SLOT_WORDS * 5 / 8) {
                grow();
            }
            put(names.word(row, 0), names.word(row, 1), names.word(row, 2), number + 1L);
        }
    }

    private static boolean fits(Texts names, int row) {
        return names.length(row) <= NAME_WORDS * Long.BYTES;
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        for (int at = 0; at < old.length; at += SLOT_WORDS) {
            if (old[at] != 0) {
                put(old[at], old[at + 1], old[at + 2], old[at + NAME_WORDS]);
            }
        }
    }

    private void put(long first, long second, long third, long value) {
        int at = slotOf(first, second, third);
        slots[at] = first;
        slots[at + 1] = second;
        slots[at + 2] = third;
        slots[at + NAME_WORDS] = value;
    }

    /** The name's slot, or the empty one where it belongs. */
    private int slotOf(long first, long second, long third) {
        int at = home(first, second, third);
        while (slots[at] != 0 && (slots[at] != first || slots[at + 1] != second || slots[at + 2] != third)) {
            at = (at + SLOT_WORDS) & (slots.length - 1);
        }
        return at;
    }

    private int home(long first, long second, long third) {
        long hash = mix(mix(mix(first + seed) + second) + third) * SPREAD;
        return (int) (hash >>> Integer.SIZE) & (slots.length - SLOT_WORDS);
    }

    private static long mix(long value) {
        long spread = value * SPREAD;
        return spread ^ (spread >>> Integer.SIZE);
    }
}
