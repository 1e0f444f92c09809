package org.shortfall.prices;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Answer;
import org.shortfall.model.Clock;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Tick;
import org.shortfall.model.Timing;
import org.shortfall.protocol.Watermark;

/** Bounds the age of the prices behind an answer. Any thread may call it; a reader takes no lock and keeps no garbage. */
public final class Freshness {
    /** Stands for the time at which a value was asked for, when that time is unknown. */
    public static final long NOT_KNOWN = Long.MIN_VALUE;

    /** Far more than can be cut in the time for which an epoch is fresh. */
    private static final int EPOCHS_KEPT = 512;

    private static final class AsOf {
        final long epoch;
        final long appliedAtNs;
        final long latestMarkNs;
        final @Nullable Watermark[] byFeed;
        volatile MissingTicks missing;

        /** Of the flagged ticks that this epoch lacks, including those that came when it was no longer the latest. */
        volatile OldestLate flagged = OldestLate.NONE;

        /** By feed, of the late ticks that this epoch lacks and that reached this site after a later epoch had them. */
        final AtomicReferenceArray<@Nullable OldestLate> overtaken;

        AsOf(long epoch, long appliedAtNs, long latestMarkNs, List<Watermark> watermarks, MissingTicks missing) {
            this.missing = missing;
            this.appliedAtNs = appliedAtNs;
            this.latestMarkNs = latestMarkNs;
            this.epoch = epoch;
            byFeed = new Watermark
                    [watermarks.isEmpty() ? 0 : watermarks.getLast().feed() + 1];
            for (Watermark each : watermarks) {
                Invariants.check(byFeed[each.feed()] == null, "an epoch has two watermarks for one feed");
                byFeed[each.feed()] = each;
            }
            overtaken = new AtomicReferenceArray<>(byFeed.length);
        }

        @Nullable
        Watermark watermark(int feed) {
            return feed < byFeed.length ? byFeed[feed] : null;
        }

        OldestLate overtaken(int feed) {
            return Objects.requireNonNullElse(overtaken.get(feed), OldestLate.NONE);
        }
    }

    private final Clock clock;
    private final Timekeeper time;
    private final FlaggedTicks flags;
    private final FeedAssignments assignments = new FeedAssignments();
    private final AtomicReferenceArray<AsOf> recent = new AtomicReferenceArray<>(EPOCHS_KEPT);
    private volatile AsOf latest = new AsOf(-1, 0, 0, List.of(), MissingTicks.none(0));

    /** By feed, how many names the ledger has given whose held ticks the desk has yet to count. */
    private final int[] uncountedNames = new int[Limits.MAX_FEEDS];

    /** By feed, the time of the earliest of those ticks. */
    private final AtomicLongArray uncountedSinceNs = new AtomicLongArray(MissingTicks.noTimes());

    // What the ledger has applied. It is set before any answer can reflect it, so the desk may not have heard yet.
    private volatile long manualFeed;
    private volatile long namedFeeds;
    private volatile long appliedEpoch = -1;
    private volatile long epochOfLastMention = -1;
    private volatile Needed needed = new Needed(Long.MAX_VALUE, 0);
    private volatile long vouchedUntilNs = Long.MAX_VALUE;

    /** The same as of each recent epoch, since the workers may still answer from one that the ledger has left. */
    private final AtomicLongArray vouchedUntilByEpochNs = new AtomicLongArray(
            LongStream.generate(() -> Long.MAX_VALUE).limit(EPOCHS_KEPT).toArray());

    /** The ledger has been waiting since a monotonic time for an epoch of this wall time. */
    private record Needed(long timeNs, long sinceNs) {}

    Freshness(Clock clock, Timekeeper time, FlaggedTicks flags) {
        this.flags = flags;
        this.clock = clock;
        this.time = time;
    }

    /**
     * An upper bound, now, on the age of the prices from these feeds as of an epoch. It is {@link Answer#UNKNOWN_AGE} if
     * one of them was not complete, and 0 for no feeds.
     */
    public int ageMs(long epoch, long feedMask) {
        return ageMs(epoch, feedMask, NOT_KNOWN);
    }

