package org.shortfall.ledger.actions;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.margin.accounts.PastLot;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.rules.Lot;
import org.shortfall.margin.rules.Tie;
import org.shortfall.model.Decimals;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;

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
            BigDecimal after = payouts.carry(
                            book, holder.account(), lot.book(), payouts.bySplit.size() - 1, lot.quantity())
                    .getLast();
            Invariants.check(
                    after.signum() != -lot.quantity().signum(), "a split turns no lot from long to short, or back");
            book.setQuantity(holder.account(), lot.book(), lot.instrument(), after);
        }
    }

    /** Gives each account the difference from what it was paid. A statement since a split has put its price right already. */
    public void replace(Book book, List<Payout> paid, IntFunction<Closed> cutOffs) {
        if (Stream.concat(bySplit.stream(), paid.stream()).allMatch(Payout::isNothing)) {
            return;
        }
        book.history().forEachPastLot(instrument, (lot, account) -> {
            Payout owed = bySplit.get(lot.split());
            Payout old = paid.get(lot.split());
            if (owed.price() == old.price()
                    || !cutOffs.apply(account).coversCash(owed.conversion().effectiveNs())) {
                pay(book, account, owed.on(lot.quantity()).subtract(old.on(lot.quantity())));
            }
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
        return add(book, account, accountsBook, era, change);
    }

    /** The same, for shares that cost nothing. */
    public List<BigDecimal> add(Book book, int account, int accountsBook, int era, BigDecimal quantity) {
        List<BigDecimal> byEra = carry(book, account, accountsBook, era, quantity);
        BigDecimal held = book.quantity(account, accountsBook, instrument);
        book.setQuantity(account, accountsBook, instrument, held.add(byEra.getLast()));
        return byEra;
    }

    /** Takes back what a split paid for a lot. */
    public void takeBack(Book book, int account, PastLot lot) {
        pay(book, account, bySplit.get(lot.split()).on(lot.quantity()).negate());
    }

    /** Takes back the cash that only makes up for a rounded mark. The next tick does too, so no statement has it. */
    public void takeBackRounding(Book book, int account, PastLot lot) {
        Payout paid = bySplit.get(lot.split());
        if (paid.coversRounding()) {
            BigDecimal lasting = paid.conversion().cashOwed(lot.quantity(), paid.price());
            pay(book, account, lasting.subtract(paid.on(lot.quantity())));
        }
    }

    /** Adds to what a lot held before a split and each later one, and pays for it. Returns what that adds in each era. */
    private List<BigDecimal> carry(Book book, int account, int accountsBook, int first, BigDecimal change) {
        List<BigDecimal> byEra = new ArrayList<>(List.of(change));
        BigDecimal[] held = book.history().pastQuantities(account, accountsBook, instrument, first, bySplit.size());
        BigDecimal owed = BigDecimal.ZERO;
        for (int i = 0; i < held.length; i++) {
            Payout payout = bySplit.get(first + i);
            BigDecimal old = held[i];
            held[i] = old.add(byEra.getLast());
            owed = owed.add(payout.on(held[i])).subtract(payout.on(old));
            byEra.add(payout.conversion()
                    .quantity(held[i])
                    .subtract(payout.conversion().quantity(old)));
        }
        book.history().setPastQuantities(account, accountsBook, instrument, first, held);
        pay(book, account, owed);
        return byEra;
    }

    private void pay(Book book, int account, BigDecimal amount) {
        if (amount.signum() != 0) {
            book.addCash(account, currency, amount);
        }
    }

    /** Ties the account to the doubt on an estimated price, if one of these splits has paid it for a fraction. */
    public void tieIfPaid(Book book, int account, PastLot lot, BitSet splits) {
        if (splits.get(lot.split()) && bySplit.get(lot.split()).conversion().leavesAFraction(lot.quantity())) {
            book.tie(account, new Tie(instrument, Reason.Cause.ESTIMATED_FRACTION));
        }
    }
}
