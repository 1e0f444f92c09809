package org.shortfall.model;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Books an account's breaks against a statement, as of the account's {@link CutOff}. It is a conflict if anything has
 * changed that past since it was compared, so no break is ever booked twice.
 *
 * @param comparedAt the position at which the breaks were found
 * @param run random, and the same for all parts of one account's breaks
 * @param part counts from zero. The account is incomplete until the last part
 * @param reason names the statement, for the record
 * @param paidDividends up to version 5, the accruals that the statement's cash was taken to include. Leave it null
 */
public record StatementAdjustment(
        String account,
        long cutOffNs,
        long comparedAt,
        long run,
        int part,
        boolean last,
        List<OfPosition> positions,
        List<OfCash> cash,
        String operator,
        String reason,
        @Added @Nullable List<Accrual> paidDividends)
        implements Input.ForAccount {
    public static final int MAX_LINES = 1024;

    /**
     * Adds to a holding, in the shares of the cut-off.
     *
     * @param price at which a future is carried from now on, and the change is traded. Zero for any other kind
     */
    public record OfPosition(String book, String instrument, Quantity change, long price) {
        public OfPosition {
            Limits.optionalName("book", book);
            Limits.name("instrument", instrument);
            Limits.price("price", price);
        }
    }

    /** Adds to a balance. */
    public record OfCash(String currency, BigDecimal change) {
        public OfCash {
            Limits.name("currency", currency);
            change = Limits.amount("amount", change);
        }
    }

    public StatementAdjustment {
        Limits.name("account", account);
        Limits.whole("part", part, 0, Integer.MAX_VALUE - 1);
        Limits.whole("the number of positions in an adjustment", positions.size(), 0, MAX_LINES);
        Limits.whole("the number of balances in an adjustment", cash.size(), 0, MAX_LINES);
        positions = List.copyOf(positions);
        cash = List.copyOf(cash);
        Limits.name("operator", operator);
        Limits.name("reason", reason);
        paidDividends = paidDividends == null || paidDividends.isEmpty() ? null : List.copyOf(paidDividends);
    }

    /** One that says nothing of dividends. */
    public StatementAdjustment(
            String account,
            long cutOffNs,
            long comparedAt,
            long run,
            int part,
            boolean last,
            List<OfPosition> positions,
            List<OfCash> cash,
            String operator,
            String reason) {
        this(account, cutOffNs, comparedAt, run, part, last, positions, cash, operator, reason, null);
    }

    /** Whether it changes a holding or a balance. */
    public boolean hasBreaks() {
        return !cash.isEmpty()
                || positions.stream().anyMatch(line -> line.change().signum() != 0);
    }

    /** How many entries it has, for the size of a batch. */
    public int lineCount() {
        return positions.size() + cash.size() + (paidDividends == null ? 0 : paidDividends.size());
    }
}
