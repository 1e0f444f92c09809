package org.shortfall.margin.rules;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Map;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.RuleChange;

/**
 * A market in which every stock, index and future has moved by the same share of its price, times its leverage. An option
 * gains what the model says at its present volatility, and then has the vector that it would have if those marks came.
 *
 * @param marks by instrument, in place of the move
 */
public record ShockedMarket(Market real, long stockMove, Map<Integer, Long> marks) implements SupposedMarket {
    @Override
    public MarkedTerms listing(int instrument) {
        MarkedTerms listing = real.listing(instrument);
        if (!listing.terms().kind().isOption() || marks.containsKey(instrument)) {
            return listing.withMark(shockedMark(instrument));
        }
        MarkedTerms underlying = real.listing(listing.terms().underlying());
        long moved = shockedMark(listing.terms().underlying());
        if (moved == underlying.mark()) {
            return listing;
        }
        long gain = version().has(RuleChange.MODEL_VECTORS)
                ? Anchor.of(real, instrument).gainAt(moved)
                : VectorInterpolation.gain(listing, underlying, moved);
        return listing.withMark(Math.clamp(real.valuedAt(instrument) + gain, 0, Limits.MAX_PRICE));
    }

    @Override
    public boolean isMarkedByModel(int option) {
        int underlying = real.listing(option).terms().underlying();
        return !marks.containsKey(option)
                && shockedMark(underlying) != real.listing(underlying).mark();
    }

    /** A future's price may be below zero, and a fall takes it further down. */
    private long shockedMark(int instrument) {
        MarkedTerms listing = real.listing(instrument);
        Kind kind = listing.terms().kind();
        Long given = marks.get(instrument);
        boolean moves = kind == Kind.STOCK
                || kind == Kind.INDEX
                || (kind == Kind.FUTURE && version().has(RuleChange.FUTURES_SCAN));
        if (given != null || !moves) {
            return given == null ? listing.mark() : given;
        }
        BigDecimal move = Rules.times(
                Decimals.toBigDecimal(stockMove), listing.terms().rates().leverage());
        return move.multiply(BigDecimal.valueOf(Math.abs(listing.mark())))
                .setScale(0, RoundingMode.HALF_EVEN)
                .add(BigDecimal.valueOf(listing.mark()))
                .max(BigDecimal.valueOf(kind == Kind.FUTURE ? -Limits.MAX_PRICE : 0))
                .min(BigDecimal.valueOf(Limits.MAX_PRICE))
                .longValueExact();
    }
}
