package org.shortfall.ledger.backoffice.openings;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.shortfall.ledger.backoffice.statements.CutOffs;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.ledger.snapshot.ByAccount;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.CutOff;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Split;
import org.shortfall.model.UnknownTime;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * Openings that came with no cut-off. An input that is dated before such an opening was loaded may or may not be in it,
 * so the input is booked, and the account is flagged once. The same goes for a cut-off and an input with no time.
 */
public final class UndatedOpenings {
    private static final StoredReason DOUBT = StoredReason.of(Reason.Cause.UNDATED_OPENING);

    /**
     * What is known of when an account opened. Each time is zero if there is none.
     *
     * @param loadedNs when its latest opening cash or position came without a cut-off
     * @param statedNs when a cut-off was last sent for it
     * @param doubtedFromNs the time of the earliest input that may count twice. A dismissal leaves it
     */
    public record Known(long loadedNs, long statedNs, long doubtedFromNs, Untimed untimed) {
        private static final Known NOTHING = new Known(0, 0, 0, new Untimed(0, 0));

        public boolean isDoubted() {
            return doubtedFromNs != 0;
        }

        private void write(ByteWriter out) {
            out.varint(loadedNs)
                    .varint(statedNs)
                    .varint(doubtedFromNs)
                    .varint(untimed.earliestNs)
                    .varint(untimed.givenNs);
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

    /** The latest {@link #loadedNs} of any account. */
    public long latestLoadNs() {
        return latestLoadNs;
    }

    void openedWithCash(int account) {
        if (isInForce() && state.cutOffs.of(account).cashNs() == 0) {
            loaded(account);
        }
    }

    /** @param latestActionNs the time of the instrument's latest split or dividend so far */
    void openedWith(int account, int instrument, long latestActionNs) {
        if (!isInForce()) {
            return;
        }
        long cutOffNs = state.cutOffs.of(account).tradesNs();
        if (cutOffNs == 0) {
            loaded(account);
            holders.add(instrument, account);
        } else if (latestActionNs > Math.max(cutOffNs, of(account).statedNs)) {
            // The cut-off was sent before that action and this row after it, so the row may be from a later file.
            doubt(account, cutOffNs);
        }
    }

    /** Follows each booked trade. A live fill stops at the first comparison. */
    public void traded(int account, long timeNs) {
        if (timeNs < latestLoadNs && state.cutOffs.of(account).tradesNs() == 0) {
            doubtIfEarlier(account, timeNs);
        }
    }

    public void paid(int account, long timeNs) {
        if (state.cutOffs.of(account).cashNs() == 0) {
            doubtIfEarlier(account, timeNs);
        }
    }

    /** Follows each booked cash movement. Before any statement, the first in a foreign currency opens that balance. */
    public void moved(int account, int currency, boolean hasTime) {
        if (state.versions.has(RuleChange.EVERY_UNDATED_INPUT) && !opensBalance(account, currency) && !hasTime) {
            mayBeFrom(account, new Untimed(0, state.postings.presentNs()));
        }
    }

    private boolean opensBalance(int account, int currency) {
        List<Long> opened = openedCurrencies.get(account);
        if (opened == null && state.cutOffs.of(account).tradesNs() == 0) {
            opened = List.of();
        }
        if (currency == Terms.USD || opened == null || opened.contains((long) currency)) {
            return false;
        }
        openedCurrencies.put(
                account,
                Stream.concat(opened.stream(), Stream.of((long) currency)).toList());
        return true;
    }

    /** A statement that had the new shares before a split with no time came has booked them as a break. */
    public Verdict judged(Split split, Verdict verdict) {
        Split saved = verdict.outcome() == Outcome.SAVED ? state.calendar.find(split) : null;
        if (saved != null && saved.undated()) {
            state.bookedBreaks
                    .accountsWithBreaksIn(state.names.instruments().id(split.instrument()))
                    .forEach(account -> mayBeFrom(account, new Untimed(0, state.postings.presentNs())));
        }
        return verdict;
    }

    public void split(int instrument, long effectiveNs) {
        if (effectiveNs < latestLoadNs) {
            holders.forEach(instrument, account -> traded(account, effectiveNs));
        }
    }

    public void paidDividend(int instrument, long exTimeNs) {
        if (exTimeNs < latestLoadNs) {
            holders.forEach(instrument, account -> paid(account, exTimeNs));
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
        if (isInForce()) {
            Known old = of(account);
            times.put(account, new Known(old.loadedNs, state.progress.timeNs(), old.doubtedFromNs, old.untimed));
            if (cutOff.opening() && old.untimed.spans(cutOff.timeNs())) {
                doubt(account, cutOff.timeNs());
            } else if (cutOff.withCash() && cutOff.timeNs() < old.doubtedFromNs) {
                endDoubt(account);
            }
        }
    }

    public Verdict take(UnknownTime time) {
        state.undatedFills.note(time);
        if (state.versions.has(RuleChange.REPEATS_KEEP_THEIR_TIME)) {
            state.times.noteGiven(state.names.accounts().intern(time.account()), time.givenNs());
        }
        mayBeFrom(state.names.accounts().intern(time.account()), new Untimed(time.earliestNs(), time.givenNs()));
        return Verdict.SAVED;
    }

    private void mayBeFrom(int account, Untimed time) {
        long cutOffNs = state.cutOffs.of(account).tradesNs();
        Known old = of(account);
        Untimed open = old.untimed.givenNs > cutOffNs ? old.untimed : new Untimed(Long.MAX_VALUE, 0);
        Untimed both =
                new Untimed(Math.min(open.earliestNs, time.earliestNs()), Math.max(open.givenNs, time.givenNs()));
        times.put(account, new Known(old.loadedNs, old.statedNs, old.doubtedFromNs, both));
        if (time.spans(cutOffNs)) {
            doubt(account, cutOffNs);
            if (state.versions.has(RuleChange.EVERY_UNDATED_INPUT)) {
                // A dismissal answers only for the inputs before it.
                state.doubts.raise(account, DOUBT);
            }
        }
    }

    /** An input with no time was left out of the comparison if it was dated later, so a break may be that very input. */
    public void reconciled(int account, Closed closed, boolean hadBreaks) {
        boolean isUnsure = of(account).untimed.spans(closed.tradesNs());
        if (isUnsure && hadBreaks) {
            doubt(account, closed.tradesNs());
        } else if (!isUnsure && closed.cashNs() == closed.tradesNs()) {
            endDoubt(account);
        }
    }

    private void endDoubt(int account) {
        Known old = of(account);
        if (old.isDoubted()) {
            times.put(account, new Known(old.loadedNs, old.statedNs, 0, old.untimed));
            state.doubts.end(account, DOUBT.cause(), DOUBT.input());
        }
    }

    private void loaded(int account) {
        Known old = of(account);
        long nowNs = state.progress.timeNs();
        if (nowNs > old.loadedNs) {
            times.put(account, new Known(nowNs, old.statedNs, old.doubtedFromNs, old.untimed));
            latestLoadNs = Math.max(latestLoadNs, nowNs);
        }
    }

    /** The sender's clock may be behind the shard's, and a live fill just after the load must raise no doubt. */
    private void doubtIfEarlier(int account, long timeNs) {
        long loadedNs = loadedNs(account);
        if (loadedNs != 0 && timeNs < loadedNs - CutOffs.CLOCK_SKEW_NS && state.accounts.isDefined(account)) {
            doubt(account, Math.max(1, timeNs));
        }
    }

    private void doubt(int account, long timeNs) {
        Known old = of(account);
        if (!old.isDoubted()) {
            state.doubts.raise(account, DOUBT);
        }
        if (!old.isDoubted() || timeNs < old.doubtedFromNs) {
            times.put(account, new Known(old.loadedNs, old.statedNs, timeNs, old.untimed));
        }
    }

    private Known of(int account) {
        return Objects.requireNonNullElse(times.get(account), Known.NOTHING);
    }

    private boolean isInForce() {
        return state.versions.has(RuleChange.UNDATED_OPENINGS);
    }

    private Known restored(ByteReader in) {
        Known known = new Known(in.varint(), in.varint(), in.varint(), new Untimed(in.varint(), in.varint()));
        latestLoadNs = Math.max(latestLoadNs, known.loadedNs);
        return known;
    }
}
