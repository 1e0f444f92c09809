package org.shortfall.margin.rules;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.model.Multiplier;

/**
 * The options that a {@link Pairing} works on, as columns. A leg is named by the order in which it was added. The columns hold only
 * numbers, because storing a reference in an old object costs the collector's barrier.
 */
final class OpenLegs {
    /** Two different ratios of multipliers differ within so many decimals. */
    private static final int RATIO_PLACES = 33;

    long[] strikes = {};
    /** A call's strike, or the negative of a put's, so that for both kinds the lower is the dearer option. */
    long[] rungs = {};
    /** See {@link Terms#expiryOrder}. */
    long[] expiries = {};
    /** The units that are not yet paired. Only a leg's {@link Ladder} changes them. */
    long[] left = {};
    /** A long's places in its ladder's two orders. */
    int[] placesByRung = {};

    int[] placesByExpiry = {};

    private long[] latestFirst = {};
    /** Zero if it is not whole. */
    private long[] multipliers = {};
    /** Zero for an option that delivers its multiplier, and otherwise the rank of what a unit delivers. */
    private long[] deliveries = {};

    private boolean[] calls = {};
    private boolean[] longs = {};
    /** The terms of those that state a deliverable. */
    private final Map<Integer, Terms> adjusted = new HashMap<>();

    private int count;

    int count() {
        return count;
    }

    void clear() {
        count = 0;
        if (!adjusted.isEmpty()) {
            adjusted.clear();
        }
    }

    void add(boolean isCall, long strike, long expiry, long wholeMultiplier, long units) {
        if (count == strikes.length) {
            grow(2 * count + 8);
        }
        int leg = count++;
        calls[leg] = isCall;
        longs[leg] = units > 0;
        strikes[leg] = strike;
        rungs[leg] = isCall ? strike : -strike;
        expiries[leg] = expiry;
        latestFirst[leg] = -expiry;
        multipliers[leg] = wholeMultiplier;
        deliveries[leg] = 0;
        left[leg] = Math.abs(units);
    }

    /** The leg that was added last has these terms, which state a deliverable. */
    void lastIsAdjusted(Terms terms) {
        adjusted.put(count - 1, terms);
    }

    private void grow(int capacity) {
        strikes = Arrays.copyOf(strikes, capacity);
        rungs = Arrays.copyOf(rungs, capacity);
        expiries = Arrays.copyOf(expiries, capacity);
        left = Arrays.copyOf(left, capacity);
        latestFirst = Arrays.copyOf(latestFirst, capacity);
        multipliers = Arrays.copyOf(multipliers, capacity);
        deliveries = Arrays.copyOf(deliveries, capacity);
        calls = Arrays.copyOf(calls, capacity);
        longs = Arrays.copyOf(longs, capacity);
        placesByRung = new int[capacity];
        placesByExpiry = new int[capacity];
    }

    /**
     * Options that deliver alike come together. Among them the order is by rung, and then the later expiry first, as that option is
     * worth more at any price.
     */
    void listDearestFirst(IdList into) {
        into.clear();
        for (int leg = 0; leg < count; leg++) {
            into.add(leg);
        }
        into.sortBy(latestFirst);
        into.sortBy(rungs);
        if (!adjusted.isEmpty()) {
            rankDeliveries();
            into.sortBy(deliveries);
        }
    }

    private void rankDeliveries() {
        Map<Integer, BigDecimal> ratios = new HashMap<>();
        adjusted.forEach((leg, terms) -> {
            Multiplier deliverable = terms.deliverable();
            if (deliverable != null && !deliverable.equals(terms.multiplier())) {
                BigDecimal multiplier = terms.multiplier().toBigDecimal();
                ratios.put(leg, deliverable.toBigDecimal().divide(multiplier, RATIO_PLACES, RoundingMode.FLOOR));
            }
        });
        List<BigDecimal> ranked = ratios.values().stream().distinct().sorted().toList();
        ratios.forEach((leg, ratio) -> deliveries[leg] = 1L + Collections.binarySearch(ranked, ratio));
    }

    /** Only options that deliver alike pair. */
    boolean deliverAlike(int one, int other) {
        return deliveries[one] == deliveries[other];
    }

    boolean isCall(int leg) {
        return calls[leg];
    }

    boolean isLong(int leg) {
        return longs[leg];
    }

    boolean hasExpiry(int leg) {
        return expiries[leg] >> 1 != Terms.NO_EXPIRY;
    }

    boolean hasExpired(int leg, int today) {
        return expiries[leg] >> 1 < today && hasExpiry(leg);
    }

    /** The most that a unit of a short and of the long that covers it can lose at expiry. */
    long width(int sold, int bought) {
        return Math.max(0, rungs[bought] - rungs[sold]);
    }

    /** What a unit is worth at expiry, with the underlying at this price. */
    long payoff(int leg, long price) {
        return Math.max(0, (calls[leg] ? price : -price) - rungs[leg]);
    }

    /** The most of these units that make whole contracts. */
    long inWholeContracts(int leg, long units) {
        return units - units % Math.max(1, multipliers[leg]);
    }

    /** How many units of the option so many shares would deliver. */
    long unitsFor(int leg, long shares) {
        Terms terms = adjusted.isEmpty() ? null : adjusted.get(leg);
        return terms == null || terms.deliverable() == null
                ? shares
                : scaled(shares, terms.multiplier(), terms.deliverable(), RoundingMode.FLOOR);
    }

    long sharesFor(int leg, long units) {
        Terms terms = adjusted.isEmpty() ? null : adjusted.get(leg);
        return terms == null || terms.deliverable() == null
                ? units
                : scaled(units, terms.deliverable(), terms.multiplier(), RoundingMode.CEILING);
    }

    private static long scaled(long units, Multiplier times, Multiplier over, RoundingMode rounding) {
        return BigDecimal.valueOf(units)
                .multiply(times.toBigDecimal())
                .divide(over.toBigDecimal(), 0, rounding)
                .min(BigDecimal.valueOf(Pairing.MOST_UNITS))
                .longValueExact();
    }
}
