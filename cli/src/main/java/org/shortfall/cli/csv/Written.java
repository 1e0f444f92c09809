package org.shortfall.cli.csv;

import java.time.LocalDate;
import java.time.LocalTime;
import org.jspecify.annotations.Nullable;

/**
 * A date or a time as a cell has it.
 *
 * @param time null for a date alone
 * @param zone empty if the cell names none
 */
record Written(
        String column, String text, LocalDate day, @Nullable LocalTime time, String zone) {
    boolean isMidnight() {
        return LocalTime.MIDNIGHT.equals(time);
    }

    Written on(LocalDate other) {
        return new Written(column, text, other, time, zone);
    }

    Written dateAlone() {
        return new Written(column, text, day, null, "");
    }

    /** With this zone, unless it names its own. */
    Written in(String otherwise) {
        return zone.isEmpty() ? new Written(column, text, day, time, otherwise) : this;
    }
}
