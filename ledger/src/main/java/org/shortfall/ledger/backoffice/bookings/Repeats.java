package org.shortfall.ledger.backoffice.bookings;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.core.Question;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.identity.Identities;
import org.shortfall.ledger.identity.IdentityMatch;
import org.shortfall.ledger.identity.StatedTime;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Amendment;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Decimals;
import org.shortfall.model.Delivery;
import org.shortfall.model.ExecutionCorrection;
import org.shortfall.model.Fill;
import org.shortfall.model.FillCorrection;
import org.shortfall.model.Input;
import org.shortfall.model.NumberedId;
import org.shortfall.model.Outcome;
import org.shortfall.model.Reason;
import org.shortfall.model.ReportId;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;
import org.shortfall.model.Trade;

/** The verdicts on inputs whose identity is taken, and on amendments whose original is not at hand. */
public final class Repeats {
    private static final String NOT_COMPARED = "could not compare it with the original, which the shard no longer has";
    private static final String AT_ANOTHER_TIME =
            "it was saved before with another time: if it is a new one, send it under a new number";
    private static final String WITH_NO_TIME =
            "its number was saved before with these figures, and it has no time to show that it is a copy: give every row its time. If it is a new one, send it under a new number";

    private final Sections state;
    private final Identities identities;

    public Repeats(Sections state) {
        this.state = state;
        identities = state.identities;
    }

    /** For a fill or a cash movement that is not new. */
    public Verdict of(IdentityMatch seen, NumberedId id, long fingerprint, Input.ForAccount input) {
        return switch (seen) {
            case NEW -> throw new IllegalArgumentException(id + " is no repeat");
            case SAME -> Verdict.DUPLICATE;
            case REDATED -> redated(id, input);
            case DIFFERENT -> conflict(id, input);
            case ELSEWHERE ->
                state.versions.has(RuleChange.TAKEN_NUMBERS_CONFLICT) ? conflict(id, input) : Verdict.DUPLICATE;
            case INDEXED -> unproved(NOT_COMPARED, question(id, fingerprint, input));
            case UNKNOWN -> unchecked(id, input);
            case CLOSED -> ofClosedSource(id, fingerprint, input);
        };
    }

    /** The input may be a real trade under a reused identity, so its account is in doubt until an operator has looked. */
    Verdict conflict(ReportId id, Input.ForAccount input) {
        state.doubts.raise(accountOf(input), wholeReason(Reason.Cause.CONFLICT, id, input));
        return Verdict.CONFLICT;
    }

    /** A copy of a saved input can arrive after its sender has closed the source, and then nothing is missing. */
    Verdict ofClosedSource(ReportId id, long fingerprint, Input.ForAccount input) {
        Verdict refusal = Verdict.closed(id.source());
        return id instanceof NumberedId number
                        && identities.hasJustSaved(
                                state.names.sources().id(id.source()), number.sequence(), fingerprint, stated(input))
                ? refusal
                : refuse(id, input, refusal);
    }

    /** The input is sound, and the shard has no place for it. So its account lacks it, unless a statement has had it since. */
    public Verdict refuse(ReportId id, Input.ForAccount input, Verdict refusal) {
        int account = accountOf(input);
        boolean isCovered = switch (input) {
            case Trade trade -> state.cutOffs.coversTrade(account, state.tradeDates.placedByCutOffs(account, trade));
            case ExecutionCorrection correction -> state.cutOffs.coversTrade(account, correction.timeNs());
            case Delivery delivery -> state.cutOffs.coversTrade(account, delivery.timeNs());
            case CashMovement cash -> cash.timeNs() != 0 && state.cutOffs.coversCash(account, cash.timeNs());
            default -> false;
        };
        if (!isCovered && state.versions.has(RuleChange.REFUSED_TRADES_FLAGGED)) {
            StoredReason reason = wholeReason(Reason.Cause.REJECTED_REPORT, id, input);
            Wording why = isClosed(id) || (input instanceof Amendment amendment && isClosed(amendment.target()))
                    ? Wording.OF_CLOSED_SOURCE
                    : refusal.equals(Trades.TOO_OLD)
                            ? Wording.BEFORE_MANY_SPLITS
                            : refusal.equals(Suspense.FULL) ? Wording.FOUND_SUSPENSE_FULL : Wording.OF_DATE_NOT_KEPT;
            state.doubts.raiseUntilBooked(account, reason.withDetail(why, reason.detail()), id);
        }
        return refusal;
    }

    private boolean isClosed(ReportId id) {
        return identities.isClosed(state.names.sources().intern(id.source()));
    }

    /** Leaves the amendment to be journaled again with its original. */
    Verdict askFor(Amendment.OfFill amendment, long fingerprint) {
        return new Verdict(Outcome.REFUSED, NOT_COMPARED, question(amendment.target(), fingerprint, amendment));
    }

    Verdict unchecked(Amendment.OfFill amendment) {
        StoredReason reason = wholeReason(Reason.Cause.UNCHECKED_BUST, amendment.id(), amendment);
        state.doubts.raiseUntilBooked(accountOf(amendment), reason, amendment.id());
        return Verdict.refused(NOT_COMPARED + ", so nothing was undone: book the difference as a new fill");
    }

