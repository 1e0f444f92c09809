package org.shortfall.ledger.backoffice.flags;

import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.bookings.Suspense;
import org.shortfall.ledger.backoffice.definitions.UncheckedTerms;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.ledger.doubts.Awaited;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Amendment;
import org.shortfall.model.Dismissal;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportId;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Side;
import org.shortfall.model.TermsDismissal;
import org.shortfall.model.Trade;
import org.shortfall.model.UnbookedAmendment;
import org.shortfall.model.UnbookedReport;

/** Opens the doubt about a report that could not be booked, and ends an account's doubts by a booking or a dismissal. */
public final class Unbooked {
    private final Sections state;
    private final AccountDoubts doubts;

    public Unbooked(Sections state) {
        this.state = state;
        doubts = state.doubts.onAccounts;
    }

    public Verdict report(UnbookedReport report) {
        state.names.sources().intern(report.source());
        int account = state.names.accounts().intern(report.account());
        StoredReason reason = StoredReason.of(Reason.Cause.REJECTED_REPORT)
                .withInstrument(report.instrument())
                .withInput(Phrase.ofExecution(report.source(), report.execId(), report.side(), report.tradeDate()))
                .withDetail(Phrase.value(report.cause()));
        Awaited awaited = null;
        if (!report.execId().isEmpty()) {
            // Each of an order's summaries awaits the same name.
            boolean isOfOrder = knowsEveryName() && report.execId().startsWith(OrderFill.LEGS_OF);
            if (keptFor(report) != null || (!isOfOrder && doubts.knows(account, reason.cause(), reason.input()))) {
                return Verdict.DUPLICATE;
            }
            awaited = Awaited.execution(report.source(), report.execId(), report.tradeDate(), report.side());
        }
        return state.doubts.raise(account, reason, awaited) ? Verdict.SAVED : Verdict.DUPLICATE;
    }

    public Verdict report(UnbookedAmendment amendment) {
        UnbookedReport report = amendment.report();
        state.names.sources().intern(report.source());
        int account = state.names.accounts().intern(report.account());
        Phrase named = Phrase.ofExecution(report.source(), report.execId(), report.side(), report.tradeDate());
        StoredReason reason = StoredReason.of(Reason.Cause.REJECTED_REPORT)
                .withInstrument(report.instrument())
                .withInput(Phrase.of(Wording.AMENDMENT, named, amendment.content()))
                .withDetail(Phrase.value(report.cause()));
        Kept kept = keptFor(report);
        boolean isBooked = kept instanceof Kept.Orphan || (kept instanceof Kept.Link link && !link.isAlias());
        if (isBooked || doubts.knows(account, reason.cause(), reason.input())) {
            return Verdict.DUPLICATE;
        }
        LocalDate madeOn = report.tradeDate() == null ? amendment.madeOn() : report.tradeDate();
        Awaited awaited = report.execId().isEmpty() || madeOn == null
                ? null
                : Awaited.amendment(report.source(), report.execId(), madeOn, report.tradeDate(), report.side());
        return state.doubts.raise(account, reason, awaited) ? Verdict.SAVED : Verdict.DUPLICATE;
    }

    /**
     * What has been booked after all, by another site's gateway or by an operator. That can be checked only if the
     * report's whole identity is known.
     */
    private @Nullable Kept keptFor(UnbookedReport report) {
        ExecutionId id = idOf(report.source(), report.tradeDate(), report.execId(), report.account(), report.side());
        return id == null ? null : state.reports.get(id);
    }

    private static @Nullable ExecutionId idOf(
            String source, @Nullable LocalDate date, String execId, String account, @Nullable Side side) {
        try {
            return date == null || side == null ? null : new ExecutionId(source, date, execId, account, side);
        } catch (InvalidInputException notAnIdentity) {
            return null;
        }
    }

    private boolean knowsEveryName() {
        return state.versions.has(RuleChange.EVERY_NAME_OF_A_TRADE);
    }

