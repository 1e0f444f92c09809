package org.shortfall.margin;

import java.util.Arrays;

/**
 * For each instrument, the watches (see {@link Bounds}) that depend on its mark, and by how many units. An entry is a
 * watch and the bits of a float, and keeps its slot for life.
 */
final class Holders {
    static final int NO_SLOT = 0;

    private static final int[] EMPTY = {2, NO_SLOT};

    /** Pairs. The first is the end of those ever used and the first free slot. A free one holds ~(the next free). */
    private int[][] lists = new int[0][];

    @FunctionalInterface
    interface Visitor {
        void holder(int watch, float weight);
    }

    void makeRoomFor(int instruments) {
        int old = lists.length;
        lists = Arrays.copyOf(lists, instruments);
        Arrays.fill(lists, old, instruments, EMPTY);
    }

    /** Returns the new entry's slot. Its weight is zero. */
    int add(int instrument, int watch) {
        int[] list = lists[instrument];
        int slot = list[1];
        if (slot != NO_SLOT) {
            list[1] = ~list[slot];
        } else {
            slot = list[0];
            if (slot == list.length) {
                list = lists[instrument] = Arrays.copyOf(list, slot + 2 * (slot / 10 + 2));
            }
            list[0] += 2;
        }
        list[slot] = watch;
        list[slot + 1] = 0;
        return slot;
    }

    /** Rounds up. */
    void setWeight(int instrument, int slot, double weight) {
        lists[instrument][slot + 1] = weight == 0 ? 0 : Float.floatToRawIntBits(Math.nextUp((float) weight));
    }

    void remove(int instrument, int slot) {
        int[] list = lists[instrument];
        list[slot] = ~list[1];
        list[1] = slot;
    }

    void forEach(int instrument, Visitor visitor) {
        int[] list = lists[instrument];
        for (int slot = 2, end = list[0]; slot < end; slot += 2) {
            if (list[slot] >= 0) {
                visitor.holder(list[slot], Float.intBitsToFloat(list[slot + 1]));
            }
        }
    }

    /** Adds weight x {@code perUnit} to each holder's element of {@code byWatch}. */
    void addTo(double[] byWatch, int instrument, double perUnit) {
        int[] list = lists[instrument];
        for (int slot = 2, end = list[0]; slot < end; slot += 2) {
            if (list[slot] >= 0) {
                byWatch[list[slot]] += perUnit * Float.intBitsToFloat(list[slot + 1]);
            }
        }
    }
}
