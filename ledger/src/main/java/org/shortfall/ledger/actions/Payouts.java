package org.shortfall.ledger.actions;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.margin.accounts.PastLot;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.rules.Lot;
import org.shortfall.model.Decimals;
import org.shortfall.model.Quantity;

/** What an instrument's splits owe, oldest first, and the changes to a worker's accounts that follow from it. */
public record Payouts(int instrument, int currency, List<Payout> bySplit) {

    /** Converts every lot of these instruments by its newest split, except in accounts that have the new shares. */
    public static void split(Book book, Map<Integer, Payouts> byInstrument, IntPredicate hasNewShares) {
        BitSet instruments = new BitSet();
        byInstrument.keySet().forEach(instruments::set);
        for (Book.Holder holder : book.holders(instruments)) {
            if (hasNewShares.test(holder.account())) {
                continue;
            }
            Lot lot = holder.lot();
            Payouts payouts = Objects.requireNonNull(byInstrument.get(lot.instrument()));
            BigDecimal after =
                    payouts.carry(book, holder.account(), lot.book(), payouts.bySplit.size() - 1, lot.quantity());
            Invariants.check(
                    after.signum() != -lot.quantity().signum(), "a split turns no lot from long to short, or back");
            book.setQuantity(holder.account(), lot.book(), lot.instrument(), after);
        }
    }

    /** Gives each account the difference from what it was paid. */
    public void replace(Book book, List<Payout> paid) {
        book.history().forEachPastLot(instrument, (lot, account) -> {
            BigDecimal owed = bySplit.get(lot.split()).on(lot.quantity());
            pay(book, account, owed.subtract(paid.get(lot.split()).on(lot.quantity())));
        });
    }

    /**
     * Books a trade in the shares of an earlier era, as if it had come before the splits since.
     *
     * @return what it adds to the lot in that era, and in each one since
     */
    public List<BigDecimal> trade(Book book, int account, int accountsBook, int era, long millionths, long price) {
        BigDecimal change = Quantity.toBigDecimal(millionths);
        pay(book, account, bySplit.get(era).conversion().unitsBefore(change).multiply(Decimals.toBigDecimal(-price)));
        List<BigDecimal> byEra = new ArrayList<>(List.of(change));
        for (int split = era; split < bySplit.size(); split++) {
            change = carry(book, account, accountsBook, split, change);
            byEra.add(change);
        }
        BigDecimal held = book.quantity(account, accountsBook, instrument);
        book.setQuantity(account, accountsBook, instrument, held.add(change));
        return byEra;
    }

    /** Takes back what a split paid for a lot. */
    public void takeBack(Book book, int account, PastLot lot) {
        pay(book, account, bySplit.get(lot.split()).on(lot.quantity()).negate());
    }

    /** Adds to what a lot held before a split and pays for it. Returns what that adds to the lot after the split. */
    private BigDecimal carry(Book book, int account, int accountsBook, int split, BigDecimal change) {
        Payout payout = bySplit.get(split);
        BigDecimal old = book.history().pastQuantity(account, accountsBook, instrument, split);
        BigDecimal held = old.add(change);
        book.history().setPastLot(account, new PastLot(instrument, accountsBook, split, held));
        pay(book, account, payout.on(held).subtract(payout.on(old)));
        return payout.conversion().quantity(held).subtract(payout.conversion().quantity(old));
    }

    private void pay(Book book, int account, BigDecimal amount) {
        if (amount.signum() != 0) {
            book.addCash(account, currency, amount);
        }
    }
}
