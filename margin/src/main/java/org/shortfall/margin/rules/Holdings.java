package org.shortfall.margin.rules;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Method;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;

/**
 * An account in plain form.
 *
 * @param cash by currency: {@link Terms#USD} or an instrument's id
 * @param lots several for the same book and instrument add up
 * @param doubts the account's own
 * @param houseMultiplier as {@link Decimals}
 */
public record Holdings(
        Method method,
        boolean incomplete,
        Map<Integer, BigDecimal> cash,
        List<Lot> lots,
        List<Reason> doubts,
        long houseMultiplier,
        List<Tie> ties,
        @Nullable String schedule) {
    public Holdings(Method method, boolean incomplete, Map<Integer, BigDecimal> cash, List<Lot> lots) {
        this(method, incomplete, cash, lots, List.of());
    }

    public Holdings(
            Method method, boolean incomplete, Map<Integer, BigDecimal> cash, List<Lot> lots, List<Reason> doubts) {
        this(method, incomplete, cash, lots, doubts, Decimals.ONE, List.of(), null);
    }

    public Holdings withHouseMultiplier(long multiplier) {
        return new Holdings(method, incomplete, cash, lots, doubts, multiplier, ties, schedule);
    }

    public Holdings withSchedule(@Nullable String name) {
        return new Holdings(method, incomplete, cash, lots, doubts, houseMultiplier, ties, name);
    }

    public Holdings withDoubts(List<Reason> reasons) {
        return new Holdings(method, incomplete, cash, lots, reasons, houseMultiplier, ties, schedule);
    }

    public Holdings withTies(List<Tie> inOrder) {
        return new Holdings(method, incomplete, cash, lots, doubts, houseMultiplier, inOrder, schedule);
    }

    /** The account after a deposit, or a withdrawal if {@code amount} is negative. */
    public Holdings withCash(int currency, BigDecimal amount) {
        Map<Integer, BigDecimal> newCash = new TreeMap<>(cash);
        newCash.merge(currency, amount, BigDecimal::add);
        return new Holdings(method, incomplete, newCash, lots, doubts, houseMultiplier, ties, schedule);
    }

    /** The account after a trade in {@code instrument}, which has these {@code terms}. */
    public Holdings withFill(int book, int instrument, Terms terms, Quantity quantity, long price) {
        Lot traded = new Lot(instrument, book, quantity.toBigDecimal());
        List<Lot> newLots = new ArrayList<>(lots);
        newLots.add(traded);
        BigDecimal cost = Rules.times(Rules.units(terms, traded.quantity()), price);
        return new Holdings(method, incomplete, cash, newLots, doubts, houseMultiplier, ties, schedule)
                .withCash(terms.currency(), cost.negate());
    }
}
