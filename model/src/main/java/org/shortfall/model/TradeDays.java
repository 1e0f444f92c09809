package org.shortfall.model;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;

/**
 * Compares trades with boundaries that were given as dates. An evening session belongs to the next trade date, so a trade's time
 * and its date can be on different sides of midnight. Days count from 1970. Only {@link #cutOffOf} and {@link #cutOffAt} use time-zone rules.
 */
public final class TradeDays {
    /** The day of a trade that states no date, or of a cut-off that is a time. */
    public static final long NONE = 0;

    /** Every time zone is a whole number of these from UTC. */
    private static final long ZONE_STEP_NS = Duration.ofMinutes(15).toNanos();

    private static final long EASTMOST_NS = Duration.ofHours(14).toNanos();
    private static final long WESTMOST_NS = Duration.ofHours(12).toNanos();

    /** Zones span 26 hours, so a few share their midnight. New Zealand's summer time is chosen over American Samoa. */
    private static final long EASTMOST_CUT_OFF_NS = Duration.ofHours(13).toNanos();

    /** By midnight in Chicago, which is this long after midnight in UTC, every market has ended that trade date. */
    private static final long LAST_MARKET_NS = Duration.ofHours(6).toNanos();

    private TradeDays() {}

    /**
     * The cut-off of an opening or a statement that is as of a date: the last nanosecond of that date. In the few Pacific zones whose
     * midnight would name another date, it is a nanosecond earlier, and so counts as a time.
     */
    public static Instant cutOffOf(LocalDate date, ZoneId zone) {
        long endNs = Times.toNs(date.plusDays(1).atStartOfDay(zone).toInstant()) - 1;
        return Times.toInstant(endingAt(endNs) == date.toEpochDay() ? endNs : endNs - 1);
    }

    /**
     * The cut-off that is a time. If it would pass for another zone's date, it is a nanosecond earlier. A time in UTC stays as it is,
     * because that is how the cut-off of a date is printed.
     */
    public static Instant cutOffAt(ZonedDateTime time) {
        if (time.getZone().equals(ZoneOffset.UTC) || !isDate(Times.toNs(time.toInstant()))) {
            return time.toInstant();
        }
        return time.toLocalTime().equals(LocalTime.MAX)
                ? cutOffOf(time.toLocalDate(), time.getZone())
                : time.toInstant().minusNanos(1);
    }

    /** Whether a cut-off is the last nanosecond before some zone's midnight, and so stands for a date. */
    public static boolean isDate(long cutOffNs) {
        return (cutOffNs + 1) % ZONE_STEP_NS == 0;
    }

    /** The first cut-off that stands for a date and covers this time. */
    public static long nextDateCutOffNs(long timeNs) {
        return (timeNs / ZONE_STEP_NS + 1) * ZONE_STEP_NS - 1;
    }

    /** The day that a cut-off stands for, or {@link #NONE}. */
    public static long endingAt(long cutOffNs) {
        return isDate(cutOffNs) ? Math.max(NONE, (cutOffNs + 1 + EASTMOST_CUT_OFF_NS) / Times.NS_PER_DAY - 1) : NONE;
    }

    static boolean mayStartAt(long day, long timeNs) {
        return timeNs >= 0
                && day >= Math.ceilDiv(timeNs - WESTMOST_NS, Times.NS_PER_DAY)
                && day <= (timeNs + EASTMOST_NS) / Times.NS_PER_DAY;
    }

    /** Whether, in some zone, the time is before the start of the day. */
    public static boolean mayPrecede(long timeNs, long day) {
        return day != NONE && timeNs < day * Times.NS_PER_DAY + WESTMOST_NS;
    }

    /** The latest time at which a market's trade date begins by its own calendar. */
    public static long latestStartNs(long day) {
        return day * Times.NS_PER_DAY + LAST_MARKET_NS;
    }

    /** Whether a trade was entered after a cut-off, under a trade date that was over by then. That statement may or may not have it. */
    public static boolean isBackdated(long timeNs, long tradeDay, long cutOffNs) {
        return tradeDay != NONE
                && timeNs > cutOffNs
                && timeNs >= latestStartNs(tradeDay + 1)
                && tradeDay <= endingAt(cutOffNs);
    }

    /** Whether to leave a trade or its charge out of an account as of a cut-off. */
    public static boolean isAfter(long timeNs, long tradeDay, long cutOffNs) {
        return placedByCutOff(timeNs, tradeDay, cutOffNs) > cutOffNs || isBackdated(timeNs, tradeDay, cutOffNs);
    }

    /** The time nearest to a trade's own that is on the same side of a day's start as its trade date. */
    public static long placed(long timeNs, long tradeDay, long day, long startNs) {
        if (tradeDay == NONE) {
            return timeNs;
        }
        return tradeDay >= day ? Math.max(timeNs, startNs) : Math.min(timeNs, startNs - 1);
    }

    /** The same for a cut-off, which may be a time. */
    public static long placedByCutOff(long timeNs, long tradeDay, long cutOffNs) {
        long day = tradeDay == NONE ? NONE : endingAt(cutOffNs);
        return day == NONE ? timeNs : placed(timeNs, tradeDay, day + 1, cutOffNs + 1);
    }
}
