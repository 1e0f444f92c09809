package org.shortfall.ledger.backoffice.openings;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.backoffice.statements.CutOffs;
import org.shortfall.ledger.backoffice.statements.StatedActions;
import org.shortfall.ledger.backoffice.statements.StatementHistory;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.CashMovement;
import org.shortfall.model.CutOff;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Split;
import org.shortfall.model.StatementAdjustment;
import org.shortfall.model.UnknownTime;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * Openings that came with no cut-off. An input that is dated before such an opening was loaded may or may not be in it,
 * so the input is booked, and the account is flagged once for that load. The same goes for a cut-off and an input with no time.
 */
public final class UndatedOpenings {
    private static final StoredReason DOUBT = StoredReason.of(Reason.Cause.UNDATED_OPENING);

    /** More than any clock's error, and less than any difference between time zones. */
    private static final long CREDIBLE_LEAD_NS = Duration.ofMinutes(10).toNanos();

    /**
     * What is known of when an account opened. Each time is zero if there is none.
     *
     * @param loadedNs when its latest opening cash or position came without a cut-off
     * @param statedNs when a cut-off was last sent for it
     * @param doubtedFromNs the time of the earliest input that may count twice. A dismissal leaves it
     */
    public record Known(long loadedNs, long statedNs, long doubtedFromNs, Untimed untimed, OpeningRows rows) {
        private static final Known NOTHING = new Known(0, 0, 0, new Untimed(0, 0), OpeningRows.DATED);

        public boolean isDoubted() {
            return doubtedFromNs != 0;
        }

        private void write(ByteWriter out) {
            out.varint(loadedNs)
                    .varint(statedNs)
                    .varint(doubtedFromNs)
                    .varint(untimed.earliestNs)
                    .varint(untimed.givenNs);
            rows.write(out);
        }
    }

    /** The span in which an account's inputs with no time may have happened. */
    record Untimed(long earliestNs, long givenNs) {
        boolean spans(long cutOffNs) {
            return cutOffNs != 0 && earliestNs <= cutOffNs && cutOffNs < givenNs;
        }
    }

    public final ByAccount<Known> times = new ByAccount<>(Known::write, this::restored);

    /** Who opened each instrument with no cut-off. Splits and dividends name no account, and this finds them. */
    public final AccountSets holders = new AccountSets();

    public final DatedRows datedRows = new DatedRows();

    /** The foreign currencies that each account has had cash in, kept only until its first statement. */
    public final ByAccount<List<Long>> openedCurrencies = ByAccount.ofNumbers();

    private final Sections state;
    private long latestLoadNs;

    public UndatedOpenings(Sections state) {
        this.state = state;
    }

    /** Zero if none of the account's opening came without a cut-off. */
    public long loadedNs(int account) {
        return of(account).loadedNs;
    }

    /** The latest time that the account's opening positions may be from. */
    public long openedNs(int account) {
        long cutOffNs = state.cutOffs.of(account).tradesNs();
        if (cutOffNs == 0 || hasUndatedPositions(account)) {
            return loadedNs(account);
        }
        // A statement has replaced the opening's cut-off.
        StatementHistory.Shown shown = state.history.of(account);
        return shown.isReconciled() && shown.openedNs() != 0 ? shown.openedNs() : cutOffNs;
    }

    /** The latest {@link #loadedNs} of any account. */
    public long latestLoadNs() {
        return latestLoadNs;
    }

    void openedWithCash(int account) {
        if (isInForce() && state.cutOffs.of(account).cashNs() == 0) {
            loaded(account);
        }
    }

