package org.shortfall.ledger.backoffice.prices;

import java.util.BitSet;
import java.util.List;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.Effects;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Instrument;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.Mentions;

/**
 * Doubts the age of each instrument that its own feed has never named, or has left out of its latest image. A live feed's
 * silence about such a one proves nothing: it may know it by another symbol, or not at all.
 */
public final class Unmentioned {
    private final Sections state;
    private final Effects effects;

    /** The same as the doubts, in the form that the price desk needs. */
    private final BitSet ids = new BitSet();

    /** Those of them that an epoch has dropped. The desk may have done that for a price that it doubts. */
    private final BitSet dropped = new BitSet();

    /** The desk does not miss these in an image. */
    private final BitSet settled = new BitSet();

    private boolean untold;

    Unmentioned(Sections state, Effects effects) {
        this.state = state;
        this.effects = effects;
    }

    /** The instrument is new to its feed. */
    void joinedFeed(int id) {
        settled.set(id, state.adjustments.isSettled(id));
        if (settled.get(id) || feedOf(id) == state.feeds.id(Instrument.MANUAL_FEED)) {
            end(id);
        } else {
            raise(id, Phrase.NONE);
        }
    }

    void settled(int id) {
        settled.set(id);
        untold = true;
        end(id);
    }

    /** As with a mention, the instrument may have changed while the epoch was on its way. */
    void drop(List<Mentions> drops) {
        for (Mentions each : state.versions.has(RuleChange.WHOLE_IMAGES) ? drops : List.<Mentions>of()) {
            int feed = state.feeds.id(each.feed());
            for (int id : each.instruments()) {
                if (state.instruments.isListed(id)
                        && feedOf(id) == feed
                        && isFed(id)
                        && !state.adjustments.isSettled(id)) {
                    raise(id, Phrase.of(Wording.NOT_IN_IMAGE));
                }
            }
        }
    }

    private void raise(int id, Phrase detail) {
        ids.set(id);
        untold = true;
        state.doubts.raiseOnInstrument(
                id,
                StoredReason.of(Reason.Cause.NEVER_PRICED)
                        .withInstrument(state.names.instruments().name(id))
                        .withFeed(state.feeds.name(feedOf(id)))
                        .withDetail(detail));
        noteIfDropped(id);
    }

    private void noteIfDropped(int id) {
        dropped.set(id, state.doubts.onInstruments.has(id, Reason.Cause.NEVER_PRICED, Wording.NOT_IN_IMAGE));
    }

    /** An instrument may have changed its feed while the epoch was on its way. */
    void take(List<Mentions> mentions) {
        for (Mentions each : mentions) {
            int feed = state.feeds.id(each.feed());
            for (int id : each.instruments()) {
                if (ids.get(id) && feedOf(id) == feed && hasItsFeedsPrice(id)) {
                    end(id);
                    state.prices.fed(id);
                }
            }
        }
    }

    /** The feed has named the instrument, but its tick may have been passed over. The desk then names it again. */
    private boolean hasItsFeedsPrice(int id) {
        return !state.undatedPrices.giveWayToFeed(id) && !state.expired.pastNames.isOfForgottenContract(id, 0);
    }

    /** The instrument's mark is a price with no time, so its feed must price it again. */
    void pricedWithNoTime(int id) {
        if (isFed(id)) {
            joinedFeed(id);
        }
    }

    /** Whether the instrument has a feed that has named it, so that its mark is that feed's. */
    public boolean isFed(int id) {
        return !ids.get(id) && feedOf(id) != state.feeds.id(Instrument.MANUAL_FEED);
    }

    /** The doubt must end only here, as a restore finds these instruments by their doubts. */
    public void end(int id) {
        if (ids.get(id)) {
            ids.clear(id);
            dropped.clear(id);
            untold = true;
            state.doubts.endOnInstrument(id, Reason.Cause.NEVER_PRICED);
        }
    }

    public void restored() {
        state.doubts.onInstruments.all().stream()
                .filter(doubt -> doubt.reason().cause() == Reason.Cause.NEVER_PRICED)
                .forEach(doubt -> ids.set(doubt.instrument()));
        ids.stream().forEach(this::noteIfDropped);
        state.adjustments.all().keySet().forEach(id -> settled.set(id, state.adjustments.isSettled(id)));
        untold = true;
        tellDesk();
        state.instruments.forEachListed(this::tellOfDividends);
    }

    /** A feed's image has a price that a dividend has lowered here, and the desk must not take that for a contradiction. */
    void tellOfDividends(int id) {
        if (state.dividends.anyPaidAfter(id, state.instruments.latestTick(id).timeNs())) {
            effects.wentEx(id, state.dividends.latestPaidNs(id));
        }
    }

    public void tellDesk() {
        if (untold) {
            untold = false;
            effects.unmentioned((BitSet) ids.clone(), (BitSet) dropped.clone(), (BitSet) settled.clone());
        }
    }

    private int feedOf(int id) {
        return state.instruments.get(id).terms().feed();
    }
}
