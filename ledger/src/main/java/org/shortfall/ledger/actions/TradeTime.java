package org.shortfall.ledger.actions;

import org.shortfall.model.TradeDays;

/**
 * When a trade was made, and where that puts it among its instrument's corporate actions.
 *
 * @param day the trade date that it states, or {@link TradeDays#NONE}
 * @param placedNs differs from {@code madeNs} only if the trade date puts it on the other side of an action that was given as a date
 */
public record TradeTime(long madeNs, long day, long placedNs) {
    /** Of a trade that states no date. */
    public static TradeTime at(long timeNs) {
        return new TradeTime(timeNs, TradeDays.NONE, timeNs);
    }

    /** It is also true for a cut-off that {@linkplain #straddles can't be compared} with the trade. */
    public boolean isAfter(long cutOffNs) {
        return TradeDays.isAfter(madeNs, day, cutOffNs) || straddles(cutOffNs);
    }

    /** Whether a cut-off lies between the trade and the place that its date gives it, so that a statement may or may not have it. */
    public boolean straddles(long cutOffNs) {
        return TradeDays.isDate(cutOffNs)
                ? TradeDays.isBackdated(madeNs, day, cutOffNs)
                : (madeNs > cutOffNs) != (placedNs > cutOffNs);
    }
}
