package org.shortfall.ledger.backoffice.statements;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.actions.Ratio;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.backoffice.openings.OpeningDividends;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.BookEffect.LackedDividend;
import org.shortfall.ledger.effects.BookEffect.LackedDividend.Lack;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.ledger.effects.ClosedPasts;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.legacy.BreaksAsDividends;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.accounts.NotedDoubt;
import org.shortfall.model.Accrual;
import org.shortfall.model.Dividend;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.TradeDays;

/**
 * Splits and dividends that may also be in an opening or a statement. This chooses the accounts whose past leaves
 * that open. Their workers, which know what they held, note the doubts.
 */
public record StatedActions(Sections state, Effects effects) {
    /** A split with no time may have taken effect this long before it was sent. */
    public static final long UNDATED_SPLIT_NS = Duration.ofDays(7).toNanos();

    /** From the close at 16:00 to the end of the day. */
    private static final long EVENING_NS = Duration.ofHours(8).toNanos();

    /** A date alone gives the last nanosecond of its day, but its file may have been cut at the close. */
    private static boolean isInTheEvening(long timeNs, long cutOffNs) {
        return TradeDays.isDate(cutOffNs) && timeNs <= cutOffNs && timeNs > cutOffNs + 1 - EVENING_NS;
    }

    /** Follows each dividend that is paid. Its payment may have come first. */
    public void paid(int instrument, Dividend dividend) {
        if (!state.history.isKept()) {
            return;
        }
        long exTimeNs = dividend.exTimeNs();
        BitSet only = new BitSet();
        only.set(instrument);
        doubtHolders(
                instrument,
                only,
                exTimeNs,
                account -> isInTheEvening(exTimeNs, state.history.of(account).openedNs()));
        state.payments.paid(instrument, exTimeNs);
        long payNs = state.dividends.payTimeOf(instrument, dividend);
        // A statement books shares at no price, and dates them at its cut-off.
        (state.cutOffs.coversAny(exTimeNs) ? state.recentFills.since(exTimeNs, only) : List.<RecentFills.Trade>of())
                .stream()
                        .filter(fill -> fill.price() == 0 && state.cutOffs.coversTrade(fill.account(), fill.timeNs()))
                        .filter(fill -> payNs == 0 || !state.cutOffs.coversCash(fill.account(), payNs))
                        .filter(fill -> state.history.of(fill.account()).openedNs() < exTimeNs)
                        .forEach(fill -> note(
                                fill.account(),
                                Reason.Cause.DIVIDEND_ON_STATED_SHARES,
                                new Accrual(exTimeNs, instrument)));
    }

    /**
     * For a dividend that comes after some statements that cover its ex time, or null if no account has had one. An account has
     * the cash already exactly if its latest statement is past the pay time.
     */
    public LackedDividend.@Nullable Judge judgeOf(long exTimeNs, long payTimeNs) {
        BitSet stated = accounts(account -> state.cutOffs.coversCash(account, exTimeNs)
                && state.history.of(account).openedNs() < exTimeNs);
        voidComparisons(stated.stream());
        ClosedPasts pasts = state.cutOffs.reaching(exTimeNs);
        return stated.isEmpty()
                ? null
                : (account, _, _) -> {
                    if (!stated.get(account)) {
                        return Lack.HAS_IT;
                    } else if (pasts.of(account)
                            .coversCash(payTimeNs == 0 ? exTimeNs + Accrual.LONGEST_NS + 1 : payTimeNs)) {
                        return Lack.STATED;
                    }
                    return payTimeNs == 0 ? Lack.UNKNOWN : Lack.LACKED;
                };
    }

    /** Follows a statement. Only a program with the client of version 5 names dividends in it, which it has matched by their amounts. */
    void booked(int account, StatementAdjustment adjustment) {
        if (adjustment.cash().stream().anyMatch(line -> line.change().signum() != 0)) {
            new EarlyPayments(state, effects).cashBroke(account, adjustment.cutOffNs());
        }
        if (!state.versions.has(RuleChange.PAY_DATES)) {
            new BreaksAsDividends(state).cashBroke(account, adjustment);
        } else if (adjustment.paidDividends() != null) {
            adjustment.paidDividends().stream()
                    .filter(accrual -> state.instruments.isListed(accrual.instrument()))
                    .forEach(accrual -> note(account, Reason.Cause.DIVIDEND_IN_BREAK, accrual));
        }
    }

    /** Follows the dropping of an opening position that a statement has. */
    public void dismissed(int account, int instrument, long timeNs) {
        new StatedShares(state)
                .doubtDividends(
                        account, instrument, timeNs, state.cutOffs.of(account).tradesNs(), _ -> true);
    }

    /** A comparison that has yet to be booked may have found this dividend as a break. */
    public void voidComparisons(IntStream accounts) {
        accounts.filter(account -> state.cutOffs.of(account).parts() == 0)
                .forEach(account -> state.cutOffs.pastChanged(account, state.progress.position()));
    }

