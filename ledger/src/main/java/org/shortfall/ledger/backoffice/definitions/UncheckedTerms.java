package org.shortfall.ledger.backoffice.definitions;

import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Awaited;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Reason;
import org.shortfall.model.StatedTerms;
import org.shortfall.model.naming.Claims;

/** Compares what a report stated of an undefined instrument with the definition that lets its fill out of suspense. */
public record UncheckedTerms(Sections state) {
    public Verdict take(StatedTerms stated) {
        StoredReason reason = StoredReason.of(Reason.Cause.CHANGED_TERMS)
                .withInput(stated.id())
                .withDetail(Wording.STATED_TERMS, stated.terms())
                .withInstrument(stated.instrument());
        boolean isNew = state.doubts.raise(
                state.names.accounts().intern(stated.account()),
                reason,
                Awaited.definedAs(stated.terms(), stated.instrument()));
        compare(stated.instrument());
        return isNew ? Verdict.SAVED : Verdict.DUPLICATE;
    }

    public void compare(String instrument) {
        int id = state.names.instruments().id(instrument);
        if (id != Names.UNKNOWN && state.instruments.isListed(id)) {
            Claims.metBy(state.instruments.given(id))
                    .flatMap(terms -> state.doubts.onAccounts.awaiting(Awaited.definedAs(terms, instrument)).stream())
                    .forEach(doubt -> state.doubts.end(
                            doubt.account(),
                            doubt.stored().cause(),
                            doubt.stored().input()));
        }
    }
}
