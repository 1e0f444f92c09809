package org.shortfall.margin.rules;

import java.util.Arrays;

/** The matches of a {@link Pairing}, as columns. Each is so many units of a short and of its long, and is named by the order of its making. */
final class Matches {
    int[] sold = {};
    int[] bought = {};
    long[] units = {};

    private final OpenLegs legs;
    private long[] keys = {};
    private int count;

    Matches(OpenLegs legs) {
        this.legs = legs;
    }

    int count() {
        return count;
    }

    void clear() {
        count = 0;
    }

    int add(int shortLeg, int longLeg, long matched) {
        if (count == sold.length) {
            sold = Arrays.copyOf(sold, 2 * count + 8);
            bought = Arrays.copyOf(bought, sold.length);
            units = Arrays.copyOf(units, sold.length);
            keys = new long[sold.length];
        }
        sold[count] = shortLeg;
        bought[count] = longLeg;
        units[count] = matched;
        return count++;
    }

    long width(int match) {
        return legs.width(sold[match], bought[match]);
    }

    /** What a unit loses at expiry, with the underlying at this price. */
    long lossAt(int match, long price) {
        return legs.payoff(sold[match], price) - legs.payoff(bought[match], price);
    }

    void sortWidestFirst(IdList list) {
        for (int at = 0; at < list.size(); at++) {
            keys[list.get(at)] = -width(list.get(at));
        }
        list.sortBy(keys);
    }

    /** Sorts by a column of {@link OpenLegs}. {@code whose} is {@link #sold} or {@link #bought}. */
    void sort(IdList list, int[] whose, long[] column) {
        for (int at = 0; at < list.size(); at++) {
            keys[list.get(at)] = column[whose[list.get(at)]];
        }
        list.sortBy(keys);
    }
}
