package org.shortfall.ledger.state;

import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.marks.Plausibility;
import org.shortfall.ledger.marks.TrustedMark;
import org.shortfall.margin.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportId;

/** Doubts an account that has a fill at over ten times, or under a tenth of, the mark. Options are left out. */
final class SuspectFills {
    private final Sections state;
    private final InstrumentTable instruments;
    private final Adjustments adjustments;

    SuspectFills(Sections state) {
        this.state = state;
        instruments = state.instruments;
        adjustments = state.adjustments;
    }

    /**
     * Whether the fill's price is implausible. This runs for every fill, so the common case is settled by the first
     * test.
     */
    boolean isSuspect(int instrument, long price, long timeNs) {
        if (instruments.isOption(instrument)
                || (Plausibility.isWithinTenfold(instruments.latestPrice(instrument), price)
                        && !adjustments.has(instrument))) {
            return false;
        }
        Adjustment adjustment = adjustments.of(instrument);
        long present = adjustment.splits() == null ? price : adjustment.splits().inPresentShares(price, timeNs);
        Terms terms = instruments.get(instrument).terms();
        long mark = markInForce(instrument);
        boolean isUnpriced = mark == 0 && instruments.latestTick(instrument).timeNs() == ListedInstrument.NEVER_TICKED;
        // The fill is believed if it is near either the mark in force or the last trusted market price. The mark may be
        // a misprint or an override, and neither is a reason to doubt a fill at the market's real price.
        return !isUnpriced
                && !Plausibility.ofFill(terms, mark, present)
                && !Plausibility.ofFill(terms, trustedMarketMark(instrument), present);
    }

    void raise(int account, ReportId id, int instrument, long price) {

        state.doubts.raise(
                account,
                StoredReason.of(Reason.Cause.SUSPECT_FILL)
                        .withInput(id)
                        .withInstrument(state.names.instruments().name(instrument))
                        .withDetail(
                                Wording.FILL_AND_MARK,
                                Decimals.format(price),
                                Decimals.format(markInForce(instrument))));
    }

    /** The fill was busted, or is about to be booked again as corrected. */
    void reversed(int account, ReportId id) {
        state.doubts.end(account, Reason.Cause.SUSPECT_FILL, Phrase.of(id));
    }

    private long markInForce(int instrument) {
        return adjustments.of(instrument).mark(instruments.latestPrice(instrument));
    }

    private long trustedMarketMark(int instrument) {
        return state.prices.suspectMarks.table.get(instrument) instanceof TrustedMark.Suspect suspect
                ? suspect.reference()
                : adjustments.marketMark(instrument);
    }
}
