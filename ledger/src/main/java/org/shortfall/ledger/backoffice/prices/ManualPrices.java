package org.shortfall.ledger.backoffice.prices;

import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.Wording;
import org.shortfall.ledger.effects.ListedInstrument;
import org.shortfall.ledger.instruments.InstrumentTable;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.LongRows;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Instrument;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;

/**
 * Doubts the age of each instrument that is priced by hand, once its price is old by the journal's time. The doubts follow
 * from that time and the prices' dates alone, so it does not matter when a replica looks, as long as it looks in time.
 */
public final class ManualPrices implements Section {
    /** A Friday's close lasts through a long weekend, until Tuesday's. */
    private static final long LIFE_NS = TimeUnit.DAYS.toNanos(4);

    /** Prices grow old on the minute, so that a file of them costs one search and not one each. */
    private static final long STEP_NS = TimeUnit.MINUTES.toNanos(1);

    private final Sections state;
    private final InstrumentTable instruments;

    /** An opening price has no date of its own, so it takes that of the next epoch. It is zero until then. */
    private final LongRows openedNs = new LongRows(1);

    private final BitSet manual = new BitSet();
    private final BitSet undated = new BitSet();
    private final BitSet old = new BitSet();

    /** No price grows old before this. */
    private long nextReviewNs = Long.MAX_VALUE;

    ManualPrices(Sections state) {
        this.state = state;
        instruments = state.instruments;
        state.versions.onActivation(RuleChange.MANUAL_PRICES_AGE, () -> instruments.forEachListed(this::follow));
    }

    /** After a whole snapshot. */
    public void restored() {
        instruments.forEachListed(
                id -> old.set(id, classify(id) && state.doubts.isOnInstrument(id, Reason.Cause.OLD_PRICE)));
        nextReviewNs = Long.MIN_VALUE;
    }

    long nextReviewNs() {
        return nextReviewNs;
    }

    void openingPriceChanged(int id) {
        if (openedNs.get(id, 0) != 0) {
            openedNs.clear(id);
        }
    }

    /** Follows a change of the instrument's terms, override or settlement. */
    void follow(int id) {
        if (classify(id)) {
            review(id);
        } else {
            openingPriceChanged(id);
            end(id);
        }
    }

    /** Says whether the instrument is priced by hand. A forgotten id only borrows that feed. */
    private boolean classify(int id) {
        boolean isManual = state.versions.has(RuleChange.MANUAL_PRICES_AGE)
                && instruments.get(id).terms().feed() == state.feeds.id(Instrument.MANUAL_FEED)
                && !state.names.instruments().isForgotten(id)
                && !state.adjustments.isSettled(id);
        manual.set(id, isManual);
        undated.set(id, isManual && openedNs.get(id, 0) == 0);
        return isManual;
    }

    void ticked(int id) {
        if (id >= 0 && manual.get(id)) {
            review(id);
        }
    }

    void afterEpoch(Epoch epoch, long beforeNs) {
        long nowNs = state.calendar.nowNs();
        undated.stream().forEach(id -> {
            openedNs.set(id, 0, nowNs);
            review(id);
        });
        undated.clear();
        if (!manual.isEmpty()) {
            // Any feed may send a tick for such an instrument.
            Marks marks = epoch.marks();
            for (int row = 0; row < marks.size(); row++) {
                ticked(marks.instrument(row));
            }
        }
        boolean isClockCorrected = nowNs < beforeNs || epoch.undateAfterNs() != Epoch.KEEP_DATES;
        if (isClockCorrected || nowNs >= nextReviewNs) {
            nextReviewNs = Long.MAX_VALUE;
            manual.stream().filter(id -> isClockCorrected || !old.get(id)).forEach(this::review);
        }
    }

    private void review(int id) {
        Adjustment adjustment = state.adjustments.of(id);
        long timeNs = adjustment.override() != null
                ? adjustment.override().timeNs()
                : instruments.latestTick(id).timeNs();
        boolean isOpeningPrice = timeNs == ListedInstrument.NEVER_TICKED;
        long pricedNs = isOpeningPrice ? openedNs.get(id, 0) : timeNs;
        long oldFromNs = Math.ceilDiv(Math.min(pricedNs, Long.MAX_VALUE / 2) + LIFE_NS, STEP_NS) * STEP_NS;
        if (isOpeningPrice && pricedNs == 0) {
            end(id);
        } else if (state.calendar.nowNs() < oldFromNs) {
            nextReviewNs = Math.min(nextReviewNs, oldFromNs);
            end(id);
        } else {
            old.set(id);
            state.doubts.raiseOnInstrument(
                    id, Reason.Cause.OLD_PRICE, Phrase.of(Wording.PRICED_AT, Times.toInstant(pricedNs)));
        }
    }

    private void end(int id) {
        if (old.get(id)) {
            old.clear(id);
            state.doubts.endOnInstrument(id, Reason.Cause.OLD_PRICE);
        }
    }

    @Override
    public Items freeze() {
        return openedNs.freeze();
    }

    @Override
    public void restore(ByteReader item) {
        var _ = openedNs.restore(item);
    }
}