    /**
     * Follows each opening position.
     *
     * @param asUndefined the fingerprint that the row had if it first came before its name meant this instrument
     * @param latestActionNs the time of the instrument's latest split or dividend so far
     */
    void openedWith(int account, int instrument, long fingerprint, long asUndefined, long latestActionNs) {
        if (!isInForce()) {
            return;
        }
        long cutOffNs = state.cutOffs.of(account).tradesNs();
        if (cutOffNs == 0) {
            setRows(account, OpeningRows.UNDATED);
            loaded(account);
            holders.add(instrument, account);
        } else if (of(account).rows != OpeningRows.DATED) {
            if (!datedRows.has(account, fingerprint) && !datedRows.has(account, asUndefined)) {
                setRows(account, OpeningRows.UNDATED);
                loaded(account, Math.max(state.progress.timeNs(), of(account).statedNs + 1));
                holders.add(instrument, account);
                boolean isNew = isNewRow(account, fingerprint, asUndefined);
                if (latestActionNs > cutOffNs) {
                    doubt(account, cutOffNs, DOUBT, isNew);
                }
            }
        } else if (latestActionNs > Math.max(cutOffNs, of(account).statedNs)) {
            // The cut-off was sent before that action and this row after it, so a new row may be from a later file.
            if (!datedRows.has(account, fingerprint) && !datedRows.has(account, asUndefined)) {
                doubt(account, cutOffNs, DOUBT, isNewRow(account, fingerprint, asUndefined));
            }
        } else if (hasOneCutOff()) {
            datedRows.add(account, fingerprint);
        }
    }

    private boolean isNewRow(int account, long fingerprint, long asUndefined) {
        return outlivesDismissals()
                && datedRows.question(account, fingerprint)
                && (asUndefined == fingerprint || !datedRows.wasQuestioned(account, asUndefined));
    }

    /** Follows each booked trade. A live fill stops at the first comparison. */
    public void traded(int account, long timeNs) {
        if (timeNs < latestLoadNs) {
            doubtIfUncovered(account, timeNs, state.cutOffs.of(account).tradesNs());
        }
        doubtIfAhead(account, timeNs);
    }

    public void paid(int account, long timeNs) {
        if (state.cutOffs.of(account).cashNs() == 0) {
            doubtIfEarlier(account, timeNs);
        }
        doubtIfAhead(account, timeNs);
    }

    private void doubtIfUncovered(int account, long timeNs, long cutOffNs) {
        if (cutOffNs == 0 || (timeNs > cutOffNs && hasUndatedPositions(account))) {
            doubtIfEarlier(account, timeNs);
        }
    }

    private boolean hasUndatedPositions(int account) {
        return of(account).rows == OpeningRows.UNDATED;
    }

    private void setRows(int account, OpeningRows rows) {
        Known old = of(account);
        if (hasOneCutOff() && old.rows != rows) {
            times.put(account, new Known(old.loadedNs, old.statedNs, old.doubtedFromNs, old.untimed, rows));
        }
    }

    private boolean hasOneCutOff() {
        return state.versions.has(RuleChange.ONE_CUT_OFF_FOR_AN_OPENING);
    }

    /** The latest time that a trade or cash which is booked now can really have. */
    public long latestCredibleNs() {
        long entryNs = state.progress.entryTimeNs();
        return entryNs == 0 || !state.versions.has(RuleChange.TIMES_AHEAD_FLAGGED)
                ? Long.MAX_VALUE
                : Math.max(entryNs, state.calendar.bodyNs()) + CREDIBLE_LEAD_NS;
    }

    /** It has happened already, so a statement, split or dividend from before its stated time may be from after it. */
    private void doubtIfAhead(int account, long timeNs) {
        if (timeNs > latestCredibleNs()) {
            widen(account, new Untimed(0, timeNs));
            doubt(account, 1, DOUBT.withDetail(Wording.DATED_AHEAD), true);
            // This doubt followed a dismissal in earlier versions too.
            state.doubts.raise(account, DOUBT.withDetail(Wording.DATED_AHEAD));
        }
    }

    /** The time from which statements have this cash. A balance that it opens is as old as the account's opening. */
    public long postedNs(int account, CashMovement cash, long timeNs) {
        return cash.timeNs() == 0 && hasOneCutOff() && wouldOpen(account, state.instruments.currencyId(cash.currency()))
                ? 0
                : timeNs;
    }

