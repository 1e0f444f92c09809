package org.shortfall.cli.csv;

import java.time.LocalDate;
import java.time.LocalTime;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A date or a time as a cell has it.
 *
 * @param time null for a date alone
 * @param zone empty if the cell names none
 */
record Written(
        String column, String text, LocalDate day, @Nullable LocalTime time, String zone) {
    private static final Pattern UTC = Pattern.compile("(?i)Z|(?:UTC|GMT)?(?:[-+]0+(?::00)?)?");

    boolean isMidnight() {
        return LocalTime.MIDNIGHT.equals(time);
    }

    Written on(LocalDate other) {
        return new Written(column, text, other, time, zone);
    }

    /** The date keeps its zone. UTC is the exception, since databases write it after dates that have no zone at all. */
    Written dateAlone() {
        return new Written(column, text, day, null, UTC.matcher(zone).matches() ? "" : zone);
    }

    /** With this zone, unless it names its own. */
    Written in(String otherwise) {
        return zone.isEmpty() ? new Written(column, text, day, time, otherwise) : this;
    }
}
