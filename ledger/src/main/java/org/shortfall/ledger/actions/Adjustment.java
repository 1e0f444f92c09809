package org.shortfall.ledger.actions;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Instrument;
import org.shortfall.model.PriceOverride;

/** All that makes an instrument's mark and fills other than they look. */
public record Adjustment(
        @Nullable SplitHistory splits,
        @Nullable PriceOverride override,
        @Nullable Settlement settlement) {
    public static final Adjustment NONE = new Adjustment(null, null, null);

    public Adjustment withSplits(SplitHistory history) {
        return new Adjustment(history, override, settlement);
    }

    public Adjustment withOverride(@Nullable PriceOverride price) {
        return new Adjustment(splits, price, settlement);
    }

    public Adjustment settledAt(Settlement expiry) {
        return new Adjustment(splits, null, expiry);
    }

    /** Oldest first. */
    public List<Conversion> conversions() {
        return splits == null ? List.of() : splits.conversions();
    }

    public @Nullable Conversion latestConversion() {
        return splits == null ? null : splits.conversions().getLast();
    }

    public Instrument termsAt(long timeNs, Instrument present) {
        return splits == null || splits.eraAt(timeNs) == splits.presentEra()
                ? present
                : splits.conversions().get(splits.eraAt(timeNs)).before();
    }

    /** The mark in force, where {@code latestTick} is the price of the latest tick, in whatever shares. */
    public long mark(long latestTick) {
        if (settlement != null) {
            return settlement.price();
        } else if (override != null) {
            return splits == null ? override.price() : splits.inPresentShares(override.price(), override.timeNs());
        }
        return splits == null ? latestTick : splits.price(splits.presentEra());
    }

    public List<Payout> payouts() {
        return splits == null ? List.of() : splits.payouts(mark(0));
    }
}