    /** Follows each bust or correction that comes as a record. It may have been made some days after its trade. */
    public void judged(Amendment.OfExecution amendment, Outcome outcome) {
        ExecutionId id = amendment.id();
        for (int days = 0;
                days <= ExecutionId.MOST_DAYS_BACK && !doubts.awaitedExecIds().isEmpty();
                days++) {
            LocalDate madeOn = id.tradeDate().plusDays(days);
            Awaited same = Awaited.amendment(id.source(), id.execId(), madeOn, id.tradeDate(), id.side());
            end(doubts.awaiting(same), id.account(), outcome);
        }
    }

    /** Follows each report or alias that comes as a record. */
    public void judged(ReportId id, String owner, Outcome outcome) {
        end(doubts.awaiting(id), owner, outcome);
    }

    private void end(List<AccountDoubts.Open> awaiting, String owner, Outcome outcome) {
        for (AccountDoubts.Open doubt : awaiting) {
            String account = state.names.accounts().name(doubt.account());
            boolean isBooked = outcome == Outcome.SAVED
                    || (outcome == Outcome.DUPLICATE && doubt.stored().cause() == Reason.Cause.REJECTED_REPORT);
            if (isBooked
                    && doubt.position() < state.progress.position()
                    && (account.isEmpty() || account.equals(owner))) {
                close(doubt);
            }
        }
    }

    /** A dismissed input keeps its identity, so a resend of it is a repeat. */
    public Verdict dismiss(Dismissal dismissal) {
        int account = state.names.accounts().id(dismissal.account());
        if (account == Names.UNKNOWN) {
            return Verdict.refused("there is no account " + dismissal.account());
        }
        if (dismissal.position() >= state.progress.position()) {
            return Verdict.refused("the account's shard has not reached position " + dismissal.position());
        }
        List<AccountDoubts.Open> ended = doubts.raisedAt(dismissal.position()).stream()
                .filter(doubt ->
                        doubt.account() == account && doubt.stored().cause().isDismissible())
                .toList();
        ended.forEach(this::close);
        ended.forEach(doubt -> keepIdentity(doubt, dismissal.account()));
        boolean leftAGap = state.doubts.ofGaps.dismiss(account, gap -> gap.position() == dismissal.position());
        if (leftAGap) {
            state.doubts.ownDoubtsChanged(account);
        }
        Suspense.Waiting waiting = state.suspense.at(account, dismissal.position());
        Input dropped = state.suspense.drop(account, dismissal.position());
        if (waiting != null) {
            new UncheckedTerms(state).withdrawn(waiting);
        }
        if (dropped instanceof Trade trade) {
            // It counts as busted, or a later bust would book the opposite of something that was never booked.
            Trade original = state.reports.get(trade.id()) instanceof Kept.Root root ? root.original() : trade;
            state.reports.put(trade.id(), new Kept.Root(original, null, Rank.ORIGINAL));
        }
        return dropped != null || leftAGap || !ended.isEmpty() ? Verdict.SAVED : Verdict.DUPLICATE;
    }

    /** The trade may have been booked by hand, so a later copy of the report is a conflict, and books nothing. */
    private void keepIdentity(AccountDoubts.Open doubt, String account) {
        Awaited awaited = doubt.awaited();
        if (!knowsEveryName() || awaited == null || doubt.stored().cause() != Reason.Cause.REJECTED_REPORT) {
            return;
        }
        Awaited.Name name = awaited.name();
        ExecutionId id = idOf(name.source(), awaited.tradeDate(), name.execId(), account, awaited.side());
        if (id == null || id.execId().startsWith(OrderFill.LEGS_OF) || state.reports.get(id) != null) {
            return;
        }
        try {
            id.requireNotFuture(state.calendar.bodyNs());
            state.reports.requireRoom(id);
        } catch (InvalidInputException refusedAnyway) {
            return;
        }
        state.reports.put(id, new Kept.Note(new byte[0]));
    }

    public Verdict dismiss(TermsDismissal dismissal) {
        return state.suspense.drop(dismissal) ? Verdict.SAVED : Verdict.DUPLICATE;
    }

    private void close(AccountDoubts.Open doubt) {
        doubts.close(doubt);
        state.doubts.accountChanged(doubt.account());
    }
}