    /** Follows each split of a stock and its options, which passed over the accounts whose cut-offs cover it. */
    public void split(int stock, BitSet family, Ratio ratio, long effectiveNs) {
        new OpeningDividends(state, effects).split(stock, ratio, effectiveNs);
        doubtHolders(
                stock,
                family,
                effectiveNs,
                account -> isInTheEvening(effectiveNs, state.cutOffs.of(account).tradesNs()));
        new StatedTrades(state).split(stock, family, effectiveNs);
        // A late split pays later dividends again, but not where a statement covers them.
        for (Dividend later : state.history.isKept() ? state.dividends.paid(stock) : List.<Dividend>of()) {
            long exTimeNs = later.exTimeNs();

            if (exTimeNs >= effectiveNs && state.cutOffs.coversAny(exTimeNs)) {
                long paidNs = state.versions.has(RuleChange.PAY_DATES)
                        ? state.dividends.payDatesOf(stock).paidNs(new Accrual(exTimeNs, stock))
                        : Long.MAX_VALUE;
                effects.toHolders(new BookEffect.DoubtedAccruals(
                        accounts(account -> state.cutOffs.coversCash(account, exTimeNs)
                                && !state.cutOffs.coversCash(account, paidNs)
                                && state.history.of(account).openedNs() < effectiveNs),
                        doubt(Reason.Cause.DIVIDEND_ON_OLD_SHARES, stock, exTimeNs)));
            }
        }
    }

    private void doubtHolders(int instrument, BitSet held, long timeNs, IntPredicate chosen) {
        if (state.history.isKept() && state.cutOffs.coversAny(timeNs)) {
            doubtHolders(instrument, held, timeNs, accounts(chosen), false);
        }
    }

    private void doubtHolders(int instrument, BitSet held, long timeNs, BitSet accounts, boolean onlyIfOpened) {
        if (!accounts.isEmpty()) {
            effects.toHolders(new BookEffect.DoubtedHolders(
                    (BitSet) held.clone(),
                    accounts,
                    onlyIfOpened,
                    doubt(Reason.Cause.UNCLEAR_ORDER, instrument, timeNs)));
        }
    }

    /** Follows a fill that a late action has booked again. A statement's cash break may have been what a new multiplier changes. */
    public void rebooked(RecentFills.Trade fill) {
        Conversion latest = state.adjustments.of(fill.instrument()).latestConversion();
        if (latest != null
                && !latest.before()
                        .exactMultiplier()
                        .equals(state.instruments.given(fill.instrument()).exactMultiplier())
                && state.history.of(fill.account()).cashBreaks().stream()
                        .anyMatch(found -> found.cutOffNs() >= fill.timeNs())) {
            effects.toAccount(
                    fill.account(),
                    new AccountEffect.Noted(
                            doubt(Reason.Cause.UNCLEAR_ORDER, fill.instrument(), latest.effectiveNs())));
        }
    }

    public void note(int account, Reason.Cause cause, Accrual accrual) {
        effects.toAccount(account, new AccountEffect.Noted(doubt(cause, accrual.instrument(), accrual.exTimeNs())));
    }

    /** Follows a split that came with no time. An opening of the last days may have the new shares already. */
    public void splitWithNoTime(int stock, long effectiveNs) {
        if (state.history.isKept()) {
            BitSet family = new BitSet();
            family.set(stock);
            state.instruments.forEachOptionOn(stock, family::set);
            BitSet lately = accounts(account -> {
                long openedNs = state.history.of(account).openedNs();
                return openedNs != 0 && openedNs > effectiveNs - UNDATED_SPLIT_NS;
            });
            doubtHolders(stock, family, effectiveNs, lately, true);
        }
    }

    /** Follows a quantity that an opening or a statement has given, which is taken to have every action up to its cut-off. */
    public void stated(int account, int instrument, long cutOffNs, boolean withDividends) {
        if (withDividends) {
            new EarlyPayments(state, effects).opened(account, instrument, cutOffNs);
        }
        if (!isInTheEvening(cutOffNs, cutOffNs) || !state.history.isKept()) {
            return;
        }
        LongStream.concat(
                        state.adjustments.of(instrument).conversions().stream().mapToLong(Conversion::effectiveNs),
                        state.dividends.paid(instrument).stream()
                                .filter(_ -> withDividends)
                                .mapToLong(Dividend::exTimeNs))
                .filter(timeNs -> isInTheEvening(timeNs, cutOffNs))
                .forEach(timeNs -> effects.toAccount(
                        account, new AccountEffect.Noted(doubt(Reason.Cause.UNCLEAR_ORDER, instrument, timeNs))));
    }

    /** Follows a whole statement, which has made the account right as of its cut-off. */
    void reconciled(int account, Closed closed) {
        if (state.history.isKept() && closed.coversCash(closed.tradesNs())) {
            long cutOffNs = closed.tradesNs();
            effects.toAccount(
                    account,
                    new AccountEffect.Reconciled(
                            cutOffNs,
                            timeNs -> timeNs <= cutOffNs && !isInTheEvening(timeNs, cutOffNs),
                            state.dividends.payDates()));
        }
    }

    public NotedDoubt doubt(Reason.Cause cause, int instrument, long timeNs) {
        return new NotedDoubt(
                cause, instrument, state.names.instruments().name(instrument), timeNs, state.progress.position());
    }

    public BitSet accounts(IntPredicate chosen) {
        return IntStream.range(0, state.names.accounts().size())
                .filter(chosen)
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
