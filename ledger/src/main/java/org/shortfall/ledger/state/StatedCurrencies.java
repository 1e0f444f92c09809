package org.shortfall.ledger.state;

import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.ledger.doubts.Awaited;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Reason;
import org.shortfall.model.StatedCurrency;
import org.shortfall.model.naming.Denomination;

/** Compares the currency of a fill that waited in suspense with the definition that lets it out. */
record StatedCurrencies(Sections state) {
    Verdict take(StatedCurrency stated) {
        StoredReason reason = StoredReason.of(Reason.Cause.CHANGED_TERMS)
                .withInput(stated.id())
                .withDetail(Wording.STATED_CURRENCY, stated.currency())
                .withInstrument(stated.instrument());
        boolean isNew = state.doubts.raise(
                state.names.accounts().intern(stated.account()),
                reason,
                Awaited.pricedIn(stated.currency(), stated.instrument()));
        compare(stated.instrument());
        return isNew ? Verdict.SAVED : Verdict.DUPLICATE;
    }

    /** In a trade of a currency, the stated one says what the quantity counts, so that is left to an operator. */
    void compare(String instrument) {
        int id = state.names.instruments().id(instrument);
        if (id == Names.UNKNOWN || !state.instruments.isListed(id)) {
            return;
        }
        Instrument terms = state.instruments.given(id);
        if (terms.kind() != Kind.FX) {
            Awaited met = Awaited.pricedIn(Denomination.of(terms).toString(), instrument);
            for (AccountDoubts.Open doubt : state.doubts.onAccounts.awaiting(met)) {
                state.doubts.end(
                        doubt.account(), doubt.stored().cause(), doubt.stored().input());
            }
        }
    }
}
