package org.shortfall.ledger.backoffice.payouts;

import static java.time.temporal.TemporalAdjusters.dayOfWeekInMonth;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.MonthDay;
import java.time.ZoneOffset;
import org.shortfall.model.Times;

/**
 * When a US listed option expires on its last day. The rule for daylight saving time, in force since 2007, is written out here because
 * replicas must agree, and their JDKs may have different time-zone data.
 */
public final class UsOptionHours {
    private static final LocalTime OPENING = LocalTime.of(9, 30);

    // Options on some funds and indexes trade for a quarter of an hour after the stock market closes.
    private static final LocalTime CLOSE = LocalTime.of(16, 15);
    private static final LocalTime EARLY_CLOSE = LocalTime.of(13, 15);

    private UsOptionHours() {}

    public static long expiryNs(LocalDate date, boolean settlesInTheMorning) {
        LocalTime time = settlesInTheMorning ? OPENING : closesEarly(date) ? EARLY_CLOSE : CLOSE;
        return date.toEpochSecond(time, newYorkOffset(date)) * Times.NS_PER_S;
    }

    private static boolean closesEarly(LocalDate date) {
        LocalDate thanksgiving = nth(4, DayOfWeek.THURSDAY, Month.NOVEMBER, date.getYear());
        return date.equals(thanksgiving.plusDays(1))
                || MonthDay.from(date).equals(MonthDay.of(Month.JULY, 3))
                || MonthDay.from(date).equals(MonthDay.of(Month.DECEMBER, 24));
    }

    private static ZoneOffset newYorkOffset(LocalDate date) {
        boolean isSummer = !date.isBefore(nth(2, DayOfWeek.SUNDAY, Month.MARCH, date.getYear()))
                && date.isBefore(nth(1, DayOfWeek.SUNDAY, Month.NOVEMBER, date.getYear()));
        return ZoneOffset.ofHours(isSummer ? -4 : -5);
    }

    private static LocalDate nth(int ordinal, DayOfWeek day, Month month, int year) {
        return LocalDate.of(year, month, 1).with(dayOfWeekInMonth(ordinal, day));
    }
}