    /** Follows each booked cash movement. Before any statement, the first in a foreign currency opens that balance. */
    public void moved(int account, int currency, boolean hasTime) {
        if (!state.versions.has(RuleChange.EVERY_UNDATED_INPUT)) {
            return;
        }
        if (wouldOpen(account, currency)) {
            List<Long> opened = Objects.requireNonNullElse(openedCurrencies.get(account), List.of());
            openedCurrencies.put(
                    account,
                    Stream.concat(opened.stream(), Stream.of((long) currency)).toList());
            if (!hasTime && hasOneCutOff()) {
                state.history.openedForeignBalance(account, state.postings.presentNs());
                state.cutOffs.pastChanged(account, state.progress.position());
                openedWithCash(account);
                if (state.newAccounts.contains(account)) {
                    state.openingStages.grew(account);
                }
            }
        } else if (!hasTime) {
            mayBeFrom(account, new Untimed(0, state.postings.presentNs()));
        }
    }

    /** Whether cash with no time in this currency would be the account's opening balance in it. */
    public boolean wouldOpen(int account, int currency) {
        List<Long> opened = openedCurrencies.get(account);
        return currency != Terms.USD
                && (opened == null ? state.cutOffs.of(account).tradesNs() == 0 : !opened.contains((long) currency));
    }

    /** A statement that had the new shares before a split with no time came has booked them as a break. */
    public Verdict judged(Split split, Verdict verdict) {
        Split saved = verdict.outcome() == Outcome.SAVED ? state.calendar.find(split) : null;
        if (saved != null && saved.undated()) {
            state.statedActions.splitWithNoTime(state.names.instruments().id(split.instrument()), saved.effectiveNs());
            state.bookedBreaks
                    .accountsWithBreaksIn(state.names.instruments().id(split.instrument()))
                    .forEach(account -> mayBeFrom(account, new Untimed(0, state.postings.presentNs())));
        }
        return verdict;
    }

    public void split(int instrument, long effectiveNs) {
        if (effectiveNs < latestLoadNs) {
            holders.forEach(
                    instrument,
                    account -> doubtIfUncovered(
                            account, effectiveNs, state.cutOffs.of(account).tradesNs()));
        }
    }

    /**
     * Goes before each price of a stock that has had an action. If the first since a split with no time has not moved with it, the
     * split is older than its arrival, so an opening with no cut-off may have had it too. A first price with no time may only be
     * old, and is doubted as such, so the next decides.
     */
    public void pricedAfterSplit(int stock, long price, long timeNs, boolean isUndated) {
        List<Split> splits = state.calendar.of(stock).inEffect();
        if (splits.isEmpty() || !splits.getLast().undated() || !hasOneCutOff()) {
            return;
        }
        SplitHistory history = state.adjustments.of(stock).splits();
        if (history == null
                || history.eraAt(timeNs) != history.presentEra()
                || (history.isCarried() ? isUndated : !state.doubts.isOnInstrument(stock, Reason.Cause.UNDATED_PRICE))
                || !history.isNearerOldShares(price)) {
            return;
        }
        long sentNs = splits.getLast().effectiveNs();
        IntConsumer doubtOpeners = id -> holders.forEach(id, account -> {
            if (state.accounts.isDefined(account)
                    && loadedNs(account) > sentNs - StatedActions.UNDATED_SPLIT_NS
                    && (state.cutOffs.of(account).tradesNs() == 0 || hasUndatedPositions(account))) {
                doubt(account, 1, DOUBT.withDetail(Wording.PRICE_IGNORED_SPLIT), true);
            }
        });
        doubtOpeners.accept(stock);
        state.instruments.forEachOptionOn(stock, doubtOpeners);
    }

    public void paidDividend(int instrument, long exTimeNs) {
        if (exTimeNs < latestLoadNs) {
            holders.forEach(
                    instrument,
                    account -> doubtIfUncovered(
                            account, exTimeNs, state.cutOffs.of(account).cashNs()));
        }
    }

