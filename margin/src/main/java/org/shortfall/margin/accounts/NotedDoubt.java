package org.shortfall.margin.accounts;

import org.shortfall.model.Accrual;
import org.shortfall.model.Reason;
import org.shortfall.model.Times;

/**
 * A doubt about one corporate action in one account. It depends on what the account held, which only its book knows, so it is kept
 * with the account. It ends with a dismissal, or with a statement that settles it.
 *
 * @param name the instrument's when the doubt was raised
 * @param timeNs the action's
 * @param position that of the input that raised it
 */
public record NotedDoubt(Reason.Cause cause, int instrument, String name, long timeNs, long position) {
    public Reason reason() {
        return Reason.of(cause).withInstrument(name).withInput("the action of " + Times.toInstant(timeNs));
    }

    public Accrual accrual() {
        return new Accrual(timeNs, instrument);
    }

    boolean isAbout(NotedDoubt other) {
        return cause == other.cause && accrual().equals(other.accrual());
    }
}
