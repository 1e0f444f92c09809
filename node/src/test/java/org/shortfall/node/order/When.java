package org.shortfall.node.order;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** The test's times are seconds since the start of one Monday. */
final class When {
    static final int MINUTE = 60;
    static final int HOUR = 60 * MINUTE;
    static final int DAY = 24 * HOUR;
    static final int DAYS = 5;

    /** Everything has arrived by then. */
    static final int END = DAYS * DAY + 12 * HOUR;

    private static final Instant MONDAY = Instant.parse("2025-03-17T00:00:00Z");
    private static final DateTimeFormatter SHORT =
            DateTimeFormatter.ofPattern("EEE HH:mm:ss", Locale.ROOT).withZone(ZoneOffset.UTC);

    private When() {}

    static Instant instant(int time) {
        return MONDAY.plusSeconds(time);
    }

    static long ns(int time) {
        return instant(time).getEpochSecond() * 1_000_000_000L;
    }

    static LocalDate date(int time) {
        return LocalDate.ofInstant(instant(time), ZoneOffset.UTC);
    }

    static String text(int time) {
        return SHORT.format(instant(time));
    }
}
