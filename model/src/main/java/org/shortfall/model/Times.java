package org.shortfall.model;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Source times are longs that count nanoseconds since 1970. */
public final class Times {
    public static final long NS_PER_S = 1_000_000_000L;
    private static final Instant LATEST = Instant.parse("2200-01-01T00:00:00Z");

    public static final long NS_PER_DAY = 86_400 * NS_PER_S;
    private static final long NS_PER_US = 1000;

    /** After the open in London and New York, and on the same date in both, whether read in their zones or in UTC. */
    private static final LocalTime DURING_THE_DAY = LocalTime.of(16, 0);

    private static final DateTimeFormatter TO_THE_SECOND =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss", Locale.ROOT).withZone(ZoneOffset.UTC);

    /** Nearly every answer is of the present second, so its text is kept. */
    private static volatile Second latest = Second.of(0);

    private record Second(long number, String text) {
        static Second of(long number) {
            return new Second(number, TO_THE_SECOND.format(Instant.ofEpochSecond(number)));
        }
    }

    private Times() {}

    public static long toNs(Instant time) {
        if (time.isBefore(Instant.EPOCH) || time.isAfter(LATEST)) {
            throw new InvalidInputException("time " + time + " is outside the years 1970 to 2199");
        }
        return time.getEpochSecond() * NS_PER_S + time.getNano();
    }

    /** The time that stands for a trade of which only the date is known. */
    public static long duringNs(LocalDate date, ZoneId zone) {
        return toNs(date.atTime(DURING_THE_DAY).atZone(zone).toInstant());
    }

    /** The same for one that may be live. If it is reported on its date or earlier, it has the time of the report. */
    public static long ofReportNs(LocalDate tradeDate, ZoneId zone, long reportedNs) {
        return tradeDate.isBefore(LocalDate.ofInstant(toInstant(reportedNs), zone))
                ? duringNs(tradeDate, zone)
                : reportedNs;
    }

    public static long noonNs(LocalDate date, ZoneId zone) {
        return toNs(date.atTime(LocalTime.NOON).atZone(zone).toInstant());
    }

    public static Instant toInstant(long timeNs) {
        return Instant.ofEpochSecond(0, timeNs);
    }

    /** RFC 3339 in UTC, always to the microsecond, so that the texts sort as the times do. */
    public static String format(long timeNs) {
        Second second = latest;
        if (second.number != Math.floorDiv(timeNs, NS_PER_S)) {
            second = Second.of(Math.floorDiv(timeNs, NS_PER_S));
            latest = second;
        }
        String micros = Long.toString(Math.floorMod(timeNs, NS_PER_S) / NS_PER_US);
        return second.text + '.' + "0".repeat(6 - micros.length()) + micros + 'Z';
    }

    /** Drops what {@link #format} would, so that the text names the same time. */
    public static long toWholeMicros(long timeNs) {
        return timeNs - timeNs % NS_PER_US;
    }
}
