package org.shortfall.model;

import java.time.LocalDate;
import java.time.ZoneId;

/**
 * Says that an instrument's corporate actions at {@code startNs} were given as a date. An execution that states its trade date is
 * then before or after them by that date, whatever its time. Send it ahead of the actions, and under both names for a change of name.
 *
 * @param startNs the start of the date, which is the actions' effective or ex time
 */
public record ActionDate(String instrument, LocalDate date, long startNs) implements Input.ForEveryShard {
    public ActionDate {
        Limits.name("instrument", instrument);
        if (!TradeDays.mayStartAt(date.toEpochDay(), startNs)) {
            throw new InvalidInputException(
                    date + " does not start at " + Times.toInstant(startNs) + " in any time zone");
        }
    }

    public static ActionDate of(String instrument, LocalDate date, ZoneId zone) {
        return new ActionDate(
                instrument, date, Times.toNs(date.atStartOfDay(zone).toInstant()));
    }
}
