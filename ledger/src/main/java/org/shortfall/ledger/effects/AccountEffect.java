package org.shortfall.ledger.effects;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.PaidDividends;
import org.shortfall.ledger.actions.PayDates;
import org.shortfall.ledger.actions.Payouts;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.margin.accounts.NotedDoubt;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.rules.Tie;
import org.shortfall.model.Accrual;
import org.shortfall.model.Dividend;
import org.shortfall.model.Method;
import org.shortfall.model.Multiplier;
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

    record OnSchedule(@Nullable String name) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.setSchedule(account, name);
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
            int book,
            int era,
            long millionths,
            long price,
            long timeNs,
            Payouts payouts,
            PaidDividends paid,
            @Nullable Accrued accrual)
            implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            List<BigDecimal> byEra = payouts.trade(target, account, book, era, millionths, price);
            if (accrual != null) {
                accrual.applyTo(target, account, byEra);
            }
            BigDecimal owed = paid.onTrade(byEra, timeNs);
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
    record Accrued(
            int instrument,
            List<Dividend> dividends,
            PaidDividends terms,
            long millionths,
            long timeNs,
            boolean isExact)
            implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            applyTo(target, account, List.of(Quantity.toBigDecimal(millionths)));
        }

        /** @param byEra see {@link PaidDividends#onTrade} */
        void applyTo(Book target, int account, List<BigDecimal> byEra) {
            SplitHistory splits = terms.splits();
            for (Dividend dividend : dividends) {
                long exTimeNs = dividend.exTimeNs();
                int era = splits == null ? 0 : splits.eraAt(exTimeNs) - splits.eraAt(timeNs);
                BigDecimal amount = isExact && era < byEra.size()
                        ? terms.worth(dividend, byEra.get(era), exTimeNs)
                        : terms.worth(dividend, byEra.getFirst(), timeNs);
                target.history().accrue(account, new Accrual(exTimeNs, instrument), amount, terms.keptNs());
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

    /**
     * Doubts each unpaid dividend that this cash may be the payment of.
     *
     * @param payers the instruments whose dividends it concerns, with their names
     */
    record MayPayDividend(Payment cash, Reason.Cause cause, Map<Integer, String> payers, long position)
            implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            cash.mayPay(target).forEach(paid -> doubt(target, account, cause, paid, payers, position));
        }
    }

    /**
     * Flags each of these cash movements if the account is owed a dividend that it could include.
     *
     * @param chosen the dividends to consider
     * @param amended those that a bust or correction has changed, which a bank may have paid though none is owed now
     */
    record CashWithNoPurpose(
            List<UnlabelledCash> movements,
            PayDates payDates,
            Predicate<Accrual> chosen,
            List<Accrual> amended,
            long position)
            implements AccountEffect {
        /** An account's further movements share one doubt. */
        private static final int MOST_NAMED = 256;

        @Override
        public void applyTo(Book target, int account) {
            // Each doubt names the dividend that is paid last, because the statement that includes that one ends it.
            List<Accrual> owed = Stream.concat(target.history().accruals(account).keySet().stream(), amended.stream())
                    .filter(chosen)
                    .sorted(Comparator.comparingLong(payDates::paidNs).reversed())
                    .toList();
            for (UnlabelledCash cash : movements) {
                owed.stream()
                        .filter(dividend -> payDates.mayBeCreditedAt(dividend, cash.timeNs())
                                && target.market()
                                                .listing(dividend.instrument())
                                                .terms()
                                                .currency()
                                        == cash.currency())
                        .findFirst()
                        .ifPresent(dividend -> raise(target, account, cash, dividend));
            }
        }

        private void raise(Book target, int account, UnlabelledCash cash, Accrual dividend) {
            UnlabelledCash named = target.noted().of(account).size() < MOST_NAMED ? cash : cash.unnamed();
            target.noted()
                    .raise(
                            account,
                            new NotedDoubt(
                                    Reason.Cause.NO_PURPOSE,
                                    dividend.instrument(),
                                    payDates.payerOf(dividend),
                                    dividend.exTimeNs(),
                                    named.isNamed() ? named.position() : position,
                                    named.name()));
        }
    }

    /** Ends the doubts about the cash movement of this name. */
    record PurposeStated(String name) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.noted()
                    .end(
                            account,
                            doubt -> doubt.cause() == Reason.Cause.NO_PURPOSE
                                    && doubt.input().equals(name));
        }
    }

    record Noted(NotedDoubt doubt) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.noted().raise(account, doubt);
        }
    }

    /** The same, but only if the account has a doubt of that cause about this other dividend. */
    record NotedBeside(Accrual other, NotedDoubt doubt) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            if (target.noted().of(account).stream()
                    .anyMatch(open ->
                            open.cause() == doubt.cause() && open.accrual().equals(other))) {
                target.noted().raise(account, doubt);
            }
        }
    }

    /**
     * Ends the doubts that a statement settles. One that lacks just a dividend looks the same whether that is unpaid or was booked
     * twice, so it does not settle that.
     *
     * @param includes whether it surely has an action of this time
     */
    record Reconciled(long cutOffNs, LongPredicate includes, PayDates payDates) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.noted().end(account, doubt -> includes.test(doubt.timeNs()) && !outlasts(doubt, target, account));
        }

        private boolean outlasts(NotedDoubt doubt, Book target, int account) {
            return payDates.mayBeUnpaidAt(doubt.accrual(), cutOffNs)
                    && switch (doubt.cause()) {
                        case UNCLEAR_ORDER -> false;
                        case NO_PAY_DATE -> payDates.isUnknownAt(doubt.accrual(), cutOffNs);
                        // The account may lack these, and so may any statement until their pay dates.
                        case DIVIDEND_ON_STATED_SHARES, DIVIDEND_IN_BREAK, NO_PURPOSE -> true;
                        default -> target.history().accruals(account).containsKey(doubt.accrual());
                    };
        }
    }

    /** Ends the doubts about the cash break that was booked at this position. */
    record BreakExplained(long position) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.noted()
                    .end(
                            account,
                            doubt -> doubt.position() == position && doubt.cause() == Reason.Cause.DIVIDEND_IN_BREAK);
        }
    }

    /**
     * Doubts the late dividends that a cash break was taken for.
     *
     * @param bookedAt the break's position, or zero if that is no longer known
     */
    record BreakOfOtherMoney(long bookedAt, int currency, Map<Integer, String> payers, long position)
            implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.history()
                    .takenBreaks(account, currency)
                    .filter(taken -> bookedAt == 0 || taken.position() == bookedAt)
                    .forEach(taken ->
                            doubt(target, account, Reason.Cause.DIVIDEND_IN_BREAK, taken.dividend(), payers, position));
        }
    }

    private static void doubt(
            Book target,
            int account,
            Reason.Cause cause,
            Accrual dividend,
            Map<Integer, String> payers,
            long position) {
        String name = payers.get(dividend.instrument());
        if (name != null) {
            target.noted()
                    .raise(account, new NotedDoubt(cause, dividend.instrument(), name, dividend.exTimeNs(), position));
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

    /** A lot of a currency is cash in it, and so repays a loan in it. */
    record LotToCash(int book, int currency, Multiplier multiplier) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            BigDecimal held = target.quantity(account, book, currency);
            if (held.signum() != 0) {
                target.setQuantity(account, book, currency, BigDecimal.ZERO);
                target.addCash(account, currency, held.multiply(multiplier.toBigDecimal()));
            }
        }
    }

    record CarriedAt(int book, int instrument, long price) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            target.history().carry(account, book, instrument, price);
        }
    }

    /** An opening position is about to follow a merger into this lot, which must not shut out the buyer's own row. */
    record ReservedLot(int book, int buyer) implements AccountEffect {
        @Override
        public void applyTo(Book target, int account) {
            LateOpening.reserve(target, account, book, buyer);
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
            List<BigDecimal> byEra = payouts.add(target, account, book, era, moved);
            BigDecimal owed = paid.onTrade(byEra, mergedNs);
            if (owed.signum() != 0) {
                target.addCash(account, payouts.currency(), owed);
            }
            if (accrual instanceof Accrued due) {
                due.applyTo(target, account, byEra);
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
