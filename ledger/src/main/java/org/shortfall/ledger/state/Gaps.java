package org.shortfall.ledger.state;

import java.util.List;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.ledger.doubts.Awaited;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.model.Execution;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Reason;
import org.shortfall.model.SourceGap;

/**
 * Doubts the accounts that trade on a source while some of its reports are missing. Each gap also has a doubt under the
 * empty name, from which an account that first trades later takes its own.
 */
record Gaps(Sections state) {
    private static final Reason.Cause CAUSE = Reason.Cause.REJECTED_REPORT;

    Verdict open(SourceGap gap) {
        return open(gap.source(), gap.gap(), Phrase.value(gap.cause()));
    }

    Verdict open(String source, String gap, Phrase cause) {
        StoredReason reason =
                StoredReason.of(CAUSE).withInput(Phrase.of(Wording.GAP, gap)).withDetail(cause);
        if (!state.doubts.raise(state.names.accounts().intern(""), reason, Awaited.gapsOf(source))) {
            return Verdict.DUPLICATE;
        }
        state.reports.accountsOf(source).stream()
                .filter(account -> state.ownership.owns(state.names.accounts().name(account)))
                .forEach(account -> state.doubts.raise(account, reason));
        return Verdict.SAVED;
    }

    void afterSaved(Execution execution) {
        for (AccountDoubts.Open gap :
                state.doubts.onAccounts.awaiting(Awaited.gapsOf(execution.id().source()))) {
            state.doubts.raise(state.names.accounts().id(execution.account()), gap.stored());
        }
    }

    Verdict dismiss(GapDismissal dismissal) {
        state.leases.dismissed(dismissal.gap());
        return close(dismissal.gap());
    }

    Verdict close(String gap) {
        Phrase input = Phrase.of(Wording.GAP, gap);
        List<AccountDoubts.Open> open = state.doubts.onAccounts.all().stream()
                .filter(doubt -> doubt.stored().input().equals(input))
                .toList();
        open.forEach(doubt -> state.doubts.end(doubt.account(), CAUSE, input));
        return open.isEmpty() ? Verdict.DUPLICATE : Verdict.SAVED;
    }
}
