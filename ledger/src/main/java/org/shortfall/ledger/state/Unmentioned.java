package org.shortfall.ledger.state;

import java.util.BitSet;
import java.util.List;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.model.Instrument;
import org.shortfall.model.Reason;
import org.shortfall.protocol.Mentions;

/**
 * Doubts the age of each instrument that its own feed has never named. A live feed's silence about such a one proves
 * nothing: it may know it by another symbol, or not at all.
 */
final class Unmentioned {
    private final Sections state;
    private final Effects effects;

    /** The same as the doubts, in the form that the price desk needs. */
    private final BitSet ids = new BitSet();

    private boolean untold;

    Unmentioned(Sections state, Effects effects) {
        this.state = state;
        this.effects = effects;
    }

    /** The instrument is new to its feed. */
    void joinedFeed(int id) {
        String feed = state.feeds.name(feedOf(id));
        if (feed.equals(Instrument.MANUAL_FEED) || state.adjustments.isSettled(id)) {
            end(id);
            return;
        }
        ids.set(id);
        untold = true;
        state.doubts.raiseOnInstrument(
                id,
                StoredReason.of(Reason.Cause.NEVER_PRICED)
                        .withInstrument(state.names.instruments().name(id))
                        .withFeed(feed));
    }

    /** An instrument may have changed its feed while the epoch was on its way. */
    void take(List<Mentions> mentions) {
        for (Mentions each : mentions) {
            int feed = state.feeds.id(each.feed());
            for (int id : each.instruments()) {
                if (ids.get(id) && feedOf(id) == feed) {
                    end(id);
                }
            }
        }
    }

    /** Whether the instrument has a feed that has named it, so that its mark is that feed's. */
    boolean isFed(int id) {
        return !ids.get(id) && feedOf(id) != state.feeds.id(Instrument.MANUAL_FEED);
    }

    void end(int id) {
        if (ids.get(id)) {
            ids.clear(id);
            untold = true;
            state.doubts.endOnInstrument(id, Reason.Cause.NEVER_PRICED);
        }
    }

    void restored() {
        state.doubts.onInstruments.all().stream()
                .filter(doubt -> doubt.reason().cause() == Reason.Cause.NEVER_PRICED)
                .forEach(doubt -> ids.set(doubt.instrument()));
        untold = true;
        tellDesk();
    }

    void tellDesk() {
        if (untold) {
            untold = false;
            effects.unmentioned((BitSet) ids.clone());
        }
    }

    private int feedOf(int id) {
        return state.instruments.get(id).terms().feed();
    }
}
