package org.shortfall.ledger.backoffice.prices;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.instruments.Definition;
import org.shortfall.ledger.instruments.JournalDays;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;

/**
 * Doubts an instrument that may have ended unnoticed. A publisher hears of ticks and not of their end, so its images keep a symbol
 * that the vendor has dropped. Bonds, and options until they expire, are quiet for weeks on an ordinary day. An option with no
 * expiry may end on any day, so only a price of today shows that it has not.
 */
public final class QuietPrices {
    /** Longer than any exchange's holidays. */
    private static final int MOST_DAYS = 14;

    private static final List<Reason.Cause> CAUSES = List.of(Reason.Cause.QUIET_PRICE, Reason.Cause.NO_EXPIRY);

    private final Sections state;

    /** The same as the doubts. */
    private final BitSet quiet = new BitSet();

    QuietPrices(Sections state) {
        this.state = state;
        state.versions.onActivation(RuleChange.QUIET_PRICES_AGE, () -> state.instruments.forEachListed(this::review));
    }

    /** After a whole snapshot. */
    public void restored() {
        state.instruments.forEachListed(id ->
                quiet.set(id, CAUSES.stream().anyMatch(cause -> state.doubts.isOnInstrument(id, cause))));
    }

    void afterEpoch(Epoch epoch, long beforeNs) {
        if (JournalDays.dayAt(beforeNs) != JournalDays.dayAt(state.calendar.nowNs())) {
            state.instruments.forEachListed(this::review);
        } else if (!quiet.isEmpty()) {
            Marks marks = epoch.marks();
            for (int row = 0; row < marks.size(); row++) {
                if (marks.instrument(row) >= 0 && quiet.get(marks.instrument(row))) {
                    review(marks.instrument(row));
                }
            }
        }
    }

    void review(int id) {
        Reason.Cause cause = causeOf(id);
        if (quiet.get(id)) {
            CAUSES.stream().filter(other -> other != cause).forEach(other -> state.doubts.endOnInstrument(id, other));
        }
        quiet.set(id, cause != null);
        if (cause == Reason.Cause.QUIET_PRICE) {
            state.doubts.raiseOnInstrument(
                    id, cause, Phrase.of(Wording.PRICED_AT, Times.toInstant(state.prices.manual.pricedNs(id))));
        } else if (cause != null) {
            state.doubts.raiseOnInstrument(id, cause, Phrase.NONE);
        }
    }

    /** The instrument's doubts have ended with it. */
    void forget(int id) {
        quiet.clear(id);
    }

    private Reason.@Nullable Cause causeOf(int id) {
        Definition definition = state.instruments.get(id);
        Kind kind = definition.terms().kind();
        if (!state.versions.has(RuleChange.QUIET_PRICES_AGE)
                || (kind.isOption() ? definition.expiry() != null : kind == Kind.BOND)
                || state.names.instruments().isForgotten(id)
                || !state.names.instruments().survives(id)
                || state.adjustments.isSettled(id)) {
            return null;
        }
        boolean isOverridden = state.adjustments.of(id).override() != null;
        long pricedNs = state.prices.manual.pricedNs(id);
        long days = pricedNs > 0 ? JournalDays.dayAt(state.calendar.nowNs()) - JournalDays.dayAt(pricedNs) : 0;
        if (!kind.isOption()) {
            return days > MOST_DAYS && !isOverridden && state.prices.unmentioned.isFed(id)
                    ? Reason.Cause.QUIET_PRICE
                    : null;
        }
        // An opening price may be of any day. On a feed, its holders are stale until that names the option.
        boolean mayHaveEnded = (state.prices.manual.isOpeningPrice(id) && !isOverridden)
                ? definition.terms().feed() == state.feeds.id(Instrument.MANUAL_FEED)
                : days > 0;
        return mayHaveEnded ? Reason.Cause.NO_EXPIRY : null;
    }
}
