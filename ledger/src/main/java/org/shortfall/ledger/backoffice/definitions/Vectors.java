package org.shortfall.ledger.backoffice.definitions;

import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Scenarios;

/** Reads a supplied vector against the one that its option has, allowing for splits. */
record Vectors(Sections state) {
    Scenarios inPresentShares(int id, Scenarios sent) {
        return new Scenarios(
                sent.instrument(), state.adjustments.inPresentShares(id, sent.gains()), priceInPresentShares(id, sent));
    }

    /** Whether a defined option has this very vector in force. */
    boolean isRepeat(int id, Scenarios sent) {
        Scenarios vector = inPresentShares(id, sent);
        return state.instruments.get(id).scenarios().equals(vector.gains())
                && (!state.versions.has(RuleChange.MODEL_VECTORS)
                        || state.repricing.supplied.isRepeat(id, vector.underlyingPrice()));
    }

    /** A vector that a split has replaced is known by its gains, and its underlying's price is from before that split too. */
    private @Nullable Long priceInPresentShares(int id, Scenarios sent) {
        Long stated = sent.underlyingPrice();
        if (stated == null || !state.versions.has(RuleChange.CONSISTENT_TERMS) || !state.instruments.isOption(id)) {
            return stated;
        }
        long price = stated;
        boolean isOld = false;
        for (Conversion conversion : state.adjustments.of(id).conversions()) {
            isOld |= conversion.scenarios().equals(sent.gains());
            price = isOld ? conversion.ofUnderlying().price(price) : price;
        }
        // A split that is not whole leaves the gains as they were, so only the price that stands can tell.
        boolean hasPresentGains = sent.gains().equals(state.instruments.get(id).scenarios());
        return hasPresentGains && !state.repricing.supplied.isRepeat(id, price) ? stated : price;
    }
}
