package org.shortfall.margin;

import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.Rates;

/**
 * An instrument's terms, with its names resolved to ids.
 *
 * @param underlying an option's underlying instrument; {@link #NO_UNDERLYING} for every other kind
 * @param currency the instrument whose mark is this one's currency in USD, or {@link #USD}
 * @param feed the feed's bit in a feed mask
 */
public record Terms(
        Kind kind,
        long multiplier,
        int underlying,
        long strike,
        long contractMargin,
        Rates rates,
        long liquidQuantity,
        int currency,
        int feed) {
    public static final int NO_UNDERLYING = -1;
    public static final int USD = -1;

    public Terms {
        Limits.whole("multiplier", multiplier, 1, Limits.MAX_MULTIPLIER);
        Limits.price("strike", strike);
        Limits.price("contract_margin", contractMargin);
        Limits.whole("feed", feed, 0, Limits.MAX_FEEDS - 1);
        underlying =
                kind.isOption() ? (int) Limits.whole("underlying", underlying, 0, Integer.MAX_VALUE) : NO_UNDERLYING;
        // Nearly all instruments have the default rates, and one shared copy stays in the processor's cache.
        rates = rates.equals(Rates.DEFAULT) ? Rates.DEFAULT : rates;
    }

    /** The instrument that heads this one's family: an option's underlying, or else itself. */
    int head(int instrument) {
        return kind.isOption() ? underlying : instrument;
    }

    public static Terms of(Instrument instrument, int underlying, int currency, int feed) {
        return new Terms(
                instrument.kind(),
                instrument.multiplier(),
                underlying,
                instrument.strike(),
                instrument.contractMargin(),
                instrument.rates(),
                instrument.liquidQuantity(),
                currency,
                feed);
    }
}