    public void merged(int from, int into) {
        holders.forEach(from, account -> holders.add(into, account));
    }

    /** A cut-off ends the doubt only if every input in doubt is later. Any other has been booked twice. */
    public void stated(int account, CutOff cutOff) {
        if (!cutOff.opening()) {
            openedCurrencies.remove(account);
        } else if (state.cutOffs.of(account).tradesNs() == 0
                && openedCurrencies.get(account) == null
                && state.versions.has(RuleChange.EVERY_UNDATED_INPUT)) {
            openedCurrencies.put(account, List.of());
        }
        if (!cutOff.ofAccounts()) {
            setRows(account, OpeningRows.DATED);
        }
        if (isInForce()) {
            Known old = of(account);
            long statedNs = Math.max(state.progress.timeNs(), hasOneCutOff() ? old.loadedNs : 0);
            times.put(account, new Known(old.loadedNs, statedNs, old.doubtedFromNs, old.untimed, old.rows));
            boolean isNew = cutOff.opening()
                    && cutOff.timeNs() > state.cutOffs.of(account).tradesNs();
            if (cutOff.opening() && old.untimed.spans(cutOff.timeNs())) {
                doubt(account, cutOff.timeNs(), DOUBT, isNew);
            } else if (isNew && old.isDoubted() && cutOff.timeNs() >= old.doubtedFromNs) {
                doubt(account, old.doubtedFromNs, DOUBT, true);
            } else if (cutOff.withCash()
                    && cutOff.timeNs() < old.doubtedFromNs
                    && !isOutdated(account, cutOff)
                    && old.rows != OpeningRows.UNDATED) {
                endDoubt(account);
            }
        }
    }

    /** An opening that is loaded again says nothing about a statement since. */
    private boolean isOutdated(int account, CutOff cutOff) {
        return hasOneCutOff() && cutOff.timeNs() < state.cutOffs.of(account).tradesNs();
    }

    /** An earlier version kept only the latest time that it gave to an account's rows. */
    public void passOnGivenTimes() {
        for (int account = 0; account < state.names.accounts().size(); account++) {
            if (of(account).untimed.givenNs > 0) {
                state.times.noteGivenBeforeUpgrade(account, of(account).untimed.givenNs);
            }
        }
    }

    public Verdict take(UnknownTime time) {
        if (time.ofPositions()) {
            undatedPositionsFollow(state.names.accounts().id(time.account()));
            return Verdict.SAVED;
        }
        state.undatedFills.note(time);
        if (state.versions.has(RuleChange.REPEATS_KEEP_THEIR_TIME)) {
            state.times.noteGiven(state.names.accounts().intern(time.account()), time.givenNs(), time.earliestNs());
        }
        mayBeFrom(state.names.accounts().intern(time.account()), new Untimed(time.earliestNs(), time.givenNs()));
        return Verdict.SAVED;
    }

    /** They may be from any time between the account's cut-off and now. With no cut-off, each row says as much itself. */
    private void undatedPositionsFollow(int account) {
        if (account != Names.UNKNOWN
                && hasOneCutOff()
                && state.cutOffs.of(account).tradesNs() != 0
                && of(account).rows == OpeningRows.DATED
                && !state.history.of(account).isReconciled()) {
            setRows(account, OpeningRows.REPEATED);
        }
    }

    /** A statement from between these times may have a trade that was changed while it waited, and so can't be taken back. */
    public void amendedInSuspense(int account, long tradeNs) {
        if (state.history.isKept()) {
            widen(account, new Untimed(tradeNs, state.postings.presentNs()));
        }
    }

    private void widen(int account, Untimed time) {
        long cutOffNs = state.cutOffs.of(account).tradesNs();
        Known old = of(account);
        Untimed open = old.untimed.givenNs > cutOffNs ? old.untimed : new Untimed(Long.MAX_VALUE, 0);
        Untimed both =
                new Untimed(Math.min(open.earliestNs, time.earliestNs()), Math.max(open.givenNs, time.givenNs()));
        times.put(account, new Known(old.loadedNs, old.statedNs, old.doubtedFromNs, both, old.rows));
    }

