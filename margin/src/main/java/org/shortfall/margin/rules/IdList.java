package org.shortfall.margin.rules;

import java.util.Arrays;

/** A list of legs or matches, by number. Unlike a library's list of ints, it sorts by keys without boxing them. */
final class IdList {
    /** A run this short is sorted by insertion. Nearly every list is one. */
    private static final int SHORT = 12;

    private int[] ids = new int[SHORT];
    private int[] merged = {};
    private int size;

    int size() {
        return size;
    }

    int get(int at) {
        return ids[at];
    }

    void clear() {
        size = 0;
    }

    void add(int id) {
        if (size == ids.length) {
            ids = Arrays.copyOf(ids, 2 * size);
        }
        ids[size++] = id;
    }

    /** Puts the least key first, and keeps the order of equals. */
    void sortBy(long[] keysById) {
        if (size > SHORT && merged.length < size) {
            merged = new int[ids.length];
        }
        sort(0, size, keysById);
    }

    private void sort(int from, int to, long[] keys) {
        if (to - from <= SHORT) {
            insertEach(from, to, keys);
            return;
        }
        int middle = (from + to) >>> 1;
        sort(from, middle, keys);
        sort(middle, to, keys);
        System.arraycopy(ids, from, merged, from, middle - from);
        for (int left = from, right = middle, at = from; left < middle; at++) {
            ids[at] = right < to && keys[ids[right]] < keys[merged[left]] ? ids[right++] : merged[left++];
        }
    }

    private void insertEach(int from, int to, long[] keys) {
        for (int next = from + 1; next < to; next++) {
            int id = ids[next];
            int at = next;
            for (; at > from && keys[ids[at - 1]] > keys[id]; at--) {
                ids[at] = ids[at - 1];
            }
            ids[at] = id;
        }
    }
}
