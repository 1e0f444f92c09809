package org.shortfall.ledger.backoffice.flags;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.ledger.doubts.Awaited;
import org.shortfall.ledger.doubts.GapDoubts;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.GapDismissal;
import org.shortfall.model.Limits;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SessionDeclarations;
import org.shortfall.model.SourceGap;
import org.shortfall.protocol.Records;

/** Doubts the accounts that may trade on a source while some of its reports are missing. */
public record Gaps(Sections state) {
    private static final Reason.Cause CAUSE = Reason.Cause.REJECTED_REPORT;

    /** Every execution is compared with each of these. Further gaps share one doubt; before version 5, one for each account. */
    private static final int MOST_SHARED = 64;

    private static final String FURTHER = "further-gaps";

    public Verdict open(SourceGap gap) {
        return gap.rejected() == null
                ? openOrGrow(gap.source(), gap.gap(), Phrase.value(gap.cause()))
                : new Unbooked(state).report(gap.rejected());
    }

    Verdict openOrGrow(String source, String gap, Phrase cause) {
        StoredReason reason = reason(gap, cause);
        GapDoubts.Open known = state.doubts.ofGaps.find(reason);
        if (known != null) {
            return openAgain(source, gap, known);
        }
        boolean isFull = state.doubts.ofGaps.all().stream()
                        .filter(GapDoubts.Open::isOfSource)
                        .count()
                >= MOST_SHARED;
        if (isFull && flagsEveryAccount()) {
            // It stands for gaps of any source, so no list of accounts may narrow it.
            open(
                    state.versions.has(RuleChange.DECLARED_SESSIONS) ? "" : source,
                    FURTHER,
                    Phrase.of(Wording.FURTHER_GAPS));
            return Verdict.SAVED;
        } else if (isFull || !state.versions.has(RuleChange.ONE_DOUBT_FOR_A_GAP)) {
            return openOnEachAccount(source, reason);
        }
        open(source, gap, cause);
        return Verdict.SAVED;
    }

    /** Nothing tells a copy from a second loss with the same name and cause. */
    private Verdict openAgain(String source, String gap, GapDoubts.Open known) {
        boolean coversItsSource = known.source().isEmpty() || known.source().equals(source);
        if (!state.versions.has(RuleChange.GAPS_GROW)) {
            return Verdict.DUPLICATE;
        }
        if (!coversItsSource) {
            open("", gap, known.stored().detail());
        }
        noteOpened(gap);
        return coversItsSource && known.dismissed().isEmpty() ? Verdict.DUPLICATE : Verdict.SAVED;
    }

    public void open(String source, String gap, Phrase cause) {
        stamp(gap);
        state.doubts.ofGaps.raise(source, reason(gap, cause), state.progress.position(), accountsOf(source));
    }

    /** Follows each new loss under a gap that may be open already. No earlier dismissal answers for it. */
    public void noteOpened(String gap) {
        stamp(gap);
        if (state.versions.has(RuleChange.GAPS_GROW)) {
            state.doubts.ofGaps.grew(Phrase.of(Wording.GAP, gap), state.progress.position());
        }
    }

    private void stamp(String gap) {
        if (state.versions.has(RuleChange.DISMISSALS_END_NO_LATER_GAP)) {
            state.stamps.gapOpened(gap, state.propagation.acceptedNsOr(state.progress.entryTimeNs()));
        }
    }

    /** Returns false if it was open already. */
    boolean openForNewSequence(String source, String session, long sinceNs) {
        Phrase input = Phrase.of(Wording.GAP, ofNewSequence(session));
        boolean isNew = state.doubts.ofGaps.all().stream()
                .noneMatch(gap -> gap.stored().input().equals(input));
        open(source, ofNewSequence(session), Phrase.of(Wording.RENUMBERED_SESSION, source, secondOf(sinceNs)));
        return isNew;
    }

    static String ofNewSequence(String session) {
        return named("reset-", session);
    }

    public static String named(String prefix, String session) {
        String gap = prefix + session;
        return gap.substring(0, Math.min(gap.length(), Limits.MAX_NAME_LENGTH));
    }

    static Instant secondOf(long timeNs) {
        return Instant.EPOCH.plusNanos(timeNs).truncatedTo(ChronoUnit.SECONDS);
    }

    private static StoredReason reason(String gap, Phrase cause) {
        return StoredReason.of(CAUSE).withInput(Phrase.of(Wording.GAP, gap)).withDetail(cause);
    }

    private BitSet accountsOf(String source) {
        BitSet owned = new BitSet();
        state.sessions
                .declared
                .withExtensions(source)
                .flatMapToInt(each -> state.reports.accountsOf(each).stream())
                .filter(state.ownership::owns)
                .forEach(owned::set);
        if (flagsEveryAccount()) {
            definedAccounts().filter(account -> mayTrade(source, account)).forEach(owned::set);
        }
        return owned;
    }

    private boolean mayTrade(String source, int account) {
        return state.sessions.declared.mayTrade(source, account);
    }

