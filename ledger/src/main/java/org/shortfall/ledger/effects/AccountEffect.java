package org.shortfall.ledger.effects;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.PaidDividends;
import org.shortfall.ledger.actions.Payouts;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.rules.Tie;
import org.shortfall.model.Accrual;
import org.shortfall.model.Dividend;
import org.shortfall.model.Method;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;

/** A change to one account. What it comes to may depend on what the account holds, which only its worker knows. */
public sealed interface AccountEffect extends Effect {
    void applyTo(Book target, int account);

    /** Defines the account, or changes its method. */
    record Defined(Method method) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.defineAccount(account, method);
        }
    }

    record HouseMultiplier(long multiplier) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.setHouseMultiplier(account, multiplier);
        }
    }

    /** An undefined account is kept as an empty one, so that it is answered, listed and saved like any other. */
    record Incomplete(boolean incomplete) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            if (!target.hasAccount(account)) {
                target.defineAccount(account, Method.RULES);
            }
            target.setIncomplete(account, incomplete);
        }
    }

    record Doubted(List<Reason> reasons) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.setAccountDoubts(account, reasons);
        }
    }

    record Tied(Tie tie) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.tie(account, tie);
        }
    }

    record Restored(ByteBuffer holdings) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.read(account, holdings);
        }
    }

    record Cash(int currency, BigDecimal amount) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.addCash(account, currency, amount);
        }
    }

    /** Takes a trade out, or puts it back. It is no new trade, so the account's activity does not list it. */
    record Rebooked(int book, int instrument, long millionths, long price) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.fill(account, book, instrument, millionths, price);
        }
    }

    /** A trade in the shares of an earlier era, with what the splits and dividends since then owe it. */
    record TradeBeforeSplit(
            int book, int era, long millionths, long price, long timeNs, Payouts payouts, PaidDividends paid)
            implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            BigDecimal owed = paid.onTrade(payouts.trade(target, account, book, era, millionths, price), timeNs);
            if (owed.signum() != 0) {
                target.addCash(account, payouts.currency(), owed);
            }
        }
    }

    /** Flags the account if one of these splits has paid it for a fraction. */
    record EstimatedFraction(Payouts payouts, BitSet splits) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.history().pastLots(account).stream()
                    .filter(lot -> lot.instrument() == payouts.instrument())
                    .forEach(lot -> payouts.tieIfPaid(target, account, lot, splits));
        }
    }

    /** Notes a late trade's or an opening's share of dividends that may not have reached their pay dates. */
    record Accrued(int instrument, List<Dividend> dividends, PaidDividends terms, long millionths, long timeNs)
            implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            accrue(target, account, Quantity.toBigDecimal(millionths));
        }

        private void accrue(Book target, int account, BigDecimal quantity) {
            for (Dividend dividend : dividends) {
                target.history()
                        .accrue(
                                account,
                                new Accrual(dividend.exTimeNs(), instrument),
                                terms.worth(dividend, quantity, timeNs));
            }
        }
    }

    /** Ends the accrual that this cash movement pays, if there is one. */
    record AccrualPaid(BigDecimal amount, long timeNs) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.history().endAccrualPaidBy(account, amount, timeNs);
        }
    }

    record AccrualsEnded(List<Accrual> paid) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.history().endAccruals(account, paid);
        }
    }

    /** Pays a dividend on a quantity that was traded at this time. */
    record DividendOnTrade(DividendPayment payment, Closed closed, BigDecimal quantity, long timeNs)
            implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            payment.make(target, account, closed, quantity, timeNs);
        }
    }

    /** Closes a lot that was traded after its instrument had been settled. */
    record SettledLate(int book, Settlement settlement) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            settlement.close(target, account, book);
        }
    }

    record CarriedAt(int book, int instrument, long price) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.history().carry(account, book, instrument, price);
        }
    }

    record MergedLot(int book, int from, int into) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            Invariants.check(from != into, "a lot is not merged into itself, which would double it");
            BigDecimal both = target.quantity(account, book, from).add(target.quantity(account, book, into));
            target.setQuantity(account, book, from, BigDecimal.ZERO);
            target.setQuantity(account, book, into, both);
        }
    }

    /**
     * Moves a late trade in a merged stock to its buyer, with what the buyer's splits and dividends since the merger owe it.
     *
     * @param accrual of those dividends, for a quantity that is still to be filled in
     */
    record MergedLate(
            int book,
            int from,
            long mergedNs,
            int era,
            Payouts payouts,
            PaidDividends paid,
            @Nullable AccountEffect accrual)
            implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            BigDecimal moved = target.quantity(account, book, from);
            target.setQuantity(account, book, from, BigDecimal.ZERO);
            BigDecimal owed = paid.onTrade(payouts.add(target, account, book, era, moved), mergedNs);
            if (owed.signum() != 0) {
                target.addCash(account, payouts.currency(), owed);
            }
            if (accrual instanceof Accrued due) {
                due.accrue(target, account, moved);
            }
        }
    }

    /** An opening position that has left suspense. It was judged as it arrived. */
    record PlacedOpening(LateOpening opening) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            if (!opening.wasOpenedInFormerOwner(target, account)) {
                opening.add(target, account);
            }
        }
    }
}