    private void mayBeFrom(int account, Untimed time) {
        long cutOffNs = state.cutOffs.of(account).tradesNs();
        widen(account, time);
        if (time.spans(cutOffNs)) {
            doubt(account, cutOffNs, DOUBT, true);
            if (state.versions.has(RuleChange.EVERY_UNDATED_INPUT)) {
                // This doubt followed a dismissal in earlier versions too.
                state.doubts.raise(account, DOUBT);
            }
        }
    }

    /**
     * An input with no time was left out of the comparison if it was dated later, so a break may be that very input. The cash
     * that opened a foreign balance was left in, though it may have been a wire from after the cut-off.
     */
    public void reconciled(int account, Closed closed, StatementAdjustment last) {
        datedRows.drop(account);
        long foreignNs = state.history.of(account).foreignNs();
        if (foreignNs > closed.tradesNs()
                && last.cash().stream().anyMatch(line -> state.instruments.currencyId(line.currency()) != Terms.USD)) {
            widen(account, new Untimed(0, foreignNs));
        }
        boolean hadBreaks = last.part() > 0 || last.hasBreaks();
        boolean isUnsure = of(account).untimed.spans(closed.tradesNs());
        if (isUnsure && hadBreaks) {
            doubt(account, closed.tradesNs(), DOUBT, true);
        } else if (!isUnsure && closed.cashNs() == closed.tradesNs()) {
            endDoubt(account);
        }
    }

    private void endDoubt(int account) {
        Known old = of(account);
        if (old.isDoubted()) {
            times.put(account, new Known(old.loadedNs, old.statedNs, 0, old.untimed, old.rows));
            state.doubts.end(account, DOUBT.cause(), DOUBT.input());
        }
    }

    private void loaded(int account) {
        loaded(account, state.progress.timeNs());
    }

    private void loaded(int account, long nowNs) {
        Known old = of(account);
        if (nowNs > old.loadedNs) {
            times.put(account, new Known(nowNs, old.statedNs, old.doubtedFromNs, old.untimed, old.rows));
            latestLoadNs = Math.max(latestLoadNs, nowNs);
        }
    }

    /** The sender's clock may be behind the shard's, and a live fill just after the load must raise no doubt. */
    private void doubtIfEarlier(int account, long timeNs) {
        long loadedNs = loadedNs(account);
        if (loadedNs != 0 && timeNs < loadedNs - CutOffs.CLOCK_SKEW_NS && state.accounts.isDefined(account)) {
            doubt(account, Math.max(1, timeNs), DOUBT, outlivesDismissals() && datedRows.question(account, loadedNs));
        }
    }

    /**
     * A dismissal answers only for what the operator could have seen, so new evidence flags the account again.
     *
     * @param isNew false for a repeat, and for a further input from before a load that has been questioned
     */
    private void doubt(int account, long timeNs, StoredReason reason, boolean isNew) {
        Known old = of(account);
        if (!old.isDoubted() || (isNew && outlivesDismissals())) {
            state.doubts.raise(account, reason);
        }
        if (!old.isDoubted() || timeNs < old.doubtedFromNs) {
            times.put(account, new Known(old.loadedNs, old.statedNs, timeNs, old.untimed, old.rows));
        }
    }

    private boolean outlivesDismissals() {
        return state.versions.has(RuleChange.DISMISSALS_COVER_NO_LATER_OPENING);
    }

    private Known of(int account) {
        return Objects.requireNonNullElse(times.get(account), Known.NOTHING);
    }

    private boolean isInForce() {
        return state.versions.has(RuleChange.UNDATED_OPENINGS);
    }

    private Known restored(ByteReader in) {
        Known known = new Known(
                in.varint(), in.varint(), in.varint(), new Untimed(in.varint(), in.varint()), OpeningRows.read(in));
        latestLoadNs = Math.max(latestLoadNs, known.loadedNs);
        return known;
    }
}
