package org.shortfall.ledger.backoffice.definitions;

import static java.util.Objects.requireNonNullElse;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.bookings.Suspense;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.AccountDoubts;
import org.shortfall.ledger.doubts.Awaited;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.reports.Kept;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.NumberedId;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.StatedTerms;
import org.shortfall.model.Trade;
import org.shortfall.model.naming.Claims;
import org.shortfall.model.naming.Conditions;
import org.shortfall.protocol.NameSpace;

/** Compares what a report stated of an undefined instrument with the definition that lets its fill out of suspense. */
public record UncheckedTerms(Sections state) {
    private static final Pattern SEQUENCE = Pattern.compile("[1-9][0-9]{0,17}");

    public Verdict take(StatedTerms stated) {
        if (state.versions.has(RuleChange.CLAIMS_END_WITH_THEIR_TRADES)
                && stated.forOneTrade()
                && isWithdrawn(stated)) {
            return new Verdict(Outcome.DUPLICATE, StatedTerms.WITHDRAWN);
        }
        String terms = requireNonNullElse(stated.longTerms(), stated.terms());
        StoredReason reason = StoredReason.of(Reason.Cause.CHANGED_TERMS)
                .withInput(stated.id())
                .withDetail(Wording.STATED_TERMS, terms)
                .withInstrument(stated.instrument());
        boolean isNew = state.doubts.raise(
                state.names.accounts().intern(stated.account()),
                reason,
                state.versions.has(RuleChange.LATE_DEFINITIONS_MEET_EVERY_CHECK) && Conditions.areIn(terms)
                        ? Awaited.definedFor(stated.account(), stated.instrument())
                        : Awaited.definedAs(terms, stated.instrument()));
        compare(stated.account(), stated.instrument());
        return isNew ? Verdict.SAVED : Verdict.DUPLICATE;
    }

    /** Whether the claim is for a repeat of a trade that has since been busted, or corrected to another instrument. */
    private boolean isWithdrawn(StatedTerms stated) {
        ExecutionId id = stated.id();
        if (state.names.sources().id(id.source()) == Names.UNKNOWN
                || state.names.accounts().id(id.account()) == Names.UNKNOWN) {
            return false;
        }
        Kept kept = state.reports.get(id);
        // The claim of a numbered fill has that number in place of an ExecID.
        if (kept == null && SEQUENCE.matcher(id.execId()).matches()) {
            kept = state.reports.get(new NumberedId(id.source(), Long.parseLong(id.execId())));
        }
        return kept instanceof Kept.Root(Trade original, Trade booked, var _)
                && original.account().equals(id.account())
                && original.instrument().equals(stated.instrument())
                && (booked == null || !booked.instrument().equals(stated.instrument()));
    }

    /** Follows the placing of an input that waited. */
    public void released(Input input) {
        if (input instanceof Trade || state.versions.has(RuleChange.CLAIMS_FOLLOW_THEIR_ROWS)) {
            instrumentOf(input).ifPresent(instrument -> compare(((Input.ForAccount) input).account(), instrument));
        }
    }

    /** Follows a bust, a correction or a dismissal. A claim comes ahead of its rows, so a later one is for a row that is still to come. */
    public void withdrawn(Suspense.Waiting waiting) {
        Optional<String> instrument = instrumentOf(waiting.input());
        if (instrument.isEmpty()
                || waiting.need().space() != NameSpace.INSTRUMENT
                || !state.versions.has(RuleChange.CLAIMS_FOLLOW_THEIR_ROWS)) {
            return;
        }
        int account = state.names.accounts().id(((Input.ForAccount) waiting.input()).account());
        List<AccountDoubts.Open> claims = state.doubts.onAccounts.allOf(account).stream()
                .filter(doubt -> doubt.position() < waiting.position() && isClaimOf(doubt.awaited(), instrument.get()))
                .toList();
        if (claims.isEmpty()) {
            return;
        }
        boolean othersWait = state.suspense
                .inputsOf(account)
                .map(UncheckedTerms::instrumentOf)
                .anyMatch(instrument::equals);
        // Each FIX report has its own. The oldest of those alike stands for the rest, which an older row could not end.
        Set<Phrase> kept = new HashSet<>();
        claims.stream()
                .sorted(Comparator.comparingLong(AccountDoubts.Open::position))
                .filter(claim -> !(othersWait && kept.add(claim.stored().detail())))
                .forEach(this::end);
    }

    private static boolean isClaimOf(@Nullable Awaited awaited, String instrument) {
        return awaited != null
                && (awaited.equals(Awaited.definedAs(awaited.name().source(), instrument))
                        || awaited.equals(Awaited.definedFor(awaited.name().source(), instrument)));
    }

    private static Optional<String> instrumentOf(Input input) {
        return switch (input) {
            case Trade trade -> Optional.of(trade.instrument());
            case OpeningPosition opening -> Optional.of(opening.instrument());
            default -> Optional.empty();
        };
    }

    private void end(AccountDoubts.Open doubt) {
        state.doubts.end(doubt.account(), doubt.stored().cause(), doubt.stored().input());
    }

    private void compare(String account, String instrument) {
        Instrument defined = state.instruments.defined(instrument);
        if (defined == null) {
            return;
        }
        Claims.metBy(defined)
                .flatMap(terms -> state.doubts.onAccounts.awaiting(Awaited.definedAs(terms, instrument)).stream())
                .forEach(this::end);
        Map<String, Boolean> areMet = new HashMap<>();
        for (AccountDoubts.Open doubt : state.doubts.onAccounts.awaiting(Awaited.definedFor(account, instrument))) {
            String words = doubt.stored().detail().arguments().getFirst().value();
            if (areMet.computeIfAbsent(words, _ -> Conditions.areMet(words, instrument, state.instruments::defined))) {
                end(doubt);
            }
        }
    }
}
