package org.shortfall.ledger.backoffice.prices;

import java.util.BitSet;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.instruments.Definition;
import org.shortfall.ledger.instruments.JournalDays;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Kind;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;

/**
 * Doubts the age of a price that its feed has gone on naming for weeks with no tick. A publisher hears of ticks and not
 * of their end, so its images keep a symbol that the vendor has dropped. Bonds, and options until they expire, are
 * quiet for as long on an ordinary day.
 */
public final class QuietPrices {
    /** Longer than any exchange's holidays. */
    private static final int MOST_DAYS = 14;

    private final Sections state;

    /** The same as the doubts. */
    private final BitSet quiet = new BitSet();

    QuietPrices(Sections state) {
        this.state = state;
        state.versions.onActivation(RuleChange.QUIET_PRICES_AGE, () -> state.instruments.forEachListed(this::review));
    }

    /** After a whole snapshot. */
    public void restored() {
        state.instruments.forEachListed(id -> quiet.set(id, state.doubts.isOnInstrument(id, Reason.Cause.QUIET_PRICE)));
    }

    void ticked(int id) {
        if (id >= 0 && quiet.get(id)) {
            review(id);
        }
    }

    void afterEpoch(Epoch epoch, long beforeNs) {
        if (JournalDays.dayAt(beforeNs) != JournalDays.dayAt(state.calendar.nowNs())) {
            state.instruments.forEachListed(this::review);
        } else if (!quiet.isEmpty()) {
            Marks marks = epoch.marks();
            for (int row = 0; row < marks.size(); row++) {
                ticked(marks.instrument(row));
            }
        }
    }

    void review(int id) {
        long pricedNs = isExpectedToTick(id) ? state.prices.manual.pricedNs(id) : 0;
        if (pricedNs > 0 && JournalDays.dayAt(state.calendar.nowNs()) - JournalDays.dayAt(pricedNs) > MOST_DAYS) {
            quiet.set(id);
            state.doubts.raiseOnInstrument(
                    id, Reason.Cause.QUIET_PRICE, Phrase.of(Wording.PRICED_AT, Times.toInstant(pricedNs)));
        } else if (quiet.get(id)) {
            quiet.clear(id);
            state.doubts.endOnInstrument(id, Reason.Cause.QUIET_PRICE);
        }
    }

    /** The instrument's doubts have ended with it. */
    void forget(int id) {
        quiet.clear(id);
    }

    private boolean isExpectedToTick(int id) {
        Definition definition = state.instruments.get(id);
        Kind kind = definition.terms().kind();
        return state.versions.has(RuleChange.QUIET_PRICES_AGE)
                && (kind.isOption() ? definition.expiry() == null : kind != Kind.BOND)
                && state.prices.unmentioned.isFed(id)
                && !state.names.instruments().isForgotten(id)
                && state.names.instruments().survives(id)
                && !state.adjustments.isSettled(id)
                && state.adjustments.of(id).override() == null;
    }
}
