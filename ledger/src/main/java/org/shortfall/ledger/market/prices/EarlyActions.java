package org.shortfall.ledger.market.prices;

import java.util.BitSet;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Timing;

/**
 * Doubts an instrument whose split, adjustment or dividend fast clocks have brought forward, once the journal's time has gone back
 * behind it. Trades and prices count by their own times, so all is right again when the action's time really comes.
 */
public final class EarlyActions {
    private static final Reason.Cause CAUSE = Reason.Cause.EARLY_ACTION;

    private final Sections state;

    /** The same as the doubts. */
    private final BitSet early = new BitSet();

    EarlyActions(Sections state) {
        this.state = state;
    }

    /** After a whole snapshot. */
    public void restored() {
        state.instruments.forEachListed(id -> early.set(id, state.doubts.isOnInstrument(id, CAUSE)));
    }

    void afterEpoch(long beforeNs) {
        if (state.calendar.nowNs() < beforeNs - Timing.FRESH_NS
                && state.versions.has(RuleChange.EARLY_ACTIONS_ARE_FLAGGED)) {
            state.instruments.forEachListed(this::doubtIfEarly);
        }
        for (int id = early.nextSetBit(0); id >= 0; id = early.nextSetBit(id + 1)) {
            if (state.doubts.isOnInstrument(id, CAUSE) && latestActionNs(id) > state.calendar.nowNs()) {
                state.calendar.needEpochBy(latestActionNs(id));
            } else {
                early.clear(id);
                state.doubts.endOnInstrument(id, CAUSE);
            }
        }
    }

    private void doubtIfEarly(int id) {
        if (latestActionNs(id) > state.calendar.nowNs()) {
            early.set(id);
            state.doubts.raiseOnInstrument(id, CAUSE, Phrase.NONE);
        }
    }

    private long latestActionNs(int id) {
        Conversion latest = state.adjustments.of(id).latestConversion();
        return Math.max(latest == null ? 0 : latest.effectiveNs(), state.dividends.latestPaidNs(id));
    }
}
