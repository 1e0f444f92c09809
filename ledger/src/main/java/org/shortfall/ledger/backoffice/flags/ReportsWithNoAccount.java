package org.shortfall.ledger.backoffice.flags;

import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SourceGap;

/**
 * Keeps a source's gap open while it has a rejected report that names no account. The reports themselves are doubts under the empty
 * account name, which list them, await their booking and remember their dismissal.
 */
record ReportsWithNoAccount(Sections state) {
    /** Follows each new doubt about such a report. */
    void afterRaised(String source) {
        if (applies()) {
            new Gaps(state).openOrGrow(declaredSource(source), gapOf(source), cause(source));
        }
    }

    /** Follows the booking or dismissal of a doubt, and ends the gap if that was its last report. */
    void afterClosed(AccountDoubts.Open closed) {
        if (!applies() || !state.names.accounts().name(closed.account()).isEmpty()) {
            return;
        }
        closed.stored().input().sourceOfExecution().ifPresent(source -> {
            String gap = gapOf(source);
            boolean awaitsMore = open().anyMatch(
                            doubt -> doubt.stored().cause() == Reason.Cause.TOO_MANY_DOUBTS || isUnder(gap, doubt));
            if (!awaitsMore) {
                new Gaps(state).closeIfOnlyFor(gap, cause(source));
            }
        });
    }

    /** The dismissal of a gap dismisses its reports, so that a copy of one does not open it again. */
    void dismissed(String gap) {
        if (applies()) {
            open().filter(doubt -> isUnder(gap, doubt)).toList().forEach(state.doubts.onAccounts::close);
        }
    }

    private Stream<AccountDoubts.Open> open() {
        // A stream over part of a tree would first count that part.
        var doubts =
                state.doubts.onAccounts.allOf(state.names.accounts().id("")).iterator();
        return StreamSupport.stream(Spliterators.spliteratorUnknownSize(doubts, Spliterator.ORDERED), false);
    }

    private boolean isUnder(String gap, AccountDoubts.Open doubt) {
        return doubt.stored()
                .input()
                .sourceOfExecution()
                .map(this::gapOf)
                .filter(gap::equals)
                .isPresent();
    }

    private String gapOf(String source) {
        return SourceGap.nameForRejected(declaredSource(source));
    }

    private Phrase cause(String source) {
        return Phrase.of(Wording.REJECTED_WITH_NO_ACCOUNT, declaredSource(source));
    }

    private String declaredSource(String source) {
        return state.sessions.declared.sessionSourceOf(source);
    }

    private boolean applies() {
        return state.versions.has(RuleChange.REPORTS_WITH_NO_ACCOUNT_OPEN_A_GAP);
    }
}