    /** It may be a new trade under an old number. */
    Verdict unchecked(NumberedId id, Input.ForAccount input) {
        if (state.versions.has(RuleChange.UNCHECKED_REPEATS_FLAGGED)) {
            state.doubts.raise(accountOf(input), wholeReason(Reason.Cause.UNCHECKED_REPEAT, id, input));
        }
        return unproved(NOT_COMPARED, null);
    }

    /** A sender takes {@code duplicate} to mean that its input is booked, so that outcome needs proof. */
    private Verdict unproved(String reason, @Nullable Question question) {
        return state.versions.has(RuleChange.ONLY_PROVED_COPIES_ARE_DUPLICATES)
                ? new Verdict(Outcome.CONFLICT, Outcome.POSSIBLE_COPY + reason, question)
                : new Verdict(Outcome.DUPLICATE, reason, question);
    }

    /** It has its original's figures and another time, so its source's numbers may have started again. */
    private Verdict redated(NumberedId id, Input.ForAccount input) {
        StoredReason reason = withWholeContent(Reason.Cause.UNCHECKED_REPEAT, id, input);
        if (stated(input).isUndated()) {
            state.doubts.raise(accountOf(input), reason.withDetail(Wording.REPEATED_WITH_NO_TIME, reason.detail()));
            return unproved(WITH_NO_TIME, null);
        }
        Instant time = Times.toInstant(stated(input).timeNs());
        state.doubts.raise(accountOf(input), reason.withDetail(Wording.AT_ANOTHER_TIME, reason.detail(), time));
        return unproved(AT_ANOTHER_TIME, null);
    }

    private int accountOf(Input.ForAccount input) {
        return state.names.accounts().id(input.account());
    }

    /** The reason holds the content, so that a dismissal silences only repeats of the input that the operator saw. */
    private StoredReason wholeReason(Reason.Cause cause, ReportId id, Input input) {
        StoredReason reason = withWholeContent(cause, id, input);
        StatedTime stated = stated(input);
        return stated.isUndated() || stated.timeNs() == 0 || !state.versions.has(RuleChange.REASONS_HOLD_WHOLE_INPUTS)
                ? reason
                : reason.withDetail(Wording.DATED, reason.detail(), Times.toInstant(stated.timeNs()));
    }

    private StoredReason withWholeContent(Reason.Cause cause, ReportId id, Input input) {
        StoredReason reason = reason(cause, id, input);
        if (!state.versions.has(RuleChange.REASONS_HOLD_WHOLE_INPUTS)) {
            return reason;
        }
        return switch (input) {
            case Delivery delivery -> reason.withInstrument(delivery.option()).withDetail(contentOf(delivery));
            case Amendment.OfFill amendment ->
                reason.withInstrument(amendment.fill().instrument())
                        .withDetail(Wording.RESTATING, reason.detail(), contentOf(amendment.fill()));
            case ExecutionCorrection correction -> reason.withInstrument(correction.instrument());
            default -> reason;
        };
    }

    private static Phrase contentOf(Delivery delivery) {
        Phrase contracts = Phrase.of(
                delivery.contracts().signum() > 0 ? Wording.EXERCISE : Wording.ASSIGNMENT,
                delivery.contracts().abs());
        return delivery.book().isEmpty() ? contracts : Phrase.of(Wording.IN_BOOK, contracts, delivery.book());
    }

    /** It names an input by its identity and its main figures. */
    public static StoredReason reason(Reason.Cause cause, ReportId id, Input input) {
        StoredReason reason = StoredReason.of(cause).withInput(id);
        return switch (input) {
            case Trade trade -> reason.withInstrument(trade.instrument()).withDetail(contentOf(trade));
            case CashMovement cash ->
                reason.withDetail(
                        Wording.CASH, cash.amount().stripTrailingZeros().toPlainString(), cash.currency());
            case FillCorrection correction ->
                reason.withDetail(
                        Wording.CORRECTION,
                        correction.target(),
                        correction.exactQuantity(),
                        Decimals.format(correction.price()));
            case ExecutionCorrection correction ->
                reason.withDetail(
                        Wording.CORRECTION,
                        correction.refExecId(),
                        correction.exactSize(),
                        Decimals.format(correction.price()));
            case Amendment bust -> reason.withDetail(Wording.BUST, bust.target());
            default -> reason;
        };
    }

    private static Phrase contentOf(Trade trade) {
        String price = Decimals.format(trade.price());
        return trade.book().isEmpty()
                ? Phrase.of(Wording.TRADE, trade.exactQuantity(), price)
                : Phrase.of(Wording.TRADE_IN_BOOK, trade.exactQuantity(), price, trade.book());
    }

    private Question question(NumberedId id, long fingerprint, Input input) {
        int source = state.names.sources().id(id.source());
        return new Question(
                input,
                identities.lookup(source, id.sequence()),
                fingerprint,
                stated(input),
                identities.ifNotIndexed(source, id.sequence()));
    }

    private StatedTime stated(Input input) {
        return switch (input) {
            case Fill fill -> state.times.of(accountOf(fill), fill.timeNs());
            case CashMovement cash -> state.times.of(accountOf(cash), cash);
            case Delivery delivery -> state.times.of(accountOf(delivery), delivery);
            default -> StatedTime.NONE;
        };
    }
}
