package org.shortfall.ledger.backoffice.definitions;

import java.util.BitSet;
import org.shortfall.ledger.backoffice.bookings.Need;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Tie;
import org.shortfall.model.Instrument;
import org.shortfall.model.InstrumentsNamed;
import org.shortfall.model.Limits;
import org.shortfall.model.Reason;

/**
 * Removes every trace of settled instruments, so that another can have each id. Whatever is kept under an instrument's id
 * must be dropped here, or be overwritten by a new definition.
 */
record Forgetting(Sections state, Effects effects) {
    /** Returns the latest time at which any of them changed an account. */
    long forget(BitSet ids) {
        ids.stream().forEach(state.prices.lapses::end);
        ids.stream().forEach(this::keepFlagging);
        effects.forgotten(ids);
        state.delivered.forget(ids);
        long latestNs = Math.max(state.recentFills.forget(ids), state.postings.forget(ids));
        InstrumentNames names = state.names.instruments();
        names.forget(ids);
        ids.stream().forEach(id -> {
            state.adjustments.forget(id);
            state.latestTerms.ofInstruments.forget(id);
            state.repricing.forget(id);
            state.owedTerms.end(id);
            state.gapsInTerms.forget(id);
            state.prices.redefinedHoldings.forget(id);
            state.prices.suspectMarks.table.set(id, null);
            state.doubts.onInstruments.of(id).stream()
                    .map(Reason::cause)
                    .forEach(cause -> state.doubts.endOnInstrument(id, cause));
            state.instruments.forget(id, feedOfForgotten(id));
            state.met.add(Need.instrument(id));
        });
        // Inputs in suspense that name a forgotten instrument keep waiting, so their names are added to the table
        // again, undefined.
        state.suspense.forEachInput(input -> InstrumentsNamed.by(input).forEach(names::intern));
        // Cap the time at the present, or a fill misdated in the future would rule out every statement until that date.
        return Math.min(latestNs, state.postings.presentNs());
    }

    /** The cash that a doubted contract was settled for is no surer for its being forgotten. */
    private void keepFlagging(int id) {
        state.doubts.onInstruments.of(id).stream()
                .map(Reason::cause)
                .filter(Reason.Cause::canTie)
                .forEach(cause -> effects.toHolders(new BookEffect.TiesNoted(
                        new Tie(id, cause),
                        state.statedActions.doubt(Reason.Cause.FORGOTTEN_IN_DOUBT, id, state.calendar.bodyNs()))));
    }

    /**
     * The feed to give a forgotten id. That is the manual feed, if there is room for it, so that the old feed's bit is
     * freed once its last instrument has gone.
     */
    private String feedOfForgotten(int id) {
        if (state.feeds.id(Instrument.MANUAL_FEED) == Names.UNKNOWN && state.feeds.size() == Limits.MAX_FEEDS) {
            return state.feeds.name(state.instruments.get(id).terms().feed());
        }
        state.feeds.intern(Instrument.MANUAL_FEED);
        return Instrument.MANUAL_FEED;
    }
}
