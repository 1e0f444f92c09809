package org.shortfall.ledger.backoffice.payouts;

import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.actions.Settlement;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Anchor;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;

/**
 * Doubts an option that is settled at far less than it is in the money by, as nearly all of those are exercised. Its positions
 * stay open, so the doubt flags each holder for just as long as a delivery or a trade has not closed theirs. It counts as
 * settled in every other way, since shards may judge it differently and must still forget it together.
 */
public record Lapses(Sections state, Effects effects) {
    /** Whether the positions must stay open if the instrument is settled at this price. */
    boolean isDoubtful(int id, long price) {
        if (!state.versions.has(RuleChange.CHECKED_DELIVERIES) || !state.instruments.isOption(id)) {
            return false;
        }
        Anchor anchor = Anchor.of(state.instruments.presentMarket(), id);
        return anchor.isFarUnderIntrinsic(price)
                || (state.versions.has(RuleChange.EXERCISE_FROM_A_CENT) && anchor.isFarUnderExercise(price));
    }

    void raise(int option) {
        state.doubts.raiseOnInstrument(option, Reason.Cause.AWAITED_DELIVERY, Phrase.NONE);
    }

    /** Lets what is still held lapse after all. It does nothing to any other instrument. */
    public void end(int id) {
        Adjustment adjustment = state.adjustments.of(id);
        Settlement open = adjustment.settlement();
        if (open != null && open.awaitsDeliveries()) {
            Settlement closed = new Settlement(id, open.currency(), open.multiplier(), open.price(), false);
            state.adjustments.set(id, adjustment.settledAt(closed));
            effects.expired(closed);
            state.doubts.endOnInstrument(id, Reason.Cause.AWAITED_DELIVERY);
        }
    }
}
