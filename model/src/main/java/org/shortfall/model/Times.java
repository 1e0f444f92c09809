package org.shortfall.model;

import java.time.Instant;

/** Source times are longs that count nanoseconds since 1970. */
public final class Times {
    private static final long NS_PER_S = 1_000_000_000L;
    private static final Instant LATEST = Instant.parse("2200-01-01T00:00:00Z");

    private Times() {}

    public static long toNs(Instant time) {
        if (time.isBefore(Instant.EPOCH) || time.isAfter(LATEST)) {
            throw new InvalidInputException("time " + time + " is outside the years 1970 to 2199");
        }
        return time.getEpochSecond() * NS_PER_S + time.getNano();
    }

    public static Instant toInstant(long timeNs) {
        return Instant.ofEpochSecond(0, timeNs);
    }
}
