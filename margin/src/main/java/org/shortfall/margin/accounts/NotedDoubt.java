package org.shortfall.margin.accounts;

import org.shortfall.model.Accrual;
import org.shortfall.model.Reason;
import org.shortfall.model.Times;

/**
 * A doubt about one corporate action or opening position in one account. It depends on what the account held, which only its book knows, so it is kept
 * with the account. It ends with a dismissal, or with a statement that settles it.
 *
 * @param name the instrument's when the doubt was raised
 * @param timeNs the action's
 * @param position that of the input that raised it
 * @param input names the cash movement that is in doubt or the twin option, and is empty for any other cause
 */
public record NotedDoubt(Reason.Cause cause, int instrument, String name, long timeNs, long position, String input) {
    /** One that is about the action alone. */
    public NotedDoubt(Reason.Cause cause, int instrument, String name, long timeNs, long position) {
        this(cause, instrument, name, timeNs, position, "");
    }

    static boolean namesAnInput(Reason.Cause cause) {
        return cause == Reason.Cause.NO_PURPOSE || cause == Reason.Cause.TWIN_OPTION;
    }

    public Reason reason() {
        Reason named = Reason.of(cause).withInstrument(name);
        return cause == Reason.Cause.UNBOOKED_OPENING || cause == Reason.Cause.TWIN_OPTION
                ? named
                : named.withInput(input.isEmpty() ? "the action of " + Times.toInstant(timeNs) : input);
    }

    public Accrual accrual() {
        return new Accrual(timeNs, instrument);
    }

    boolean isAbout(NotedDoubt other) {
        return cause == other.cause && accrual().equals(other.accrual()) && input.equals(other.input);
    }
}
