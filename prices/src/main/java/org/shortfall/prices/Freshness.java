package org.shortfall.prices;

import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.Clock;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Watermark;

/** Bounds the age of the prices behind an answer. Any thread may call it; it takes no lock and keeps no garbage. */
public final class Freshness {
    /** Far more than can be cut in the time for which an epoch is fresh. */
    private static final int EPOCHS_KEPT = 512;

    private static final class AsOf {
        final long epoch;
        final long latestMarkNs;
        final @Nullable Watermark[] byFeed;

        AsOf(long epoch, long latestMarkNs, List<Watermark> watermarks) {
            this.latestMarkNs = latestMarkNs;
            this.epoch = epoch;
            byFeed = new Watermark
                    [watermarks.isEmpty() ? 0 : watermarks.getLast().feed() + 1];
            watermarks.forEach(watermark -> byFeed[watermark.feed()] = watermark);
        }
    }

    private final Clock clock;
    private final Timekeeper time;
    private final Rosters rosters;
    private final AtomicReferenceArray<AsOf> recent = new AtomicReferenceArray<>(EPOCHS_KEPT);
    private volatile AsOf latest = new AsOf(-1, 0, List.of());

    /** The rosters must change before any answer can reflect the change. */
    Freshness(Clock clock, Timekeeper time, Rosters rosters) {
        this.clock = clock;
        this.time = time;
        this.rosters = rosters;
    }

    /**
     * An upper bound, now, on the age of the prices from these feeds as of an epoch. It is {@link Answer#UNKNOWN_AGE} if
     * one of them was not complete, and 0 for no feeds.
     */
    public int ageMs(long epoch, long feedMask) {
        if (feedMask == 0) {
            return 0;
        }
        // The ledger may be an epoch ahead of the desk. An earlier epoch's watermarks hold for it too.
        AsOf asOf = latest;
        if (epoch < asOf.epoch) {
            asOf = recent.get(slot(epoch));
            if (asOf == null || asOf.epoch != epoch) {
                return Answer.UNKNOWN_AGE;
            }
        }
        return ageMs(asOf, feedMask);
    }

    /** Refuses a tick that is dated in the future, which would block its instrument's later ticks. */
    public void requireNotFuture(Tick tick) {
        TimeBounds bounds = time.bounds();
        long nowNs = clock.monotonicNs();
        if (tick.timeNs() > bounds.latestAdmissibleNs(nowNs)) {
            throw new InvalidInputException(
                    "the tick for " + tick.instrument() + " " + bounds.describeFuture(tick.timeNs(), nowNs));
        }
    }

    /** The watermarks are in order of feed, with local stamps. */
    void record(long epoch, long latestMarkNs, List<Watermark> watermarks) {
        AsOf asOf = new AsOf(epoch, latestMarkNs, watermarks);
        recent.set(slot(epoch), asOf);
        latest = asOf;
    }

    int ageMs(@Nullable Watermark watermark) {
        return watermark == null
                ? Answer.UNKNOWN_AGE
                : roundUpToMs(time.bounds().ageNs(watermark, clock.monotonicNs(), clock.wallNs()));
    }

    private int ageMs(AsOf asOf, long feedMask) {
        TimeBounds bounds = time.bounds();
        long nowNs = clock.monotonicNs();
        long wallNs = clock.wallNs();
        if (asOf.latestMarkNs > bounds.clearlyFutureNs(nowNs)) {
            return Answer.UNKNOWN_AGE;
        }
        long ageNs = 0;
        for (long rest = feedMask; rest != 0; rest &= rest - 1) {
            int feed = Long.numberOfTrailingZeros(rest);
            Watermark watermark = feed < asOf.byFeed.length ? asOf.byFeed[feed] : null;
            if (watermark == null || watermark.roster() != rosters.digest(feed)) {
                return Answer.UNKNOWN_AGE;
            }
            ageNs = Math.max(ageNs, bounds.ageNs(watermark, nowNs, wallNs));
        }
        return roundUpToMs(ageNs);
    }

    private static int roundUpToMs(long ageNs) {
        return (int) Math.min(Answer.UNKNOWN_AGE, Math.ceilDiv(ageNs, Durations.MS));
    }

    private static int slot(long epoch) {
        return (int) (epoch & (EPOCHS_KEPT - 1));
    }
}