    /**
     * The same, for values that the workers were asked for at this monotonic time or later. It leaves out the ticks
     * that they had been told of by then, which {@link #lateTickAgeMs} counts for their holders.
     */
    public int ageMs(long epoch, long feedMask, long valuedSinceNs) {
        return ageMs(epoch, feedMask, valuedSinceNs, Long.MAX_VALUE);
    }

    /** The same, without the ticks that came after {@code noticedByNs} and were journaled already. */
    public int ageMs(long epoch, long feedMask, long valuedSinceNs, long noticedByNs) {
        long feeds = withoutManual(feedMask);
        if (feeds == 0) {
            return 0;
        }
        AsOf asOf = asOf(epoch);
        if (asOf == null) {
            return Answer.UNKNOWN_AGE;
        }
        // A watermark from before a definition holds until the new instrument is
        // mentioned: its holders are stale anyway.
        boolean mayBeOutdated = epoch > asOf.epoch && (epochOfLastMention > asOf.epoch || epoch > appliedEpoch);
        return ageMs(asOf, feeds, mayBeOutdated, Math.max(asOf.appliedAtNs, valuedSinceNs), noticedByNs);
    }

    /** Whether these feeds' watermarks at the latest epoch are fresh, whatever ticks of this site's it lacks. */
    public boolean areLive(long feedMask) {
        AsOf asOf = latest;
        for (long rest = withoutManual(feedMask); rest != 0; rest &= rest - 1) {
            if (ageMs(asOf.watermark(Long.numberOfTrailingZeros(rest))) > Limits.FRESH_MS) {
                return false;
            }
        }
        return true;
    }

