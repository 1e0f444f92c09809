package org.shortfall.ledger.state;

import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.model.Amendment;
import org.shortfall.model.Reason;
import org.shortfall.model.Trade;

/** Finds the busts and corrections that a statement may or may not have allowed for. Only the next one can tell. */
record StatedTrades(Sections state) {
    /**
     * Flags the account, and returns true, if the trade is from before its statement and either was never booked itself or
     * had a break that this amendment would explain. Any other break may or may not include it, so
     * the amendment is then booked, and flagged.
     *
     * @param corrected null for a bust
     */
    boolean doubt(Amendment amendment, Kept.Root root, @Nullable Trade corrected) {
        int account = state.names.accounts().id(amendment.account());
        Trade booked = root.booked();
        long timeNs = root.original().timeNs();
        if (!state.cutOffs.coversTrade(account, timeNs)) {
            return false;
        }
        boolean isWithheld =
                booked == null || state.suspense.holdsLike(booked) || explainsABreak(account, booked, corrected);
        if (isWithheld || state.bookedBreaks.anySince(account, timeNs)) {
            StoredReason reason = Repeats.reason(
                    isWithheld ? Reason.Cause.UNCHECKED_BUST : Reason.Cause.BUST_AFTER_STATEMENT,
                    amendment.id(),
                    amendment);
            state.doubts.raise(account, reason.withDetail(Wording.MAY_BE_IN_STATEMENT, reason.detail()));
        }
        return isWithheld;
    }

    private boolean explainsABreak(int account, Trade booked, @Nullable Trade corrected) {
        int instrument = instrumentOf(booked);
        long left = corrected != null && instrumentOf(corrected) == instrument
                ? corrected.exactQuantity().millionths()
                : 0;
        return state.bookedBreaks.include(
                account, instrument, left - booked.exactQuantity().millionths(), booked.timeNs());
    }

    private int instrumentOf(Trade trade) {
        return state.names.instruments().id(trade);
    }
}
