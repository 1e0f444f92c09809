package org.shortfall.ledger.backoffice.splits;

import java.util.BitSet;
import org.shortfall.ledger.actions.Quote;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;

/**
 * A split that comes after a tick in the new shares can only estimate the last old price. That matters to the accounts
 * which it pays for a fraction, so they are flagged until that price comes.
 */
public record EstimatedFractions(Sections state, Effects effects) {
    void afterSplit(int stock) {
        SplitHistory history = state.adjustments.of(stock).splits();
        if (state.versions.has(RuleChange.ACTIONS_IN_ANY_ORDER)
                && history != null
                && estimated(stock).get(history.presentEra() - 1)) {
            state.doubts.raiseOnInstrument(stock, Reason.Cause.ESTIMATED_FRACTION, Phrase.NONE);
            effects.toHolders(new BookEffect.EstimatedFractions(state.adjustments.payouts(stock), estimated(stock)));
        }
    }

    /** The splits that pay at an estimate while the stock is in doubt for it. */
    public BitSet inDoubt(int stock) {
        return state.doubts.isOnInstrument(stock, Reason.Cause.ESTIMATED_FRACTION) ? estimated(stock) : new BitSet();
    }

    /** Follows each tick that came in the shares from before a split. */
    public void priced(int stock) {
        if (estimated(stock).isEmpty()) {
            state.doubts.endOnInstrument(stock, Reason.Cause.ESTIMATED_FRACTION);
        }
    }

    private BitSet estimated(int stock) {
        SplitHistory history = state.adjustments.of(stock).splits();
        BitSet found = new BitSet();
        for (int era = 0; history != null && era < history.presentEra(); era++) {
            found.set(
                    era,
                    history.quotes().get(era).origin() == Quote.Origin.ESTIMATED
                            && history.conversions().get(era).override() == null);
        }
        return found;
    }
}
