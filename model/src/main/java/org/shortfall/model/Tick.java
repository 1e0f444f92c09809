package org.shortfall.model;

/**
 * A price at its source's time. As an input it sets a mark, and says nothing about a feed being live.
 *
 * @param undated the source gave no time, so this is when it was sent, and the price may be much older
 * @param goodUntilNs until when a price that is set by hand counts as fresh. With zero it is stale at once. A feed ignores it
 */
public record Tick(
        String instrument,
        long price,
        long timeNs,
        @Added boolean undated,
        @Added(since = Version.V6) long goodUntilNs) implements Input.ForEveryShard {
    public Tick {
        Limits.name("instrument", instrument);
        Limits.price("price", price);
        Limits.whole("good_until", goodUntilNs, 0, Long.MAX_VALUE);
    }

    public Tick(String instrument, long price, long timeNs, boolean undated) {
        this(instrument, price, timeNs, undated, 0);
    }

    /** A price whose time is known. */
    public Tick(String instrument, long price, long timeNs) {
        this(instrument, price, timeNs, false);
    }

    /** The same price, vouched for until this time. */
    public Tick goodUntil(long untilNs) {
        return new Tick(instrument, price, timeNs, undated, untilNs);
    }

    /** The latest time wins, and at equal times the higher price, so that order of arrival never matters. */
    public static boolean supersedes(long timeNs, long price, long oldTimeNs, long oldPrice) {
        return timeNs > oldTimeNs || (timeNs == oldTimeNs && price > oldPrice);
    }
}
