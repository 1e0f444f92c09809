package org.shortfall.ledger.backoffice.flags;

import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SourceGap;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.ClosedReports;
import org.shortfall.protocol.service.Query;

/**
 * Keeps a source's gap open while it has a rejected report that names no account. The reports themselves are doubts under the empty
 * account name, which list them, await their booking and remember their dismissal. Every shard has such a doubt, but a booking reaches
 * only its account's shard. So each leader asks the other shards which of its open reports they have closed.
 */
public record ReportsWithNoAccount(Sections state) {
    /** A doubt that is open in another shard, at this position there. */
    public record Asked(long position, StoredReason reason) {}

    /** The question for the other shards. On an ordinary day it lists nothing. */
    public Query.ClosedAmong question() {
        return new Query.ClosedAmong(open().filter(doubt -> applies() && isReport(doubt))
                .limit(ClosedReports.MOST_REPORTS)
                .map(doubt -> new Query.ClosedAmong.OpenReport(
                        doubt.position(),
                        doubt.stored().writeTo(new ByteWriter()).toArray()))
                .toList());
    }

    /** Call this before the apply thread takes the question, since bad bytes make it throw. */
    public static List<Asked> parse(Query.ClosedAmong question) {
        return question.reports().stream()
                .map(report -> new Asked(report.position(), StoredReason.read(new ByteReader(report.reason()))))
                .toList();
    }

    /** Changes nothing. A doubt that was closed only to be raised in other words, or merged for want of room, is still open. */
    public ClosedReports closedAmong(List<Asked> asked) {
        AccountDoubts doubts = state.doubts.onAccounts;
        int nobody = nobody();
        boolean hasMerged = doubts.isOpen(nobody, Reason.Cause.TOO_MANY_DOUBTS, Phrase.NONE);
        return new ClosedReports(asked.stream()
                .filter(each -> !hasMerged
                        && doubts.hasClosed(nobody, each.reason)
                        && !doubts.isOpen(nobody, each.reason.cause(), each.reason.input()))
                .map(Asked::position)
                .toList());
    }

    /** Takes another shard's answer. */
    public void take(ClosedReports closed) {
        List<AccountDoubts.Open> ended = closed.positions().stream()
                .distinct()
                .flatMap(position -> state.doubts.onAccounts.raisedAt(position).stream())
                .filter(doubt -> areKeptUnder(doubt.account()) && isReport(doubt))
                .toList();
        if (!ended.isEmpty()) {
            // Answers change, so they need a new tag.
            state.progress.nextInput();
            ended.forEach(state.doubts.onAccounts::close);
            ended.forEach(this::afterClosed);
        }
    }

    /** Whether this is the empty account name, whose doubts every shard keeps. */
    public boolean areKeptUnder(int account) {
        return applies() && account == nobody();
    }

    /** Follows each new doubt about such a report. */
    void afterRaised(String source) {
        if (applies()) {
            new Gaps(state).openOrGrow(declaredSource(source), gapOf(source), cause(source));
        }
    }

    /** Follows the booking or dismissal of a doubt, and ends the gap if that was its last report. */
    void afterClosed(AccountDoubts.Open closed) {
        if (!areKeptUnder(closed.account())) {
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
        var doubts = state.doubts.onAccounts.allOf(nobody()).iterator();
        return StreamSupport.stream(Spliterators.spliteratorUnknownSize(doubts, Spliterator.ORDERED), false);
    }

    private int nobody() {
        return state.names.accounts().id("");
    }

    private static boolean isReport(AccountDoubts.Open doubt) {
        return doubt.stored().cause() == Reason.Cause.REJECTED_REPORT;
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
