package org.shortfall.margin;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Gives each of a set of ids a small, stable index, so that their data can lie in plain arrays. It takes 10 bytes an
 * id, where a general map with a key array beside it takes about 21.
 */
final class Slots {
    static final int NONE = -1;

    private final IntArrayList freed = new IntArrayList(0, NONE);
    /** By slot. A freed slot keeps its last id. */
    private int[] ids;
    /** Open addressing; each entry is a slot plus one, or zero. */
    private int[] table;

    private int limit;

    Slots(int capacity) {
        ids = new int[capacity];
        table = new int[tableLength(capacity)];
    }

    int size() {
        return limit - freed.size();
    }

    /** Every slot in use is below this. */
    int limit() {
        return limit;
    }

    int capacity() {
        return ids.length;
    }

    int id(int slot) {
        return ids[slot];
    }

    int find(int id) {
        for (int at = home(id); ; at = after(at)) {
            int slot = table[at] - 1;
            if (slot == NONE || ids[slot] == id) {
                return slot;
            }
        }
    }

    /** The id must not be present. */
    int add(int id) {
        if (freed.isEmpty() && limit == ids.length) {
            grow();
        }
        int slot = freed.isEmpty() ? limit++ : freed.popInt();
        ids[slot] = id;
        enter(slot);
        return slot;
    }

    void remove(int slot) {
        int hole = home(ids[slot]);
        while (table[hole] != slot + 1) {
            hole = after(hole);
        }
        for (int at = after(hole); table[at] != 0; at = after(at)) {
            int home = home(ids[table[at] - 1]);
            boolean reachableWithoutHole = hole < at ? hole < home && home <= at : hole < home || home <= at;
            if (!reachableWithoutHole) {
                table[hole] = table[at];
                hole = at;
            }
        }
        table[hole] = 0;
        freed.pushInt(slot);
    }

    private void grow() {
        ids = Arrays.copyOf(ids, limit + limit / 6 + 2);
        table = new int[tableLength(ids.length)];
        for (int slot = 0; slot < limit; slot++) {
            enter(slot);
        }
    }

    private void enter(int slot) {
        int at = home(ids[slot]);
        while (table[at] != 0) {
            at = after(at);
        }
        table[at] = slot + 1;
    }

    private static int tableLength(int capacity) {
        return capacity + capacity / 2 + 1;
    }

    private int home(int id) {
        return (int) ((Integer.toUnsignedLong(id * 0x9E3779B9) * table.length) >>> 32);
    }

    private int after(int at) {
        return at + 1 == table.length ? 0 : at + 1;
    }
}
