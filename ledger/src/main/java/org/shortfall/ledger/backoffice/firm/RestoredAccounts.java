package org.shortfall.ledger.backoffice.firm;

import java.time.Instant;
import org.shortfall.ledger.backoffice.flags.UnverifiedAccounts;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.Closed;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Times;

/** Nothing shows what a recovery lost, so each account stays flagged after it until its positions and its terms are stated again. */
record RestoredAccounts(Sections state) {
    /** Follows the end of a recovery, whose own mark has covered every account until then. */
    void flagUnverified(long recoveredNs) {
        Instant recovered = Times.toInstant(recoveredNs);
        UnverifiedAccounts unverified = new UnverifiedAccounts(state);
        unverified.untilStatement(Phrase.of(Wording.STATEMENT_AFTER_RECOVERY, recovered), recoveredNs, account -> {
            Closed closed = state.cutOffs.of(account);
            return closed.halfAdjusted() || !closed.coversCash(recoveredNs);
        });
        unverified.untilTerms(Phrase.of(Wording.TERMS_AFTER_RECOVERY, recovered), recoveredNs);
    }
}
