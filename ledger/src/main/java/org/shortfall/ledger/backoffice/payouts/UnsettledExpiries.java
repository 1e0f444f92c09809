package org.shortfall.ledger.backoffice.payouts;

import java.time.LocalDate;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.instruments.Definition;
import org.shortfall.ledger.instruments.JournalDays;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Kind;
import org.shortfall.model.Reason;

/**
 * Doubts each option or future whose expiry date has passed, by the journal's time, until it is settled.
 * An option ends with its underlying, as in a cash merger.
 */
public record UnsettledExpiries(Sections state) {

    /** The journal's time has moved on from {@code beforeNs}, or back if a wrong clock was corrected. */
    public void timeMovedFrom(long beforeNs) {
        if (JournalDays.dayAt(beforeNs) != today()) {
            state.instruments.forEachListed(this::review);
        }
    }

    public long tomorrowNs() {
        return JournalDays.startNs(today() + 1);
    }

    public void review(int id) {
        Definition definition = state.instruments.get(id);
        Kind kind = definition.terms().kind();
        LocalDate expiry = definition.expiry();
        boolean hasPassed = expiry != null && expiry.toEpochDay() < today();
        boolean lostItsUnderlying = kind.isOption()
                && state.adjustments.isSettled(definition.terms().underlying());
        if ((hasPassed || lostItsUnderlying)
                && (kind.isOption() || kind == Kind.FUTURE)
                && state.names.instruments().survives(id)
                && !state.adjustments.isSettled(id)) {
            state.doubts.raiseOnInstrument(
                    id,
                    Reason.Cause.UNSETTLED_EXPIRY,
                    hasPassed
                            ? Phrase.of(Wording.EXPIRED_ON, String.valueOf(expiry))
                            : Phrase.of(Wording.UNDERLYING_SETTLED));
        } else {
            state.doubts.endOnInstrument(id, Reason.Cause.UNSETTLED_EXPIRY);
        }
    }

    private long today() {
        return JournalDays.dayAt(state.calendar.nowNs());
    }
}
