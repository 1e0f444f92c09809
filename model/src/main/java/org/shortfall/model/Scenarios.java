package org.shortfall.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a unit of an option gains at each of the ten points, from down5 to up5, as {@link Decimals}.
 *
 * @param underlyingPrice the price that the gains are from; null only in old journals, where it is the underlying's mark when they were journaled
 */
public record Scenarios(
        String instrument,
        List<Long> gains,
        @Added @Nullable Long underlyingPrice,
        @Added(since = Version.V6) long statedAtNs)
        implements Input.ForEveryShard, Stated<Scenarios> {
    public static final int POINTS = 10;

    public Scenarios {
        Limits.name("instrument", instrument);
        Limits.whole("the number of scenario values", gains.size(), POINTS, POINTS);
        gains.forEach(gain -> Limits.price("scenario value", gain));
        gains = Gains.copyOf(gains);
        if (underlyingPrice != null) {
            Limits.decimal("underlying_price", underlyingPrice, 0, Limits.MAX_PRICE);
        }
    }

    /** A vector with no price, which a shard refuses from version 5. */
    public Scenarios(String instrument, List<Long> gains) {
        this(instrument, gains, null);
    }

    public Scenarios(String instrument, List<Long> gains, @Nullable Long underlyingPrice) {
        this(instrument, gains, underlyingPrice, UNDATED);
    }

    @Override
    public Scenarios statedAt(long timeNs) {
        return new Scenarios(instrument, gains, underlyingPrice, timeNs);
    }
}
