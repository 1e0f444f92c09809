package org.shortfall.model;

/**
 * Closes every position in an instrument into cash: an option or a future as it expires, a bond as it is redeemed, or a
 * stock in a cash merger. An instrument is settled once.
 *
 * @param price the settlement price of one unit, as {@link Decimals}: for an option, what it is in the money by
 * @param lapsesInTheMoney set by the deciding shard, as another that was away may have only older marks to judge that by
 */
public record Expiry(String instrument, long price, @Added boolean lapsesInTheMoney) implements Input.ForEveryShard {
    public Expiry {
        Limits.name("instrument", instrument);
        Limits.price("price", price);
    }

    public Expiry(String instrument, long price) {
        this(instrument, price, false);
    }

    public Expiry of(String name) {
        return new Expiry(name, price, lapsesInTheMoney);
    }

    public Expiry at(long newPrice) {
        return new Expiry(instrument, newPrice, lapsesInTheMoney);
    }
}