    /** Brings the open flags up to date with new lists of accounts. A gap keeps the accounts that it has flagged already. */
    void afterDeclared() {
        flagEveryAccount();
        for (AccountDoubts.Open doubt : List.copyOf(state.doubts.onAccounts.all())) {
            Phrase input = doubt.stored().input();
            if (doubt.stored().cause() == Reason.Cause.UNLISTED_ACCOUNT
                    && state.sessions.declared.latest().sessions().stream()
                            .map(SessionDeclarations.Declaration::source)
                            .noneMatch(source -> input.equals(Phrase.of(Wording.SOURCE_OF_TRADE, source))
                                    && !mayTrade(source, doubt.account()))) {
                state.doubts.end(doubt.account(), Reason.Cause.UNLISTED_ACCOUNT, input);
            }
        }
    }

    private IntStream definedAccounts() {
        return IntStream.range(0, state.names.accounts().size()).filter(state.accounts::isDefined);
    }

    /** For the gaps that are open when version 5 takes effect. */
    public void flagEveryAccount() {
        definedAccounts().forEach(this::afterDefined);
    }

    private boolean flagsEveryAccount() {
        return state.versions.has(RuleChange.GAPS_FLAG_EVERY_ACCOUNT);
    }

    /** Follows each definition of an account that is saved. */
    public void afterDefined(int account) {
        if (flagsEveryAccount()) {
            state.doubts.ofGaps.join(source -> mayTrade(source, account), account);
        }
    }

    /** There is also a doubt under the empty name, from which an account that first trades later takes its own. */
    private Verdict openOnEachAccount(String source, StoredReason reason) {
        if (!state.doubts.raise(state.names.accounts().intern(""), reason, Awaited.gapsOf(source))) {
            return Verdict.DUPLICATE;
        }
        accountsOf(source).stream().forEach(account -> state.doubts.raise(account, reason));
        return Verdict.SAVED;
    }

    /** Follows each execution that is saved. */
    public void afterSaved(String sourceOfTrade, int account) {
        String source = state.sessions.declared.sessionSourceOf(sourceOfTrade);
        if (!mayTrade(source, account)) {
            state.doubts.raise(
                    account,
                    StoredReason.of(Reason.Cause.UNLISTED_ACCOUNT)
                            .withInput(Phrase.of(Wording.SOURCE_OF_TRADE, source)));
        }
        if (!state.doubts.ofGaps.isEmpty()) {
            state.doubts.ofGaps.join(source::equals, account);
        }
        if (state.doubts.onAccounts.awaitedExecIds().isEmpty()) {
            return;
        }
        for (AccountDoubts.Open gap : state.doubts.onAccounts.awaiting(Awaited.gapsOf(source))) {
            state.doubts.raise(account, gap.stored());
        }
    }

    /** It may have waited at a paused node, or in another shard's outbox. */
    public Verdict dismiss(GapDismissal dismissal, long stamp) {
        String gap = dismissal.gap();
        long nowNs = state.progress.entryTimeNs();
        long givenNs = dismissal.statedAtNs() > 0 ? dismissal.statedAtNs() : Long.MAX_VALUE;
        if ((stamp != Records.UNSTAMPED && state.stamps.hasOpenedSinceStamp(gap, stamp))
                || state.stamps.hasOpenedBetween(
                        gap, Math.min(givenNs, state.propagation.acceptedNsOr(nowNs)), nowNs)) {
            return Verdict.refused("the gap opened after this dismissal was given");
        }
        // Nothing says which shard is right, so one that was not recovered flags them too.
        GapDismissal.exceptedBy(dismissal)
                .forEach(name -> state.disputes.mayDifferBetweenShards(name, Wording.EXCEPTED_FROM_RECOVERY));
        if (state.recoveries.dismiss(gap)) {
            state.stamps.gapClosed(gap);
            return Verdict.SAVED;
        }
        state.sessions.dismissed(gap);
        new ReportsWithNoAccount(state).dismissed(gap);
        return close(gap);
    }

    /** Ends the gap, unless it is also open for another cause. */
    void closeIfOnlyFor(String gap, Phrase cause) {
        StoredReason only = reason(gap, cause);
        if (state.doubts.ofGaps.all().stream()
                .map(GapDoubts.Open::stored)
                .allMatch(open -> open.equals(only) || !open.input().equals(only.input()))) {
            close(gap);
        }
    }

    Verdict close(String gap) {
        state.stamps.gapClosed(gap);
        Phrase input = Phrase.of(Wording.GAP, gap);
        List<AccountDoubts.Open> open = state.doubts.onAccounts.all().stream()
                .filter(doubt -> doubt.stored().input().equals(input))
                .toList();
        open.forEach(doubt -> state.doubts.end(doubt.account(), CAUSE, input));
        return state.doubts.ofGaps.end(input) || !open.isEmpty() ? Verdict.SAVED : Verdict.DUPLICATE;
    }
}
