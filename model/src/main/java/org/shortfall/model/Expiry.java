package org.shortfall.model;

import org.jspecify.annotations.Nullable;

/**
 * Closes every position in an instrument into cash: an option or a future as it expires, a bond as it is redeemed, or a
 * stock in a cash merger. An instrument is settled once.
 *
 * @param price the settlement price of one unit, as {@link Decimals}: for an option, what it is in the money by
 * @param lapsesInTheMoney set by the deciding shard, as another that was away may have only older marks to judge that by
 * @param underlyingPrice for an option, the underlying's fixing, from which its price must follow exactly. It may be null
 *     if the underlying's closing mark is the fixing, which an index's never is
 */
public record Expiry(
        String instrument,
        long price,
        @Added boolean lapsesInTheMoney,

        @Added(since = Version.V6) @Nullable Long underlyingPrice)
        implements Input.ForEveryShard {
    public Expiry {
        Limits.name("instrument", instrument);
        Limits.price("price", price);
        if (underlyingPrice != null) {
            Limits.price("underlying_price", underlyingPrice);
        }
    }

    public Expiry(String instrument, long price, boolean lapsesInTheMoney) {
        this(instrument, price, lapsesInTheMoney, null);
    }

    public Expiry(String instrument, long price) {
        this(instrument, price, false);
    }

    public Expiry fixedAt(long fixing) {
        return new Expiry(instrument, price, lapsesInTheMoney, fixing);
    }

    public Expiry of(String name) {
        return new Expiry(name, price, lapsesInTheMoney, underlyingPrice);
    }

    /** The same in other shares, where the fixing no longer applies. */
    public Expiry at(long newPrice) {
        return new Expiry(instrument, newPrice, lapsesInTheMoney);
    }
}
