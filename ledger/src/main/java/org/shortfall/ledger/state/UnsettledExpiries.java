package org.shortfall.ledger.state;

import java.time.LocalDate;
import java.util.concurrent.TimeUnit;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.model.Kind;
import org.shortfall.model.Reason;
import org.shortfall.model.Times;

/**
 * Doubts each option or future whose expiry date has passed, by the journal's time, until it is settled.
 * An option ends with its underlying, as in a cash merger.
 */
record UnsettledExpiries(Sections state) {
    /**
     * An expiry date names no time zone, so it lasts until midnight in Chicago's winter. No exchange further west lists
     * contracts that trade so late on their last day.
     */
    private static final long DAY_BEGINS_NS = TimeUnit.HOURS.toNanos(6);

    /** The journal's time has moved on from {@code beforeNs}, or back if a wrong clock was corrected. */
    void timeMovedFrom(long beforeNs) {
        if (dayAt(beforeNs) != today()) {
            state.instruments.forEachListed(this::review);
        }
    }

    long tomorrowNs() {
        return (today() + 1) * Times.NS_PER_DAY + DAY_BEGINS_NS;
    }

    void review(int id) {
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
        return dayAt(state.calendar.nowNs());
    }

    static long dayAt(long timeNs) {
        return Math.floorDiv(timeNs - DAY_BEGINS_NS, Times.NS_PER_DAY);
    }
}
