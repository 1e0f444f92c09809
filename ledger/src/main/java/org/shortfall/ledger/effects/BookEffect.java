package org.shortfall.ledger.effects;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.PaidDividends;
import org.shortfall.ledger.actions.PayDates;
import org.shortfall.ledger.actions.Payout;
import org.shortfall.ledger.actions.Payouts;
import org.shortfall.ledger.actions.Ratio;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.ledger.actions.Settlements;
import org.shortfall.margin.accounts.NotedDoubt;
import org.shortfall.margin.accounts.TakenBreak;
import org.shortfall.margin.engine.Book;
import org.shortfall.margin.engine.SharedDoubts;
import org.shortfall.margin.rules.HouseSchedule;
import org.shortfall.margin.rules.InstrumentReason;
import org.shortfall.margin.rules.RiskVector;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.rules.Tie;
import org.shortfall.model.Accrual;
import org.shortfall.model.Decimals;
import org.shortfall.model.Dividend;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Quantity;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/** A change to the market, or to whichever accounts it concerns. Every book gets it. */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
public sealed interface BookEffect extends Effect {
    void applyTo(Book book);

    record NewVersion(Version version) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.activate(version);
            if (version.has(RuleChange.STRICT_OPENINGS)) {
                book.keepProvenance();
            }
        }
    }

    record OpenGaps(SharedDoubts doubts) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.setSharedDoubts(doubts);
        }
    }

    record NewDay(int day) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.setDate(day);
        }
    }

    record NewSchedules(Map<String, HouseSchedule> all) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.setSchedules(all);
        }
    }

    record NewTerms(int instrument, Terms terms, long mark) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.defineInstrument(instrument, terms, mark);
            book.setMark(instrument, mark);
        }
    }

    record Gains(int option, List<Long> gains) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.setScenarios(option, gains);
        }
    }

    record Marks(int[] instruments, long[] prices) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.setMarks(instruments, prices, instruments.length);
        }
    }

    record Vectors(int[] options, RiskVector[] vectors) implements BookEffect {
        public static final Vectors NONE = new Vectors(new int[0], new RiskVector[0]);

        @Override
        public void applyTo(Book book) {
            book.setVectors(options, vectors);
        }
    }

    record StandInMark(int instrument, long mark, boolean overridden) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.setOverridden(instrument, overridden);
            book.setMark(instrument, mark);
        }
    }

    record DoubtedMarks(List<InstrumentReason> raised, List<InstrumentReason> ended) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.raiseDoubts(raised);
            book.endDoubts(ended);
        }
    }

    /** Ties every account that has had a lot in an instrument, which may be another than the doubted one. */
    record TiedHolders(int held, Tie tie) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.tieAllWhoHaveHeld(held, tie);
        }
    }

    /** Ties to one doubt the accounts that are tied to another. */
    record Retied(Tie from, Tie to) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.tiedTo(from).forEach(account -> book.tie(account, to));
        }
    }

    /** Doubts those of these accounts that opened with the instrument, also if they have sold it. */
    record DoubtedOpeners(int instrument, BitSet accounts, NotedDoubt doubt) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.history().openersOf(instrument).stream()
                    .filter(accounts::get)
                    .forEach(account -> book.noted().raise(account, doubt));
        }
    }

    /** One instrument's dividends have passed to another, so what they paid is noted under that. */
    record PassedAccruals(int from, int into) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.possibleHolders(from).stream()
                    .filter(book::hasAccount)
                    .forEach(account -> new TreeMap<>(book.history().accruals(account)).forEach((accrual, amount) -> {
                        if (accrual.instrument() == from) {
                            book.history().endAccruals(account, List.of(accrual));
                            book.history()
                                    .accrue(account, new Accrual(accrual.exTimeNs(), into), amount, accrual.exTimeNs());
                        }
                    }));
        }
    }

    /** Gives each account that is tied to a doubt one of its own, which outlasts the instrument. */
    record TiesNoted(Tie tie, NotedDoubt doubt) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.tiedTo(tie).forEach(account -> book.noted().raise(account, doubt));
        }
    }

    /** A doubt has ended, and the next of its cause will not concern the same accounts. */
    record Untied(Tie tie) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.untieAll(tie);
        }
    }

    /** Converts every lot of these instruments by its newest split, except where a cut-off shows that it is in the new shares. */
    record SplitLots(Map<Integer, Payouts> byInstrument, long effectiveNs, ClosedPasts pasts) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            Payouts.split(book, byInstrument, holder -> pasts.of(holder).coversTrade(effectiveNs));
        }
    }

    /** Gives each account the difference between what earlier splits owe it and what they paid. */
    record CorrectedPayouts(Payouts owed, List<Payout> paid, ClosedPasts pasts) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            owed.replace(book, paid, pasts::of);
        }
    }

    /** Flags those whom these splits have paid for a fraction. */
    record EstimatedFractions(Payouts payouts, BitSet splits) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.history()
                    .forEachPastLot(
                            payouts.instrument(), (lot, account) -> payouts.tieIfPaid(book, account, lot, splits));
        }
    }

    /** Pays on what was held just before one of the instrument's splits. */
    record DividendsBeforeSplit(DividendPayment payment, int split, long lastOldNs, ClosedPasts pasts)
            implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.history().forEachPastLot(payment.instrument(), (lot, account) -> {
                if (lot.split() == split) {
                    payment.make(book, account, pasts.of(account), lot.quantity(), lastOldNs);
                }
            });
        }
    }

    /** Pays the holders of these instruments on all that they hold now. */
    record DividendsDue(Map<Integer, DividendPayment> byInstrument, ClosedPasts pasts) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            BitSet paying = new BitSet();
            byInstrument.keySet().forEach(paying::set);
            for (Book.Holder holder : book.holders(paying)) {
                Objects.requireNonNull(byInstrument.get(holder.lot().instrument()))
                        .make(
                                book,
                                holder.account(),
                                pasts.of(holder.account()),
                                holder.lot().quantity(),
                                Long.MAX_VALUE);
            }
        }
    }

    /** The same on what they held when the instrument was settled. */
    record DividendOnSettled(DividendPayment payment, ClosedPasts pasts) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.possibleHolders(payment.instrument()).stream()
                    .filter(book::hasAccount)
                    .forEach(account -> book.history().settledLots(account).stream()
                            .filter(lot -> lot.instrument() == payment.instrument())
                            .forEach(lot ->
                                    payment.make(book, account, pasts.of(account), lot.quantity(), Long.MAX_VALUE)));
        }
    }

    /** Precedes a merger that comes in the middle of these accounts' openings, whose rows for the buyer may be still to come. */
    record ReservedLots(int target, int buyer, BitSet accounts) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            BitSet only = new BitSet();
            only.set(target);
            for (Book.Holder holder : book.holders(only)) {
                if (accounts.get(holder.account())) {
                    LateOpening.reserve(book, holder.account(), holder.lot().book(), buyer);
                }
            }
        }
    }

    /** Moves every lot of a stock to its buyer. */
    record Merger(int from, int into) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            BitSet only = new BitSet();
            only.set(from);
            for (Book.Holder holder : book.holders(only)) {
                new AccountEffect.MergedLot(holder.lot().book(), from, into).applyTo(book, holder.account());
            }
        }
    }

    record Expiries(Settlements settlements) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            settlements.closeAll(book);
        }
    }

    record Reopened(Settlement settlement) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            settlement.reopenAll(book);
        }
    }

    /** No account is to keep anything under these ids. */
    record Forgotten(BitSet instruments) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.history().forget(instruments);
        }
    }

    /** Turns every lot of a currency into cash. */
    record CurrencyToCash(int currency, Multiplier multiplier) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            BitSet only = new BitSet();
            only.set(currency);
            for (Book.Holder holder : book.holders(only)) {
                new AccountEffect.LotToCash(holder.lot().book(), currency, multiplier).applyTo(book, holder.account());
            }
        }
    }

    /** Accounts from before openings were strict take what they hold now as what they opened with. */
    record StrictOpenings() implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.history().noteOpeningQuantities();
        }
    }

    /** Doubts those of these accounts that hold any of these instruments. */
    record DoubtedHolders(BitSet instruments, BitSet accounts, boolean onlyIfOpened, NotedDoubt doubt)
            implements BookEffect {
        @Override
        public void applyTo(Book book) {
            for (Book.Holder holder : book.holders(instruments)) {
                if (accounts.get(holder.account())
                        && (!onlyIfOpened || book.history().wasOpened(holder.account(), holder.lot()))) {
                    book.noted().raise(holder.account(), doubt);
                }
            }
        }
    }

    /** Doubts each account that has had a lot in the doubt's instrument, or only those where it is not flat. */
    record DoubtedTraders(NotedDoubt doubt, boolean onlyIfHeld) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            book.forEachLotEverHeld(doubt.instrument(), (account, itsBook) -> {
                if (!onlyIfHeld
                        || book.quantity(account, itsBook, doubt.instrument()).signum() != 0) {
                    book.noted().raise(account, doubt);
                }
            });
        }
    }

    /** These names have turned out to be one option's, which ends each doubt that one of them raised about another. */
    record JoinedTwins(Set<String> names) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            Predicate<NotedDoubt> isAnswered = doubt -> doubt.cause() == Reason.Cause.TWIN_OPTION
                    && names.contains(doubt.name())
                    && names.contains(doubt.input());
            for (int account : book.noted().accounts().toArray()) {
                var _ = book.noted().end(account, isAnswered);
            }
        }
    }

    /** Doubts a dividend in those of these accounts where it is still unpaid. */
    record DoubtedAccruals(BitSet accounts, NotedDoubt doubt) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            accounts.stream()
                    .filter(account -> book.hasAccount(account)
                            && book.history().accruals(account).containsKey(doubt.accrual()))
                    .forEach(account -> book.noted().raise(account, doubt));
        }
    }

    /** Doubts a dividend in each account where one of these cash movements, which came first, may be its payment. */
    record EarlierPayments(List<Payment> payments, NotedDoubt doubt) implements BookEffect {
        @Override
        public void applyTo(Book book) {
            for (Payment cash : payments) {
                if (book.hasAccount(cash.account())
                        && book.history().accruals(cash.account()).containsKey(doubt.accrual())
                        && cash.mayPay(book).contains(doubt.accrual())) {
                    book.noted().raise(cash.account(), doubt);
                }
            }
        }
    }

    /**
     * Works out again what a dividend from before their openings has accrued to these accounts. A statement sets an account's cash to
     * its own balance plus what is unpaid, so the {@code stated} accounts are paid any change in that.
     *
     * @param split one between the ex time and the openings that the accruals did not allow for, or null
     * @param before the pay dates with which the cash was set
     */
    record ReworkedAccruals(
            Accrual accrual,
            int currency,
            BitSet accounts,
            BitSet stated,
            ClosedPasts pasts,
            @Nullable Ratio split,
            PayDates before,
            PayDates after,
            long keptNs)
            implements BookEffect {
        @Override
        public void applyTo(Book book) {
            accounts.stream().filter(book::hasAccount).forEach(account -> {
                BigDecimal old = book.history().accruals(account).get(accrual);
                if (old != null) {
                    rework(book, account, old);
                }
            });
        }

        private void rework(Book book, int account, BigDecimal old) {
            BigDecimal now = split == null
                    ? old
                    : old.multiply(BigDecimal.valueOf(split.oldShares()))
                            .divide(BigDecimal.valueOf(split.newShares()), Decimals.PLACES, RoundingMode.HALF_EVEN);
            book.history().accrue(account, accrual, now.subtract(old), keptNs);
            if (stated.get(account)) {
                long cutOffNs = pasts.of(account).cashNs();
                BigDecimal change =
                        after.unpaidAt(accrual, now, cutOffNs).subtract(before.unpaidAt(accrual, old, cutOffNs));
                book.addCash(account, currency, change);
            }
        }
    }

    /**
     * Pays a dividend that came after a statement, except to the accounts that plainly have it.
     *
     * @param doubt for those that may have it
     * @param fillsSince those from the ex time on
     */
    record LackedDividend(
            int instrument,
            Dividend dividend,
            PaidDividends terms,
            int currency,
            Judge judge,
            NotedDoubt doubt,
            List<RecentFills.Trade> fillsSince)
            implements BookEffect {
        public sealed interface Finding {}

        public enum Lack implements Finding {
            HAS_IT,
            /** It has the cash, and must still note what the dividend paid it. */
            STATED,
            /** The same, but that is not certain. */
            MAY_BE_STATED,
            LACKED,
            /** It is paid, and doubted. */
            UNKNOWN
        }

        /** It has it as the cash break that was booked at this position. */
        public record AsBreak(long position) implements Finding {}

        /** Tells from an account's statements whether it lacks a dividend of this amount. Any thread may ask. */
        @FunctionalInterface
        public interface Judge {
            /** {@code isTaken} says whether the break of a position stands for another dividend already. */
            Finding of(int account, BigDecimal amount, LongPredicate isTaken);
        }

        @Override
        public void applyTo(Book book) {
            BitSet paying = new BitSet();
            paying.set(instrument);
            Map<Integer, BigDecimal> owed = new TreeMap<>();
            for (Book.Holder holder : book.holders(paying)) {
                owed.merge(
                        holder.account(),
                        terms.worth(dividend, holder.lot().quantity(), Long.MAX_VALUE),
                        BigDecimal::add);
            }
            for (RecentFills.Trade fill : fillsSince) {
                if (book.hasAccount(fill.account())) {
                    BigDecimal undone = Quantity.toBigDecimal(-fill.millionths());
                    owed.merge(fill.account(), terms.worth(dividend, undone, fill.timeNs()), BigDecimal::add);
                }
            }
            owed.forEach((account, amount) -> {
                LongPredicate isTaken = position ->
                        book.history().takenBreaks(account, currency).anyMatch(taken -> taken.position() == position);
                Finding found = amount.signum() == 0 ? Lack.HAS_IT : judge.of(account, amount, isTaken);
                if (found == Lack.UNKNOWN || found == Lack.MAY_BE_STATED) {
                    book.noted().raise(account, doubt);
                }
                if (found instanceof AsBreak(long position)) {
                    book.history().take(account, new TakenBreak(position, currency, doubt.accrual()));
                } else if (found != Lack.HAS_IT) {
                    if (found != Lack.STATED && found != Lack.MAY_BE_STATED) {
                        book.addCash(account, currency, amount);
                    }
                    book.history()
                            .accrue(account, new Accrual(dividend.exTimeNs(), instrument), amount, terms.keptNs());
                }
            });
        }
    }
}
