package org.shortfall.ledger.actions;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Added;
import org.shortfall.model.Dividend;
import org.shortfall.model.Instrument;
import org.shortfall.model.Limits;
import org.shortfall.model.PriceOverride;

/**
 * All that makes an instrument's mark and fills other than they look.
 *
 * @param inOverride the dividends that have gone ex since the override's time, or null if none has
 */
public record Adjustment(
        @Nullable SplitHistory splits,
        @Nullable PriceOverride override,
        @Nullable Settlement settlement,
        @Added @Nullable List<Dividend> inOverride) {
    public static final Adjustment NONE = new Adjustment(null, null, null, null);

    public Adjustment withSplits(SplitHistory history) {
        return new Adjustment(history, override, settlement, inOverride);
    }

    public Adjustment withOverride(@Nullable PriceOverride price) {
        return new Adjustment(splits, price, settlement, null);
    }

    /** The same, with any override lowered by those of these dividends that are later. */
    public Adjustment exDividends(List<Dividend> paid) {
        List<Dividend> since = paid.stream()
                .filter(dividend -> override != null && dividend.exTimeNs() > override.timeNs())
                .toList();
        if (since.isEmpty() || override == null) {
            return withOverride(override);
        }
        return new Adjustment(
                splits == null ? null : splits.withOverrideLowered(override, since), override, settlement, since);
    }

    public Adjustment settledAt(Settlement expiry) {
        return new Adjustment(splits, null, expiry, null);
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
            long price = inPresentShares(override.price(), override.timeNs());
            return inOverride == null ? price : Math.clamp(price - inPresentShares(inOverride), 0, Limits.MAX_PRICE);
        }
        return splits == null ? latestTick : splits.price(splits.presentEra());
    }

    private long inPresentShares(List<Dividend> dividends) {
        return dividends.stream()
                .mapToLong(each -> inPresentShares(each.amount(), each.exTimeNs()))
                .sum();
    }

    private long inPresentShares(long price, long timeNs) {
        return splits == null ? price : splits.inPresentShares(price, timeNs);
    }

    public List<Payout> payouts() {
        return splits == null ? List.of() : splits.payouts(mark(0));
    }
}
