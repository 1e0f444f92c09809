package org.shortfall.ledger.market.prices;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.actions.Quote;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Dividend;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Tick;
import org.shortfall.protocol.ByteReader;

/**
 * Prices that came with no time, such as last night's close loaded this morning. Time decides a price's side of a split
 * or a dividend, so one of these near either is in doubt until the next price, or until it is confirmed.
 */
public final class UndatedPrices implements Section {
    private final Sections state;

    /** When each instrument's latest undated price was sent. It is the mark for as long as no tick is later. */
    private final Map<Integer, Long> sentNs = new HashMap<>();

    public UndatedPrices(Sections state) {
        this.state = state;
    }

    /** Whether a tick only repeats the undated price that is in doubt, as when its file is loaded again. */
    boolean repeatsADoubt(int id, Tick tick) {
        return tick.undated()
                && tick.price() == state.instruments.latestTick(id).price()
                && !isOpeningPriceAfterDividend(id)
                && state.doubts.isOnInstrument(id, Reason.Cause.UNDATED_PRICE);
    }

    /** The first price that is sent for it is then in doubt by itself, and the next may end that. */
    private boolean isOpeningPriceAfterDividend(int id) {
        return state.instruments.latestTick(id).timeNs() == ListedInstrument.NEVER_TICKED
                && state.dividends.latestPaidNs(id) != 0
                && isPricedByHand(id)
                && state.versions.has(RuleChange.OPENING_PRICES_IN_DOUBT);
    }

    /**
     * Follows a tick record that has become the latest.
     *
     * @param before the instrument's splits until then
     * @param beforeNs the time of its price until then
     */
    void took(int id, Tick tick, @Nullable SplitHistory before, long beforeNs) {
        replaced(id);
        if (tick.undated() && isInForce()) {
            sentNs.put(id, tick.timeNs());
            if (hasOneGate()) {
                // The deciding shard refuses such a price once the feed has named the instrument, but this one may be
                // ahead of it.
                state.prices.unmentioned.pricedWithNoTime(id);
            }
            long exTimeNs = state.dividends.latestPaidNs(id);
            if ((before != null && before.suggestsOldShares(tick.price()))
                    || (exTimeNs != 0 && beforeNs <= exTimeNs && isPricedByHand(id))) {
                doubt(id);
            }
        }
    }

    /** A row of terms has priced the present shares. It says when it was written, and its price may be the close before that. */
    void opened(int id) {
        Adjustment adjustment = state.adjustments.of(id);
        SplitHistory splits = adjustment.splits();
        if (splits != null) {
            Quote price = state.instruments.latestTick(id);
            state.adjustments.set(id, adjustment.withSplits(splits.withOpeningPrice(price)));
            if (splits.suggestsOldShares(price.price())) {
                doubt(id);
            }
        }
    }

    /** An earlier version let such a price stand above its feed's. */
    void askFeedsAgain() {
        sentNs.keySet().stream().filter(this::isMark).forEach(state.prices.unmentioned::pricedWithNoTime);
    }

    /**
     * The instrument's own feed has named it. A price with no time was dated when it was sent, and so may have beaten a tick
     * that is really later. It then loses that date, which makes the desk ask the feed for an image.
     *
     * @return whether the mark is still such a price
     */
    boolean giveWayToFeed(int id) {
        if (!hasOneGate() || !isMark(id)) {
            return false;
        }
        long timeNs = sentNs.getOrDefault(id, 0L);
        if (timeNs != 0) {
            sentNs.put(id, 0L);
            Adjustment adjustment = state.adjustments.of(id);
            if (adjustment.splits() != null) {
                state.adjustments.set(
                        id, adjustment.withSplits(adjustment.splits().undatedAfter(timeNs - 1)));
            }
            state.instruments.undate(id);
        }
        return true;
    }

    private boolean isMark(int id) {
        Long timeNs = sentNs.get(id);
        return timeNs != null
                && Ticks.mayBeLoweredFrom(
                        timeNs, state.instruments.latestTick(id).timeNs());
    }

    private boolean hasOneGate() {
        return state.versions.has(RuleChange.ONE_GATE_FOR_MARKS);
    }

    public void paid(int id, Dividend dividend, boolean isLarge) {
        long timeNs = state.instruments.latestTick(id).timeNs();
        boolean isUndated = ((isLarge || state.versions.has(RuleChange.OPENING_PRICES_IN_DOUBT))
                        && timeNs == ListedInstrument.NEVER_TICKED)
                || (timeNs >= dividend.exTimeNs() && sentNs.getOrDefault(id, 0L) == timeNs);
        if (isInForce() && isUndated && isPricedByHand(id)) {
            doubt(id);
        }
    }

    /** A price by hand may still have a dividend in it. A feed's instrument is stale until the feed has priced it. */
    private boolean isPricedByHand(int id) {
        Instrument terms = state.instruments.given(id);
        return terms.kind() == Kind.STOCK && terms.feed().equals(Instrument.MANUAL_FEED);
    }

    /** Follows each later price. */
    void replaced(int id) {
        state.doubts.endOnInstrument(id, Reason.Cause.UNDATED_PRICE);
    }

    /**
     * The history that a split is about to convert. An undated price is taken to be in the old shares, as an opening
     * price is, unless the stock's mark has jumped, which is what the new shares' price does before its split is known.
     */
    public SplitHistory beforeSplit(int id, SplitHistory history, long effectiveNs, boolean hasJumped) {
        Quote latest = state.instruments.latestTick(id);
        if (!isInForce() || hasJumped) {
            return history;
        } else if (latest.timeNs() >= effectiveNs && sentNs.getOrDefault(id, 0L) == latest.timeNs()) {
            doubt(id);
            return history.undatedAfter(latest.timeNs() - 1);
        } else if (latest.timeNs() == ListedInstrument.NEVER_TICKED && state.cutOffs.coversAny(effectiveNs)) {
            // The opening price may have come with positions that are in the new shares.
            doubt(id);
        }
        return history;
    }

    private void doubt(int id) {
        state.doubts.raiseOnInstrument(id, Reason.Cause.UNDATED_PRICE, Phrase.NONE);
    }

    private boolean isInForce() {
        return state.versions.has(RuleChange.UNDATED_PRICE_AT_A_SPLIT);
    }

    @Override
    public Items freeze() {
        return Items.of(
                sentNs.entrySet().stream().map(Map.Entry::copyOf).toList(),
                (each, out) -> out.varint(each.getKey()).i64(each.getValue()));
    }

    @Override
    public void restore(ByteReader item) {
        sentNs.put((int) item.varint(), item.i64());
    }
}
