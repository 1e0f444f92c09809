package org.shortfall.ledger.backoffice.bookings;

import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.backoffice.flags.SuspectFills;
import org.shortfall.ledger.core.Clearance;
import org.shortfall.ledger.core.ClearedIds;
import org.shortfall.ledger.core.FillRows;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.RuleChange;

/** Every way in which {@link Bookings} and {@link Trades} would do more with a fill than book it. */
public final class BackOfficeClearance implements Clearance {
    private final Sections state;
    private final SuspectFills suspectFills;

    // The rows in hand, by kind.
    private int[] options = {};
    private int[] others = {};

    public BackOfficeClearance(Sections state) {
        this.state = state;
        suspectFills = new SuspectFills(state);
    }

    @Override
    public boolean clearsAccount(int account) {
        return state.accounts.isDefined(account)
                && state.ownership.owns(account)
                && !state.newAccounts.contains(account);
    }

    @Override
    public boolean clearsInstrument(int instrument) {
        return state.instruments.isListed(instrument)
                && !state.instruments.isIndex(instrument)
                && !state.instruments.isCurrency(instrument)
                && !state.adjustments.isSettled(instrument)
                && !state.owedTerms.has(instrument)
                && !state.delivered.anyOf(instrument)
                && !state.doubts.tiesTraders(instrument)
                && !state.unadjusted.holdsBack(instrument, Long.MAX_VALUE);
    }

    @Override
    public ClearedIds accounts() {
        return state.accounts.cleared;
    }

    @Override
    public ClearedIds instruments() {
        return state.instruments.cleared;
    }

    /** A live fill is later than every statement, opening, dividend, split and renaming so far. */
    @Override
    public long earliestNs() {
        long ofAccountsNs = Math.max(state.cutOffs.latestNs() + 1, state.undated.latestLoadNs());
        long ofActionsNs = Math.max(state.dividends.latestPaidNs(), state.adjustments.latestConversionNs());
        return Math.max(
                Math.max(ofAccountsNs, ofActionsNs),
                Math.max(state.names.instruments().formerOwners.latestNs(), state.arrivals.latestJoinedNs()));
    }

    /**
     * Every fill of a backlog is older than some account's opening or some stock's dividend. If all of those were referred, the shard
     * would book them more slowly than new ones come.
     */
    @Override
    public boolean clearsEarlier(int account, int spelling, int instrument, long timeNs) {
        return timeNs > 0
                && state.versions.has(RuleChange.DIVIDENDS_REACH_ONLY_THEIR_TRADES)
                && isAfterAccountsPast(account, timeNs)
                && isAfterActions(instrument, timeNs)
                && isAfterRenamings(spelling, instrument, timeNs);
    }

    private boolean isAfterAccountsPast(int account, long timeNs) {
        Closed closed = state.cutOffs.of(account);
        return !closed.coversTrade(timeNs) && !closed.coversCash(timeNs) && timeNs >= state.undated.loadedNs(account);
    }

    private boolean isAfterActions(int instrument, long timeNs) {
        if (state.dividends.mayOwe(instrument, timeNs) || state.gapsInTerms.hasAny(instrument)) {
            return false;
        } else if (timeNs >= state.adjustments.latestConversionNs()) {
            return true;
        }
        SplitHistory history = state.adjustments.has(instrument)
                ? state.adjustments.of(instrument).splits()
                : null;
        return (history == null || history.eraAt(timeNs) == history.presentEra())
                && !state.splits.missedOneSince(instrument, timeNs);
    }

    private boolean isAfterRenamings(int spelling, int instrument, long timeNs) {
        InstrumentNames names = state.names.instruments();
        return names.meaningAt(spelling, timeNs) == instrument
                && names.formerOwners.ofInstrument(instrument, timeNs) == null
                && !(names.formerOwners.isBuyer(instrument) && names.hasBoughtSince(instrument, timeNs))
                && !state.arrivals.mayHaveBeenAnothers(spelling, timeNs);
    }

    /** A later fill may show that a split's time has come. A replay that follows the postings must hear of every fill. */
    @Override
    public long latestNs() {
        if (state.postings.isFollowed()) {
            return Long.MIN_VALUE;
        }
        return Math.min(
                state.undated.latestCredibleNs(),
                state.splits.anyToCome() ? state.calendar.toCome().getFirst().effectiveNs() - 1 : Long.MAX_VALUE);
    }

    /** Options are judged by one table and the rest by another. A branch between them could not be predicted, so each kind has its own loop. */
    @Override
    public int clearPrices(FillRows rows, int from, int to) {
        if (to - from > options.length) {
            options = new int[to - from];
            others = new int[to - from];
        }
        int optionCount = 0;
        for (int row = from; row < to; row++) {
            options[optionCount] = row;
            others[row - from - optionCount] = row;
            optionCount += state.instruments.isOption(rows.instruments[row]) ? 1 : 0;
        }
        int end = to;
        long[] prices = rows.postings.prices();
        for (int i = 0; i < optionCount; i++) {
            int row = options[i];
            if (!suspectFills.isPlainOptionPrice(rows.instruments[row], prices[row]) && !clearsPrice(rows, row)) {
                end = row;
                break;
            }
        }
        for (int i = 0; i < to - from - optionCount; i++) {
            int row = others[i];
            if (!suspectFills.isPlainPrice(rows.instruments[row], prices[row]) && !clearsPrice(rows, row)) {
                return Math.min(end, row);
            }
        }
        return end;
    }

    private boolean clearsPrice(FillRows rows, int row) {
        int instrument = rows.instruments[row];
        long price = rows.postings.price(row);
        return !state.instruments.refusesPrice(instrument, price)
                && !suspectFills.isSuspect(instrument, price, rows.postings.timeNs(row));
    }
}