    /** Whether any feed has been complete within the last minute. None has while a book is loaded before the market opens. */
    public boolean isAnyFeedRunning() {
        AsOf asOf = latest;
        for (long rest = withoutManual(namedFeeds); rest != 0; rest &= rest - 1) {
            if (ageMs(asOf.watermark(Long.numberOfTrailingZeros(rest))) < TimeUnit.MINUTES.toMillis(1)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Whether something that only an epoch can journal, such as the end of a {@code good_until} or of a session's lease, has been
     * due for longer than an answer may be old. Answers that use a feed show such a stall in their age, and no others do.
     */
    public boolean isEpochOverdue(long nowNs) {
        Needed next = needed;
        return next.timeNs < time.bounds().earlyNs(nowNs) - Timing.FRESH_NS
                && nowNs - next.sinceNs > Timing.FRESH_NS
                && (latest.epoch < 0 || nowNs - latest.appliedAtNs > Timing.FRESH_NS);
    }

    /**
     * Whether a value of this epoch may use a price by hand whose time has run out unmarked. The ledger marks such a price half a second
     * early, so this takes a stall, which a value that uses a feed shows in its age.
     */
    public boolean mayOutliveAHandPrice(long epoch, long nowNs) {
        long untilNs = epoch > appliedEpoch ? vouchedUntilNs : vouchedUntilByEpochNs.get(slot(epoch));
        return untilNs <= time.bounds().earlyNs(nowNs);
    }

    /** The ledger says until when all the prices by hand that it has not marked old are good. */
    public synchronized void vouchedUntil(long timeNs) {
        vouchedUntilNs = timeNs;
        vouchedUntilByEpochNs.accumulateAndGet(slot(appliedEpoch), timeNs, Math::min);
    }

    /**
     * Whether it may be later than the journal's time by more than an answer may be old. Either the only two clocks differ, or all
     * have gone back from a time that this node has seen.
     */
    public boolean isTimeInDoubt(long nowNs) {
        return latestPlausibleNs(nowNs) - time.bounds().earlyNs(nowNs) > Timing.FRESH_NS;
    }

    /** Whether something that only an epoch can journal is due, if the later of two such times is the right one. */
    public boolean mayBeDueUnseen(long nowNs) {
        return isTimeInDoubt(nowNs) && needed.timeNs < latestPlausibleNs(nowNs) - Timing.FRESH_NS;
    }

    private long latestPlausibleNs(long nowNs) {
        TimeBounds bounds = time.bounds();
        return Math.max(time.provedNs(nowNs), time.agreed().isSettled() ? bounds.earlyNs(nowNs) : bounds.lateNs(nowNs));
    }

    /** A read can overtake the desk, so the age of the instrument's feed counts from this time until the desk runs the result. */
    synchronized Runnable awaitHeldTicks(int id, long heldSinceNs) {
        int feed = assignments.feedOf(id);
        if (feed == FeedAssignments.NO_FEED || heldSinceNs == Long.MAX_VALUE) {
            return () -> {};
        }
        uncountedNames[feed]++;
        uncountedSinceNs.accumulateAndGet(feed, heldSinceNs, Math::min);
        return () -> countedHeldTicks(feed);
    }

    private synchronized void countedHeldTicks(int feed) {
        if (--uncountedNames[feed] == 0) {
            uncountedSinceNs.set(feed, Long.MAX_VALUE);
        }
    }

    synchronized void epochNeededAt(long timeNs) {
        if (timeNs != needed.timeNs) {
            needed = new Needed(timeNs, clock.monotonicNs());
        }
    }

    /** A mask of the feeds that some instrument names. */
    public long namedFeeds() {
        return namedFeeds;
    }

    /** Leaves out the bit of instruments that are priced by hand, whose prices have no age. */
    public long withoutManual(long feedMask) {
        return feedMask & ~manualFeed;
    }

    /**
     * The age of the oldest late tick that this site has for an instrument and that an epoch lacks, or 0 if there is
     * none. Ticks that were first noticed after {@code noticedByNs}, on the monotonic clock, do not count.
     */
    public int lateTickAgeMs(long epoch, int instrument, long noticedByNs) {
        long timeNs = flags.oldestNs(instrument, epoch, noticedByNs);
        return flags.knowsAllAt(epoch) ? tickAgeMs(timeNs) : worstLateTickAgeMs(epoch, noticedByNs);
    }

    /** An upper bound on {@link #lateTickAgeMs} for every instrument. */
    public int worstLateTickAgeMs(long epoch, long noticedByNs) {
        AsOf asOf = asOf(epoch);
        return asOf == null ? Answer.UNKNOWN_AGE : tickAgeMs(asOf.flagged.timeNs(noticedByNs));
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

    synchronized void listed(int id, int feed, String feedName) {
        int oldFeed = assignments.feedOf(id);
        assignments.assign(id, feed, feedName);
        long vacated = oldFeed != FeedAssignments.NO_FEED && assignments.isEmpty(oldFeed) ? 1L << oldFeed : 0;
        namedFeeds = (namedFeeds | 1L << feed) & ~vacated;
        manualFeed = feedName.equals(Instrument.MANUAL_FEED) ? 1L << feed : manualFeed & ~(1L << feed);
    }

    /** Returns whether a snapshot came before this epoch, in which any instrument may have been mentioned. */
    synchronized boolean applied(long epoch, boolean hasMentions) {
        boolean followsSnapshot = epoch != appliedEpoch + 1;
        if (hasMentions || followsSnapshot) {
            epochOfLastMention = epoch;
        }
        vouchedUntilByEpochNs.set(slot(epoch), vouchedUntilNs);
        appliedEpoch = epoch;
        return followsSnapshot;
    }

    /** Whether the ledger applied the first of its latest epochs before this time. */
    boolean wasAppliedBefore(int latestEpochs, long timeNs) {
        AsOf first = asOf(appliedEpoch - latestEpochs + 1);
        return latestEpochs > 0 && (first == null || first.appliedAtNs - timeNs < 0);
    }

    /** Replaces the latest epoch's missing ticks. Earlier epochs, at which the workers may still be, lack them too. */
    void amend(MissingTicks missing) {
        AsOf asOf = latest;
        asOf.missing = missing;
        while ((asOf = asOf(asOf.epoch - 1)) != null && asOf.missing.omits(missing, asOf.byFeed)) {
            asOf.missing = asOf.missing.with(missing);
        }
    }

    /** Counts newly flagged ticks toward the latest epoch and the earlier ones, at which the workers may still be. */
    void flagged(OldestLate ticks) {
        for (AsOf asOf = latest; asOf != null; asOf = asOf(asOf.epoch - 1)) {
            OldestLate both = asOf.flagged.and(ticks);
            if (both.equals(asOf.flagged)) {
                // Every earlier epoch lacks all that this one does.
                return;
            }
            asOf.flagged = both;
        }
    }

    /** Counts a tick that has just come toward its feed's age, at the last epoch that lacks it and the earlier ones. */
    void overtaken(long lastEpoch, int feed, long timeNs, long nowNs) {
        for (AsOf asOf = asOf(lastEpoch);
                asOf != null && nowNs - asOf.appliedAtNs <= Timing.FRESH_NS;
                asOf = asOf(asOf.epoch - 1)) {
            Watermark watermark = asOf.watermark(feed);
            if (watermark == null) {
                continue;
            }
            // Whichever of these holds, it holds for every earlier epoch too.
            if (watermark.timeNs() <= timeNs || asOf.overtaken(feed).cameLateNs() <= timeNs) {
                return;
            }
            asOf.overtaken.set(feed, asOf.overtaken(feed).and(OldestLate.cameLate(timeNs, nowNs)));
        }
    }

    /** The watermarks are in order of feed, with local stamps. */
    void record(long epoch, long appliedAtNs, long latestMarkNs, List<Watermark> watermarks, MissingTicks missing) {
        AsOf asOf = new AsOf(epoch, appliedAtNs, latestMarkNs, watermarks, missing);
        asOf.flagged = flags.oldestOpen();
        recent.set(slot(epoch), asOf);
        latest = asOf;
    }

    int ageMs(@Nullable Watermark watermark) {
        long nowNs = clock.monotonicNs();
        return watermark == null
                ? Answer.UNKNOWN_AGE
                : roundUpToMs(time.bounds().ageNs(watermark, nowNs, wallNs(nowNs)));
    }

    /** An upper bound on how long ago a time of the journal was. */
    public int sinceMs(long timeNs) {
        long nowNs = clock.monotonicNs();
        return roundUpToMs(Math.max(0, Math.max(wallNs(nowNs), time.bounds().lateNs(nowNs)) - timeNs));
    }

    private long wallNs(long nowNs) {
        return Math.max(clock.wallNs(), time.provedNs(nowNs));
    }

    private int tickAgeMs(long timeNs) {
        return timeNs == Long.MAX_VALUE ? 0 : ageMs(new Watermark(0, timeNs, clock.monotonicNs(), 0));
    }

    /** The ledger may be an epoch ahead of the desk. An earlier epoch's watermarks hold for it too. */
    private @Nullable AsOf asOf(long epoch) {
        AsOf asOf = latest;
        if (epoch >= asOf.epoch) {
            return asOf;
        }
        asOf = recent.get(slot(epoch));
        return asOf != null && asOf.epoch == epoch ? asOf : null;
    }

    private int ageMs(AsOf asOf, long feedMask, boolean mayBeOutdated, long valuedSinceNs, long noticedByNs) {
        TimeBounds bounds = time.bounds();
        long nowNs = clock.monotonicNs();
        long wallNs = wallNs(nowNs);
        if (asOf.latestMarkNs > bounds.clearlyFutureNs(nowNs)) {
            return Answer.UNKNOWN_AGE;
        }
        long ageNs = 0;
        for (long rest = feedMask; rest != 0; rest &= rest - 1) {
            int feed = Long.numberOfTrailingZeros(rest);
            Watermark watermark = asOf.watermark(feed);
            if (watermark == null || (mayBeOutdated && watermark.instrumentsDigest() != assignments.digest(feed))) {
                return Answer.UNKNOWN_AGE;
            }
            // The desk adds held ticks to the missing ones before it ends their wait, so they are read in this order.
            long lackedNs = Math.min(uncountedSinceNs.get(feed), asOf.missing.oldestNs(feed, valuedSinceNs));
            lackedNs = Math.min(lackedNs, asOf.overtaken(feed).timeNs(noticedByNs));
            Watermark lowered = lackedNs < watermark.timeNs()
                    ? new Watermark(feed, lackedNs, watermark.heardAtNs(), watermark.instrumentsDigest())
                    : watermark;
            ageNs = Math.max(ageNs, bounds.ageNs(lowered, nowNs, wallNs));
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
