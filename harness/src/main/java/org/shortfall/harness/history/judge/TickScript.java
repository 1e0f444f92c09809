package org.shortfall.harness.history.judge;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.shortfall.model.Decimals;
import org.shortfall.model.Tick;

/**
 * The ticks that the checker's sources publish, as a function of time since the start. A share's n-th tick is published
 * on schedule whether or not any line carries it, and its price ends in n, so a price names its tick and its age.
 *
 * @param prefix keeps this run's names apart from all others'
 */
public record TickScript(String prefix, long seed, long startWallNs) {
    public static final long MS = 1_000_000;
    public static final long SECOND = 1_000 * MS;
    public static final int FEEDS = 3;

    /** Each feed has a busy share and then a quiet one. */
    public static final int SHARES = 2 * FEEDS;

    /** This feed's lines never misbehave, so its accounts are stale only when the cluster is. */
    public static final int STEADY_FEED = 0;

    /** Added to a price while it is high. It exceeds every tick's number. */
    static final long SWING = 10_000_000;

    /** Under every price, so that no swing is large enough to make a mark suspect. */
    static final long FLOOR = 4 * SWING;

    private static final long BUSY_PERIOD_NS = 10 * MS;
    private static final long QUIET_PERIOD_NS = 700 * MS;
    private static final int TICKS_PER_MOOD = 4;

    /** The same in every run, since a cluster has room for few feeds. */
    public static String feedName(int feed) {
        return "check-" + feed;
    }

    public static int feedOf(int share) {
        return share % FEEDS;
    }

    public static boolean isQuiet(int share) {
        return share >= FEEDS;
    }

    public static long publishedNs(int share, long tick) {
        return tick * periodNs(share);
    }

    public static long latestTick(int share, long timeNs) {
        return Math.max(0, timeNs) / periodNs(share);
    }

    public String shareName(int share) {
        return prefix + "share-" + share;
    }

    public long wallNs(long timeNs) {
        return startWallNs + timeNs;
    }

    public boolean isHigh(int share, long tick) {
        long mood = isQuiet(share) ? tick : tick / TICKS_PER_MOOD;
        return new SplittableRandom(seed + mood * SHARES + share).nextBoolean();
    }

    /** In whole dollars. Tick 0 is the opening price. */
    public long dollars(int share, long tick) {
        return FLOOR + tick + (isHigh(share, tick) ? SWING : 0);
    }

    public Tick tick(int share, long tick) {
        return new Tick(shareName(share), dollars(share, tick) * Decimals.ONE, wallNs(publishedNs(share, tick)));
    }

    /** The last tick of each of a feed's shares that ticked after {@code fromNs}, up to {@code toNs}. */
    public List<Tick> ticks(int feed, long fromNs, long toNs) {
        return IntStream.of(feed, feed + FEEDS)
                .filter(share -> latestTick(share, toNs) > latestTick(share, fromNs))
                .mapToObj(share -> tick(share, latestTick(share, toNs)))
                .toList();
    }

    /** The last tick of each of a feed's shares up to this time, which may be its opening price. */
    public List<Tick> image(int feed, long toNs) {
        return IntStream.of(feed, feed + FEEDS)
                .mapToObj(share -> tick(share, latestTick(share, toNs)))
                .toList();
    }

    /** The one price of the stock that counts fills, which is on the steady feed. */
    public Tick tally() {
        return new Tick(prefix + "tally", Decimals.ONE, wallNs(0));
    }

    private static long periodNs(int share) {
        return isQuiet(share) ? QUIET_PERIOD_NS : BUSY_PERIOD_NS;
    }
}
