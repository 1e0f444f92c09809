package org.shortfall.ledger.effects;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.PaidDividends;
import org.shortfall.ledger.actions.Payouts;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.margin.engine.Book;
import org.shortfall.model.Outcome;
import org.shortfall.model.Quantity;

/**
 * An opening position that takes more than adding to a lot: a future, or one from before a split, dividend, renaming or expiry.
 *
 * @param carriedAt a future is bought at this price, so it adds only its gain since. Null for anything else
 * @param formerOwners the instruments that its name has meant before
 * @param namesHaveSpans see {@link RuleChange#NAMES_HAVE_SPANS}
 * @param isOfBuyer its lot may have been {@linkplain #reserve reserved}
 */
public record LateOpening(
        int book,
        int instrument,
        long millionths,
        @Nullable Long carriedAt,
        List<Integer> formerOwners,
        boolean namesHaveSpans,
        boolean isOfBuyer,
        Since since) {
    // A lot's opening quantities also record these two events. No position is so large.
    private static final long RESERVED = Long.MIN_VALUE + 1;
    private static final long CLAIMED = Long.MIN_VALUE + 2;

    /**
     * What has happened to the instrument since the opening's time.
     *
     * @param cutOffNs zero if the opening has none, and is then owed no dividend
     * @param era the split whose old shares it is in
     */
    public record Since(
            long cutOffNs,
            int era,
            Payouts payouts,
            PaidDividends paid,
            AccountEffect.@Nullable Accrued accrual,
            @Nullable Settlement settlement) {}

    /**
     * A file that is loaded again must not open a name's next owner too. But a lot that is just as it was opened, and
     * has not been through the renaming, came from another row.
     */
    boolean wasOpenedInFormerOwner(Book target, int account) {
        return formerOwners.stream()
                .filter(owner -> target.judgeOpening(account, book, owner, millionths) == Outcome.DUPLICATE)
                .anyMatch(owner -> !namesHaveSpans
                        || target.history().hasBeenConverted(account, owner)
                        || target.quantity(account, book, owner).compareTo(Quantity.toBigDecimal(millionths)) != 0);
    }

    /** Keeps a lot that has had no fills open for its own row, whatever a merger then adds to it. */
    static void reserve(Book target, int account, int book, int instrument) {
        if (target.judgeOpening(account, book, instrument, RESERVED) == Outcome.SAVED) {
            var _ = target.markOpened(account, book, instrument, RESERVED);
        }
    }

    private boolean isReserved(Book target, int account) {
        return isOfBuyer
                && target.judgeOpening(account, book, instrument, RESERVED) == Outcome.DUPLICATE
                && target.judgeOpening(account, book, instrument, CLAIMED) != Outcome.DUPLICATE;
    }

    Outcome judge(Book target, int account) {
        if (wasOpenedInFormerOwner(target, account)) {
            return Outcome.DUPLICATE;
        }
        return isReserved(target, account) ? Outcome.SAVED : target.judgeOpening(account, book, instrument, millionths);
    }

    void add(Book target, int account) {
        boolean isReserved = isReserved(target, account);
        if (isReserved) {
            target.history().noteOpening(account, book, instrument, CLAIMED);
            target.history().noteOpening(account, book, instrument, millionths);
        }
        if (isReserved || target.markOpened(account, book, instrument, millionths)) {
            trade(target, account, carriedAt == null ? 0 : carriedAt);
            if (carriedAt != null) {
                target.history().carry(account, book, instrument, carriedAt);
            }
        }
    }

    private void trade(Book target, int account, long price) {
        List<BigDecimal> byEra = List.of(Quantity.toBigDecimal(millionths));
        if (since.era == since.payouts.bySplit().size()) {
            target.fill(account, book, instrument, millionths, price);
        } else {
            byEra = since.payouts.trade(target, account, book, since.era, millionths, price);
        }
        BigDecimal owed = since.cutOffNs == 0 ? BigDecimal.ZERO : since.paid.onTrade(byEra, since.cutOffNs);
        if (owed.signum() != 0) {
            target.addCash(account, since.payouts.currency(), owed);
        }
        if (since.accrual != null) {
            since.accrual.applyTo(target, account, byEra);
        }
        if (since.settlement != null) {
            since.settlement.close(target, account, book);
        }
    }
}
