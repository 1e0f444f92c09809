package org.shortfall.model.naming;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.temporal.TemporalAdjusters;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When a contract ends.
 *
 * @param month the contract's month, which for many commodities is after the one in which it expires. Null if only a date is stated
 * @param date the day of expiry, if that is stated
 * @param isMonthly the sender is known to mean an option's standard expiry by a month alone, and never a weekly one
 */
public record Maturity(@Nullable YearMonth month, @Nullable LocalDate date, boolean isMonthly) {
    private static final int STANDARD_WEEK = 3;

    public Maturity(@Nullable YearMonth month, @Nullable LocalDate date) {
        this(month, date, false);
    }

    public static Maturity on(LocalDate date) {
        return new Maturity(null, date);
    }

    public static Maturity inWeek(YearMonth month, int week) {
        return new Maturity(month, month.atDay(1).with(TemporalAdjusters.dayOfWeekInMonth(week, DayOfWeek.FRIDAY)));
    }

    /** The stated day, or else every day of the month. */
    public Stream<LocalDate> days() {
        LocalDate first = nearestMonth().atDay(1);
        return date != null ? Stream.of(date) : first.datesUntil(first.plusMonths(1));
    }

    /** FIX 4.2 states a day of expiry as a month and a day, so a month that holds the date need not be the contract's. */
    boolean mayBeMonthOfExpiry() {
        return date != null && YearMonth.from(date).equals(month);
    }

    /** The stated month, or else that of the date. */
    public YearMonth nearestMonth() {
        return month != null ? month : YearMonth.from(Objects.requireNonNull(date));
    }

    /** The stated day, or else the month's standard one: its third Friday. */
    LocalDate optionExpiry() {
        return date != null
                ? date
                : inWeek(Objects.requireNonNull(month), STANDARD_WEEK).optionExpiry();
    }

    @Override
    public String toString() {
        return String.valueOf(date != null ? date : month);
    }
}
