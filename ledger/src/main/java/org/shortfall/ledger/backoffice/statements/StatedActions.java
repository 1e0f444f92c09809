package org.shortfall.ledger.backoffice.statements;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Amended;
import org.shortfall.ledger.backoffice.statements.DatedPostings.Traded;
import org.shortfall.ledger.backoffice.statements.StatementHistory.CashBreak;
import org.shortfall.ledger.backoffice.statements.StatementHistory.Shown;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.BookEffect.LackedDividend;
import org.shortfall.ledger.effects.BookEffect.LackedDividend.Finding;
import org.shortfall.ledger.effects.BookEffect.LackedDividend.Lack;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.accounts.NotedDoubt;
import org.shortfall.model.Accrual;
import org.shortfall.model.Dividend;
import org.shortfall.model.Reason;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.StatementAdjustment.OfCash;

/**
 * Splits and dividends that may also be in an opening or a statement. This chooses the accounts whose past leaves
 * that open. Their workers, which know what they held, note the doubts.
 */
public record StatedActions(Sections state, Effects effects) {
    /** A split with no time may have taken effect this long before it was sent. */
    public static final long UNDATED_SPLIT_NS = Duration.ofDays(7).toNanos();

    /** From the close at 16:00 to the end of the day. */
    private static final long EVENING_NS = Duration.ofHours(8).toNanos();

    /** Every time zone is a whole number of these from UTC. */
    private static final long ZONE_STEP_NS = Duration.ofMinutes(15).toNanos();

    /** A date alone gives the last nanosecond of its day, but its file may have been cut at the close. */
    private static boolean isInTheEvening(long timeNs, long cutOffNs) {
        return (cutOffNs + 1) % ZONE_STEP_NS == 0 && timeNs <= cutOffNs && timeNs > cutOffNs + 1 - EVENING_NS;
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
        // A statement books shares at no price, and dates them at its cut-off.
        (state.cutOffs.coversAny(exTimeNs) ? state.recentFills.since(exTimeNs, only) : List.<RecentFills.Trade>of())
                .stream()
                        .filter(fill -> fill.price() == 0 && state.cutOffs.coversTrade(fill.account(), fill.timeNs()))
                        .filter(fill -> state.history.of(fill.account()).openedNs() < exTimeNs)
                        .forEach(fill -> note(
                                fill.account(),
                                Reason.Cause.DIVIDEND_ON_STATED_SHARES,
                                new Accrual(exTimeNs, instrument)));
    }

    /** For a dividend that comes after some statements that cover it, or null if no account has had one. */
    public LackedDividend.@Nullable Judge judgeOf(int instrument, long exTimeNs, int currency) {
        if (!state.history.isKept()) {
            Map<Integer, BigDecimal> sizes = state.bookedBreaks.ofCashSince(exTimeNs, currency);
            voidComparisons(sizes.keySet().stream().mapToInt(Integer::intValue));
            return sizes.isEmpty()
                    ? null
                    : (account, amount, _) -> sizes.containsKey(account)
                                    && sizes.get(account)
                                                    .multiply(BigDecimal.TWO)
                                                    .compareTo(amount.abs())
                                            < 0
                            ? Lack.LACKED
                            : Lack.HAS_IT;
        }
        BitSet stated = accounts(account -> state.cutOffs.coversCash(account, exTimeNs)
                && state.history.of(account).openedNs() < exTimeNs);
        voidComparisons(stated.stream());
        ByAccount<Shown> history = state.history.accounts.copy();
        return stated.isEmpty()
                ? null
                : (account, amount, isTaken) -> {
                    Shown shown = history.get(account);
                    return stated.get(account) && shown != null
                            ? find(shown, exTimeNs, currency, amount, isTaken)
                            : Lack.HAS_IT;
                };
    }

    private static Finding find(Shown shown, long exTimeNs, int currency, BigDecimal amount, LongPredicate isTaken) {
        List<CashBreak> since = shown.cashBreaksSince(exTimeNs, currency);
        return since.stream()
                .filter(found -> found.isOf(amount) && !isTaken.test(found.position()))
                .<Finding>map(found -> new LackedDividend.AsBreak(found.position()))
                .findFirst()
                .orElse(since.isEmpty() && shown.offsetNs() < exTimeNs ? Lack.LACKED : Lack.UNKNOWN);
    }

    /** A comparison that has yet to be booked may have found this dividend as a break. */
    private void voidComparisons(IntStream accounts) {
        accounts.filter(account -> state.cutOffs.of(account).parts() == 0)
                .forEach(account -> state.cutOffs.pastChanged(account, state.progress.position()));
    }

