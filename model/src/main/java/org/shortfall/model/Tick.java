package org.shortfall.model;

/**
 * A price at its source's time. As an input it sets a mark, and says nothing about a feed being live.
 *
 * @param undated the source gave no time, so this is when it was sent, and the price may be much older
 */
public record Tick(
        String instrument, long price, long timeNs, @Added boolean undated) implements Input.ForEveryShard {
    public Tick {
        Limits.name("instrument", instrument);
        Limits.price("price", price);
    }

    /** A price whose time is known. */
    public Tick(String instrument, long price, long timeNs) {
        this(instrument, price, timeNs, false);
    }

    /** The latest time wins, and at equal times the higher price, so that order of arrival never matters. */
    public static boolean supersedes(long timeNs, long price, long oldTimeNs, long oldPrice) {
        return timeNs > oldTimeNs || (timeNs == oldTimeNs && price > oldPrice);
    }
}
