package org.shortfall.prices;

import org.shortfall.model.Times;
import org.shortfall.model.Timing;
import org.shortfall.protocol.Watermark;

/**
 * Wall time as offsets from this process's monotonic clock. The two differ only while clocks disagree, and each use
 * takes the one that errs toward stale.
 *
 * @param checked a peer's clock has been compared with this one, or there is no peer
 */
record TimeBounds(long earlyOffsetNs, long lateOffsetNs, long feedClockErrorNs, boolean checked) {
    /** A tick can take the rest of an answer's 250 ms to be relayed, committed and applied at every site. */
    private static final long NEARLY_STALE_NS = Timing.FRESH_NS - 75 * Durations.MS;

    long earlyNs(long nowNs) {
        return nowNs + earlyOffsetNs;
    }

    long lateNs(long nowNs) {
        return nowNs + lateOffsetNs;
    }

    /** The latest source time that a feed may claim now. */
    long latestAdmissibleNs(long nowNs) {
        return earlyNs(nowNs) + feedClockErrorNs;
    }

    /** Later than any replica would have admitted, allowing for the differences that round trips hide. */
    long clearlyFutureNs(long nowNs) {
        return lateNs(nowNs) + feedClockErrorNs + 100 * Durations.MS;
    }

    /** The larger of the two bounds on a watermark's age, or {@link Long#MAX_VALUE} if the clocks can't be right. */
    long ageNs(Watermark watermark, long nowNs, long wallNs) {
        if (!checked || watermark.timeNs() > clearlyFutureNs(nowNs)) {
            return Long.MAX_VALUE;
        }
        long bySourceTimeNs = Math.max(wallNs, lateNs(nowNs)) - watermark.timeNs() + feedClockErrorNs;
        return Math.max(0, Math.max(bySourceTimeNs, nowNs - watermark.heardAtNs()));
    }

    /** Whether a copy of a feed that reached this source time at that monotonic time may be far behind another. */
    boolean isSlow(long reachedNs, long atNs) {
        return earlyNs(atNs) - reachedNs >= Coverage.MOST_BEHIND_NS;
    }

    /** Whether such a copy's ticks may be stale by the time that answers show them. */
    boolean isNearlyStale(long reachedNs, long atNs) {
        return earlyNs(atNs) - reachedNs >= NEARLY_STALE_NS;
    }

    boolean isFresh(Watermark watermark, long nowNs) {
        return ageNs(watermark, nowNs, 0) <= Timing.FRESH_NS;
    }

    String describeFuture(long timeNs, long nowNs) {
        return "is dated " + Times.toInstant(timeNs) + ", " + (timeNs - earlyNs(nowNs)) / Durations.MS
                + " ms in the future; a feed's clock may be at most " + feedClockErrorNs / Durations.MS + " ms fast";
    }
}