    /** Follows each split of a stock and its options, which passed over the accounts whose cut-offs cover it. */
    public void split(int stock, BitSet family, long effectiveNs) {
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
                effects.toHolders(new BookEffect.DoubtedAccruals(
                        accounts(account -> state.cutOffs.coversCash(account, exTimeNs)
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

    /** Follows the dismissal of a trade or an opening position that a statement has. */
    public void dismissed(int account, int instrument, long timeNs) {
        doubtDividends(account, instrument, timeNs, state.cutOffs.of(account).tradesNs());
    }

    /** Follows a statement's change to a holding, which may be from any time since the account was last checked. */
    void changed(int account, int instrument, long cutOffNs) {
        Shown shown = state.history.of(account);
        long knownNs = shown.checkedNs();
        // A bust or correction that has come since may have changed the holding a second time, from its trade's time
        // on.
        if (shown.amendedNs() != 0 && state.dividends.anyPaidAfter(shown.openedNs())) {
            InstrumentNames names = state.names.instruments();
            knownNs = state.postings
                    .of(account)
                    .filter(each -> each instanceof Amended && each.isAfter(shown.checkedNs()))
                    .map(each -> ((Amended) each).trade())
                    .filter(trade ->
                            trade.millionths() != 0 && names.survivor(trade.instrument()) == names.survivor(instrument))
                    .mapToLong(Traded::timeNs)
                    .reduce(knownNs, Math::min);
        }
        doubtDividends(account, instrument, knownNs, cutOffNs);
    }

    /** Nobody is paid for shares that come as a break, and the statement's cash may lack their dividends until the pay date. */
    private void doubtDividends(int account, int instrument, long afterNs, long cutOffNs) {
        if (!state.history.isKept() || !state.dividends.anyPaidAfter(afterNs)) {
            return;
        }
        InstrumentNames names = state.names.instruments();
        int survivor = names.survivor(instrument);
        long fromNs = Math.max(afterNs, state.history.of(account).openedNs());
        Stream<Integer> payers = names.formerOwners.hasBoughtSince(survivor, fromNs)
                ? state.dividends.payers().keySet().stream()
                        .filter(id -> names.survivor(id) == survivor)
                        .sorted()
                : Stream.of(instrument);
        payers.forEach(payer -> state.dividends.paid(payer).stream()
                .filter(dividend -> state.dividends.stands(payer, dividend))
                .map(dividend -> new Accrual(dividend.exTimeNs(), payer))
                .filter(accrual -> accrual.exTimeNs() > fromNs && accrual.mayBeUnpaidAt(cutOffNs))
                .forEach(accrual -> note(account, Reason.Cause.DIVIDEND_ON_STATED_SHARES, accrual)));
    }

    /**
     * Goes before a statement's cash breaks are recorded. Dividends that it is taken to include may be unpaid, and hidden by other
     * money of nearly their size. A break like that of the statement before or after is the account's running interest or fee.
     */
    void cashBroke(int account, StatementAdjustment adjustment) {
        List<Accrual> paid = Objects.requireNonNullElse(adjustment.paidDividends(), List.of());
        Shown shown = state.history.of(account);
        for (OfCash line : state.history.isKept() ? adjustment.cash() : List.<OfCash>of()) {
            int currency = state.instruments.currencyId(line.currency());
            List<CashBreak> alike = shown.cashBreaks().stream()
                    .filter(earlier ->
                            earlier.cutOffNs() == shown.checkedNs() && earlier.isLike(currency, line.change()))
                    .toList();
            alike.forEach(earlier -> effects.toAccount(account, new AccountEffect.BreakExplained(earlier.position())));
            List<Accrual> included = paid.stream()
                    .filter(accrual -> state.instruments.isListed(accrual.instrument())
                            && state.instruments
                                            .get(accrual.instrument())
                                            .terms()
                                            .currency()
                                    == currency)
                    .toList();
            // A custodian rounds each dividend to the cent.
            if (alike.isEmpty() && line.change().abs().compareTo(BigDecimal.valueOf(included.size() + 1, 2)) > 0) {
                included.forEach(accrual -> note(account, Reason.Cause.DIVIDEND_IN_BREAK, accrual));
            }
        }
    }

    void note(int account, Reason.Cause cause, Accrual accrual) {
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
                            cutOffNs, timeNs -> timeNs <= cutOffNs && !isInTheEvening(timeNs, cutOffNs)));
        }
    }

    public NotedDoubt doubt(Reason.Cause cause, int instrument, long timeNs) {
        return new NotedDoubt(
                cause, instrument, state.names.instruments().name(instrument), timeNs, state.progress.position());
    }

    private BitSet accounts(IntPredicate chosen) {
        return IntStream.range(0, state.names.accounts().size())
                .filter(chosen)
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
