package org.shortfall.client;

import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Outcome;
import org.shortfall.model.Token;

/**
 * What became of an input.
 *
 * @param reason why it was refused or is a conflict, or which terms of a saved row later ones supersede; otherwise empty
 * @param token covers the input, or the original that it repeats
 * @param resent the client had to send the input again, which seldom makes it a {@link Outcome#DUPLICATE} of itself: only
 *     if the node that answered had caught up from a snapshot between the copies
 * @param answer the account's answer with the input in it, if that was asked for and the account is known
 */
public record Ack(
        Outcome outcome,
        String reason,
        Token token,
        @Nullable Answer answer,
        boolean resent) {
    public Ack(Outcome outcome, String reason, Token token, @Nullable Answer answer) {
        this(outcome, reason, token, answer, false);
    }

    /** For an input that was turned down before the journal. */
    public static Ack refused(String reason, Token token) {
        return new Ack(Outcome.REFUSED, reason, token, null);
    }

    /**
     * Its number is taken and it was not applied. It may be a copy or a new input, because the original is no longer known or has
     * another time. The outcome is {@link Outcome#CONFLICT}, or {@link Outcome#DUPLICATE} until version 8 is active.
     */
    public boolean isUncompared() {
        return outcome == Outcome.DUPLICATE
                ? !reason.isEmpty()
                : outcome == Outcome.CONFLICT && reason.startsWith(Outcome.POSSIBLE_COPY);
    }

    /** It was refused only because a later input stands, such as a later price. Sending it again won't change that. */
    public boolean isSuperseded() {
        return outcome.isSuperseded(reason);
    }

    /** The shard has neither this input nor a later one in its place. */
    public boolean isLacking() {
        return outcome == Outcome.CONFLICT || (outcome == Outcome.REFUSED && !isSuperseded());
    }

    /** Throws {@link InvalidInputException}, with the reason, if the input was refused. */
    public void requireNotRefused() {
        if (outcome == Outcome.REFUSED) {
            throw new InvalidInputException(reason);
        }
    }

    /** Two shards' word on one input. It is new if it was new to either, and a refusal or conflict prevails. */
    Ack and(Ack other) {
        Ack graver = gravity(other.outcome) > gravity(outcome) ? other : this;
        return new Ack(graver.outcome, graver.reason, token.merge(other.token), null, resent || other.resent);
    }

    private static int gravity(Outcome outcome) {
        return switch (outcome) {
            case DUPLICATE -> 0;
            case SAVED -> 1;
            case CONFLICT -> 2;
            case REFUSED -> 3;
        };
    }
}
