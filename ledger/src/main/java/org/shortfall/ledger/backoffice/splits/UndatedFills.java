package org.shortfall.ledger.backoffice.splits;

import java.util.BitSet;
import java.util.List;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.actions.RecentFills;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.snapshot.RecentKeys;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.UnknownTime;

/** A fill with no time is dated as it is sent, and so counts in the new shares. Only its price can show that it is in the old. */
public final class UndatedFills {
    /** By each time that was given to inputs for want of their own, how early they may be from. */
    public final RecentKeys spans = new RecentKeys();

    private final Sections state;

    public UndatedFills(Sections state) {
        this.state = state;
    }

    public void note(UnknownTime time) {
        if (state.versions.has(RuleChange.ACTIONS_IN_ANY_ORDER)) {
            long known = spans.has(time.givenNs()) ? spans.timeNs(time.givenNs()) : Long.MAX_VALUE;
            spans.put(time.givenNs(), Math.min(known, time.earliestNs()));
        }
    }

    /** Whether the fill may be from before the instrument's latest split, and its price suits that better. */
    public boolean suggestsOldShares(int instrument, long price, long timeNs) {
        Conversion split = state.adjustments.has(instrument) && !spans.isEmpty() && spans.has(timeNs)
                ? state.adjustments.of(instrument).latestConversion()
                : null;
        if (split == null || split.effectiveNs() <= spans.timeNs(timeNs) || split.effectiveNs() > timeNs) {
            return false;
        }
        long mark = state.adjustments.markInForce(instrument);
        return Math.abs(price - split.ratio().priceBefore(mark)) < Math.abs(price - mark);
    }

    /** Follows a trade whose sender left its time at zero, which puts it before every action. */
    public void bookedAtZero(int account, int instrument) {
        if (state.adjustments.of(instrument).splits() != null || state.dividends.latestPaidNs(instrument) != 0) {
            doubtAtZero(account, instrument);
        }
    }

    /** Follows a split or a dividend. If it is late, the trades that are dated zero may be from after it. */
    void booked(int stock, long actionNs) {
        if (actionNs < state.calendar.bodyNs() && state.versions.has(RuleChange.ZERO_IS_NO_TIME)) {
            BitSet family = new BitSet();
            family.set(stock);
            state.instruments.forEachOptionOn(stock, family::set);
            // A forgotten contract leaves trades of nothing at that time, under an id that another may have now.
            state.recentFills.between(Long.MIN_VALUE, 0, family).stream()
                    .filter(trade -> trade.millionths() != 0)
                    .forEach(trade -> bookedAtZero(trade.account(), trade.instrument()));
        }
    }

    private void doubtAtZero(int account, int instrument) {
        if (state.versions.has(RuleChange.ZERO_IS_NO_TIME)) {
            state.doubts.raise(
                    account,
                    StoredReason.of(Reason.Cause.UNCLEAR_ORDER)
                            .withInstrument(state.names.instruments().name(instrument))
                            .withDetail(Wording.TRADED_AT_ZERO));
        }
    }

    /** A late split has left these trades unconverted. */
    void afterSplit(List<RecentFills.Trade> early) {
        early.stream()
                .filter(trade ->
                        trade.price() != 0 && suggestsOldShares(trade.instrument(), trade.price(), trade.timeNs()))
                .forEach(trade -> state.doubts.raise(
                        trade.account(),
                        StoredReason.of(Reason.Cause.LATE_SPLIT)
                                .withInstrument(state.names.instruments().name(trade.instrument()))
                                .withDetail(Wording.UNDATED_AT_A_SPLIT)));
    }
}
