package org.shortfall.ledger.backoffice.flags;

import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.bookings.Suspense;
import org.shortfall.ledger.backoffice.definitions.UncheckedTerms;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.ledger.doubts.Awaited;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.identity.IdentityMatch;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.reports.Rank;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Amendment;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Delivery;
import org.shortfall.model.Dismissal;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionAlias;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.NumberedId;
import org.shortfall.model.OrderFill;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.Report;
import org.shortfall.model.ReportId;
import org.shortfall.model.ReportedFigures;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Side;
import org.shortfall.model.TermsDismissal;
import org.shortfall.model.Trade;
import org.shortfall.model.UnbookedAmendment;
import org.shortfall.model.UnbookedReport;
import org.shortfall.protocol.Original;

/** Opens the doubt about a report that could not be booked, and ends an account's doubts by a booking or a dismissal. */
public final class Unbooked {
    /** In place of the fingerprint of an input that was dismissed without being booked. */
    private static final long DISMISSED = 0x6469736D69737365L;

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
            ReportedFigures figures =
                    state.versions.has(RuleChange.REJECTED_REPORTS_KEEP_THEIR_FIGURES) ? report.figures() : null;
            awaited = Awaited.execution(report.source(), report.execId(), report.tradeDate(), report.side())
                    .stating(figures);
            Kept kept = keptFor(report);
            if (figures != null && kept instanceof Kept.Root root && isAnother(figures, root.original(), true)) {
                return state.doubts.raise(account, besideAnother(reason, figures)) ? Verdict.SAVED : Verdict.DUPLICATE;
            } else if (figures != null && kept == null && awaitsOnlyOthers(account, awaited, figures)) {
                reason = reason.withDetail(Wording.REPORTED_AS, reason.detail(), figures.inWords());
            } else if (kept != null || (!isOfOrder && doubts.knows(account, reason.cause(), reason.input()))) {
                return Verdict.DUPLICATE;
            }
        }
        if (!state.doubts.raise(account, reason, awaited)) {
            return Verdict.DUPLICATE;
        }
        if (report.account().isEmpty()) {
            new ReportsWithNoAccount(state).afterRaised(report.source());
        }
        return Verdict.SAVED;
    }

    /** Whether reports with this identity were rejected before, and each was of another trade. */
    private boolean awaitsOnlyOthers(int account, Awaited report, ReportedFigures figures) {
        List<AccountDoubts.Open> earlier = doubts.awaiting(report).stream()
                .filter(doubt -> doubt.account() == account)
                .toList();
        return !earlier.isEmpty()
                && earlier.stream()
                        .allMatch(doubt ->
                                figuresOf(doubt).filter(figures::contradict).isPresent());
    }

    private static Optional<ReportedFigures> figuresOf(AccountDoubts.Open doubt) {
        return Optional.ofNullable(doubt.awaited()).map(Awaited::figures);
    }

    /** @param byContract false for a file's row, by which an operator books a report that named its contract wrongly */
    private boolean isAnother(ReportedFigures rejected, Trade booked, boolean byContract) {
        InstrumentNames names = state.names.instruments();
        int id = names.id(booked);
        if (rejected.contradict(ReportedFigures.ofSizeAndPrice(booked))) {
            return true;
        } else if (!byContract || !state.instruments.isListed(id)) {
            return false;
        }
        Instrument terms = state.adjustments.of(id).termsAt(booked.timeNs(), state.instruments.given(id));
        int named = names.idAt(rejected.symbol(), booked.timeNs());
        // A symbol of another kind may be the contract's root or its underlying.
        return rejected.contradict(terms)
                || (state.instruments.isListed(named)
                        && names.survivor(named) != names.survivor(id)
                        && state.instruments.get(named).terms().kind() == terms.kind());
    }

    private static StoredReason besideAnother(StoredReason rejected, ReportedFigures figures) {
        return rejected.withDetail(Wording.EXEC_ID_OF_ANOTHER, rejected.detail(), figures.inWords());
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

    /** Follows each input that comes as a record. */
    public void judged(Input input, Verdict verdict, boolean isOfDropCopy) {
        if (doubts.awaitedExecIds().isEmpty()
                || (verdict.isUnsureRepeat() && state.versions.has(RuleChange.ONLY_SURE_REPEATS_END_DOUBTS))) {
            return;
        }
        if (input instanceof Execution trade && verdict.holds()) {
            setOthersApart(trade, isOfDropCopy || verdict.outcome() == Outcome.DUPLICATE);
        }
        switch (input) {
            case Report report -> judged(report.id(), report.account(), verdict.outcome());
            case ExecutionAlias alias -> judged(alias.id(), alias.account(), verdict.outcome());
            case CashMovement cash when awaitsNumbers() -> judged(cash.id(), cash.account(), verdict.outcome());
            case Delivery delivery when awaitsNumbers() -> judged(delivery.id(), delivery.account(), verdict.outcome());
            default -> {}
        }
        if (input instanceof Amendment.OfExecution amendment) {
            judged(amendment, verdict.outcome());
        }
    }

    /** A rejected report of another trade can no longer be booked under this identity, so only a dismissal ends its doubt. */
    private void setOthersApart(Execution booked, boolean byContract) {
        for (AccountDoubts.Open doubt : doubts.awaiting(booked.id())) {
            ReportedFigures figures = figuresOf(doubt).orElse(null);
            if (isOf(doubt, booked.account()) && figures != null && isAnother(figures, booked, byContract)) {
                close(doubt);
                state.doubts.raise(doubt.account(), besideAnother(doubt.stored(), figures));
            }
        }
    }

    /** Follows each fill of a batch that met all the rules, and was saved. */
    public void savedNumber(int source, long sequence, int account) {
        if (doubts.awaitsNumber(sequence) && awaitsNumbers()) {
            judged(
                    new NumberedId(state.names.sources().name(source), sequence),
                    state.names.accounts().name(account),
                    Outcome.SAVED);
        }
    }

    private boolean awaitsNumbers() {
        return state.versions.has(RuleChange.REFUSED_NUMBERS_ARE_AWAITED);
    }

    private boolean isOf(AccountDoubts.Open doubt, String owner) {
        String account = state.names.accounts().name(doubt.account());
        return account.isEmpty() || account.equals(owner);
    }

    /** It may have been made some days after its trade. */
    private void judged(Amendment.OfExecution amendment, Outcome outcome) {
        ExecutionId id = amendment.id();
        for (int days = 0;
                days <= ExecutionId.MOST_DAYS_BACK && !doubts.awaitedExecIds().isEmpty();
                days++) {
            LocalDate madeOn = id.tradeDate().plusDays(days);
            Awaited same = Awaited.amendment(id.source(), id.execId(), madeOn, id.tradeDate(), id.side());
            end(doubts.awaiting(same), id.account(), outcome);
        }
    }

    /** Ends the doubts that wait for this identity, if the outcome shows that it is booked. */
    public void judged(ReportId id, String owner, Outcome outcome) {
        end(doubts.awaiting(id), owner, outcome);
    }

    private void end(List<AccountDoubts.Open> awaiting, String owner, Outcome outcome) {
        for (AccountDoubts.Open doubt : awaiting) {
            boolean isBooked = outcome == Outcome.SAVED
                    || (outcome == Outcome.DUPLICATE && doubt.stored().cause() == Reason.Cause.REJECTED_REPORT);
            if (isBooked && doubt.position() < state.progress.position() && isOf(doubt, owner)) {
                close(doubt);
                new ReportsWithNoAccount(state).afterClosed(doubt);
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
        ended.forEach(new ReportsWithNoAccount(state)::afterClosed);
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
        if (awaited.isNumbered()) {
            keepNumber(name, doubt.account());
            return;
        }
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

    private void keepNumber(Awaited.Name name, int account) {
        int source = state.names.sources().id(name.source());
        if (awaitsNumbers()
                && source != Names.UNKNOWN
                && state.identities.judge(source, name.sequence(), DISMISSED) == IdentityMatch.NEW) {
            state.identities.save(source, name.sequence(), DISMISSED, Original.NO_TIME, account);
        }
    }

    public Verdict dismiss(TermsDismissal dismissal) {
        return state.suspense.drop(dismissal) ? Verdict.SAVED : Verdict.DUPLICATE;
    }

    private void close(AccountDoubts.Open doubt) {
        doubts.close(doubt);
        state.doubts.accountChanged(doubt.account());
    }
}
