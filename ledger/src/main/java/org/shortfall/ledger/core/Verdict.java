package org.shortfall.ledger.core;

import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.names.Names;
import org.shortfall.model.Outcome;

/**
 * An input's outcome. Not an exception: a bad sender's fills must stay cheap.
 *
 * @param reason why it was refused, or why a duplicate is not certain; otherwise empty
 * @param question what a fill index must answer before the outcome is final
 */
public record Verdict(
        Outcome outcome, String reason, @Nullable Question question) {
    public static final Verdict SAVED = new Verdict(Outcome.SAVED, "");
    public static final Verdict DUPLICATE = new Verdict(Outcome.DUPLICATE, "");
    public static final Verdict CONFLICT = new Verdict(Outcome.CONFLICT, "");
    public static final Verdict OPENED_IN_A_LIKE_BOOK = refused(
            "the account has this very position in a book whose name differs only by its case or leading zeros, which a "
                    + "spreadsheet may have changed. If both are real, give one of the books another name");
    public static final Verdict OPENED_OTHERWISE = new Verdict(
            Outcome.CONFLICT,
            "the holding was opened with another quantity, or already has fills: "
                    + "use 'shortfall reconcile' for a later statement");

    public Verdict(Outcome outcome, String reason) {
        this(outcome, reason, null);
    }

    public static Verdict closed(String source) {
        return refused("source " + source + " is closed");
    }

    public static Verdict refused(String reason) {
        return new Verdict(Outcome.REFUSED, reason);
    }

    /**
     * For an input that is not applied because a later one stands. It is no duplicate, so its sender must be told.
     *
     * @param by names the later input and its time
     */
    public static Verdict superseded(String by) {
        return refused(Outcome.SUPERSEDED + by);
    }

    public boolean isSuperseded() {
        return outcome.isSuperseded(reason);
    }

    /** Whether what the input says is now in force. */
    public boolean holds() {
        return outcome == Outcome.SAVED || outcome == Outcome.DUPLICATE;
    }

    /** Whether it is called a duplicate, and may yet be another input under the same identity. */
    public boolean isUnsureRepeat() {
        return outcome == Outcome.DUPLICATE && !reason.isEmpty();
    }

    /** For an outcome from {@link org.shortfall.ledger.identity.Identities}, which refuses only closed sources. */
    public static Verdict ofIdentity(Outcome outcome, Names sources, int source) {
        return switch (outcome) {
            case SAVED -> SAVED;
            case DUPLICATE -> DUPLICATE;
            case CONFLICT -> CONFLICT;
            case REFUSED -> closed(sources.name(source));
        };
    }
}
