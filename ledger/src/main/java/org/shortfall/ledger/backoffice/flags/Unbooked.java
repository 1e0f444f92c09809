package org.shortfall.ledger.backoffice.flags;

import java.time.LocalDate;
import java.util.List;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.ledger.doubts.Awaited;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Dismissal;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportId;
import org.shortfall.model.Side;
import org.shortfall.model.TermsDismissal;
import org.shortfall.model.Trade;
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
            if (isBooked(report) || doubts.knows(account, reason.cause(), reason.input())) {
                return Verdict.DUPLICATE;
            }
            awaited = Awaited.execution(report.source(), report.execId(), report.tradeDate(), report.side());
        }
        return state.doubts.raise(account, reason, awaited) ? Verdict.SAVED : Verdict.DUPLICATE;
    }

    /**
     * Whether the report has been booked after all, by another site's gateway or by an operator. That can be checked
     * only if its whole identity is known.
     */
    private boolean isBooked(UnbookedReport report) {
        LocalDate date = report.tradeDate();
        Side side = report.side();
        if (date == null || side == null) {
            return false;
        }
        try {
            return state.reports.get(new ExecutionId(report.source(), date, report.execId(), report.account(), side))
                    != null;
        } catch (InvalidInputException notAnIdentity) {
            return false;
        }
    }

    /** Follows each report or alias that comes as a record. */
    public void judged(ReportId id, String owner, Outcome outcome) {
        for (AccountDoubts.Open doubt : doubts.awaiting(id)) {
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
        boolean leftAGap = state.doubts.ofGaps.dismiss(account, gap -> gap.position() == dismissal.position());
        if (leftAGap) {
            state.doubts.ownDoubtsChanged(account);
        }
        Input dropped = state.suspense.drop(account, dismissal.position());
        if (dropped instanceof Trade trade) {
            // It counts as busted, or a later bust would book the opposite of something that was never booked.
            Trade original = state.reports.get(trade.id()) instanceof Kept.Root root ? root.original() : trade;
            state.reports.put(trade.id(), new Kept.Root(original, null, Rank.ORIGINAL));
        }
        return dropped != null || leftAGap || !ended.isEmpty() ? Verdict.SAVED : Verdict.DUPLICATE;
    }

    public Verdict dismiss(TermsDismissal dismissal) {
        return state.suspense.drop(dismissal) ? Verdict.SAVED : Verdict.DUPLICATE;
    }

    private void close(AccountDoubts.Open doubt) {
        doubts.close(doubt);
        state.doubts.accountChanged(doubt.account());
    }
}
