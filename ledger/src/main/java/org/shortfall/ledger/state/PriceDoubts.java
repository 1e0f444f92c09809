package org.shortfall.ledger.state;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.Epoch;

/** Tells each kind of doubt about an instrument's price of the changes that concern it. The first version had none. */
final class PriceDoubts {
    final SuspectMarks suspectMarks;
    final OptionCeilings ceilings;
    final ManualPrices manual;
    final Lapses lapses;
    final Unmentioned unmentioned;
    final RedefinedHoldings redefinedHoldings;
    private final UnsettledExpiries expiries;
    private final Sections state;

    PriceDoubts(Sections state, Effects effects) {
        this.state = state;
        suspectMarks = new SuspectMarks(state);
        ceilings = new OptionCeilings(state);
        manual = new ManualPrices(state);
        lapses = new Lapses(state, effects);
        unmentioned = new Unmentioned(state, effects);
        redefinedHoldings = new RedefinedHoldings(state);
        expiries = new UnsettledExpiries(state);
        state.instruments.onDefined(this::defined);
        state.adjustments.onChanged(this::adjusted);
        // An old journal does not say which feed a tick came from. The images that follow the upgrade do.
        state.versions.onActivation(
                RuleChange.CHECKED_PRICES, () -> state.instruments.forEachListed(id -> defined(null, id)));
    }

    /** A currency at zero would erase every balance and charge in it. */
    boolean refusesMark(int id, long price) {
        return price == 0 && state.doubts.isInForce() && state.instruments.isCurrency(id);
    }

    static Verdict worthlessCurrency(String name) {
        return Verdict.refused("the price is 0, which the currency " + name + " can't have");
    }

    /** Follows an epoch's marks. The journal's time was {@code beforeNs} until then. */
    void afterEpoch(Epoch epoch, long beforeNs) {
        if (state.doubts.isInForce()) {
            expiries.timeMovedFrom(beforeNs);
            manual.afterEpoch(epoch, beforeNs);
            state.calendar.needEpochAt(Math.min(expiries.tomorrowNs(), manual.nextReviewNs()));
            unmentioned.take(epoch.mentions());
            unmentioned.tellDesk();
        }
    }

    private void defined(@Nullable Definition old, int id) {
        if (!state.doubts.isInForce()) {
            return;
        }
        if (old == null
                || old.terms().feed() != state.instruments.get(id).terms().feed()) {
            unmentioned.joinedFeed(id);
        }
        if (old != null) {
            suspectMarks.redefined(id, old.terms());
            redefinedHoldings.defined(id, old.terms());
        }
        if (old != null && old.openingPrice() != state.instruments.get(id).openingPrice()) {
            manual.openingPriceChanged(id);
        }
        manual.follow(id);
        expiries.review(id);
    }

    private void adjusted(Adjustment old, int id) {
        suspectMarks.adjusted(id, old);
        Adjustment now = state.adjustments.of(id);
        if (now.settlement() != null || !Objects.equals(old.override(), now.override())) {
            ceilings.lookAgain(id);
            manual.follow(id);
        }
        if (now.settlement() != null) {
            unmentioned.end(id);
            expiries.review(id);
            if (!state.instruments.get(id).terms().kind().isOption()) {
                state.instruments.optionsOn(id).forEach(expiries::review);
            }
        }
    }
}
