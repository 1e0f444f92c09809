package org.shortfall.cli.csv;

import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Times;
import org.shortfall.model.TradeDays;
import org.shortfall.model.rows.Layout;
import org.shortfall.model.rows.RowKind;

/**
 * When a row's trade, cash or price is from. That goes by what its cells hold, whatever their columns are called.
 *
 * @param written null if the row has no date at all
 * @param joinsATradeDate a time of day was put on a date that may be a session's, and not the calendar's
 */
record RowTime(Row row, @Nullable Written written, boolean joinsATradeDate) {
    private static final String DATE = Qualifier.DATE.column();
    private static final ZoneId NEW_YORK = ZoneId.of("America/New_York");

    /** In the file's zone. Osaka's night session is the earliest to open. */
    private static final LocalTime EVENING = LocalTime.of(16, 30);

    // In New York, where the next trade date begins for futures and currencies, and for stocks and their options.
    private static final LocalTime FUTURES_ROLL = LocalTime.of(17, 0);
    private static final LocalTime STOCKS_ROLL = LocalTime.of(20, 0);

    private static final int LONGEST_WEEKEND_DAYS = 4;

    private static final Set<Layout> AMENDMENTS =
            Set.of(RowKind.BUSTS, RowKind.CORRECTIONS, RowKind.EXECUTION_BUSTS, RowKind.EXECUTION_CORRECTIONS);

    static RowTime of(Row row) {
        Written date = dateIn(row, DATE);
        if (AMENDMENTS.contains(row.header().layout())) {
            return ofAmendment(row, date);
        }
        return on(row, date, dateIn(row, "trade_date"));
    }

    /** A bust's or correction's trade date is its trade's, so it dates no time of day. */
    private static RowTime ofAmendment(Row row, @Nullable Written date) {
        return date == null && row.has("trade_date") && row.has("time") && Dates.isTimeAlone(row.cell("time"))
                ? new RowTime(row, null, false)
                : on(row, date, null);
    }

    private static RowTime on(Row row, @Nullable Written date, @Nullable Written tradeDate) {
        Written given = date != null ? date : tradeDate;
        if (!row.has("time")) {
            boolean tradeDateSaysMore =
                    tradeDate != null && tradeDate.time() != null && (date == null || date.time() == null);
            return new RowTime(row, tradeDateSaysMore ? tradeDate : given, false);
        }
        String text = row.cell("time");
        if (given == null || !Dates.isTimeAlone(text)) {
            Written own = stamp(row, "time");
            return new RowTime(row, own.time() == null && given != null && given.time() != null ? given : own, false);
        }
        Written joined = meant(row, row.dates().read("time", given.day() + " " + text));
        if (joined.time() == null) {
            return new RowTime(row, given, false);
        }
        if (given.time() != null && !minuteOf(given).equals(minuteOf(joined))) {
            throw new InvalidInputException(
                    "time '%s' is not that in %s '%s'".formatted(text, given.column(), given.text()));
        }
        long daysEarlier = tradeDate == null ? 0 : given.day().until(tradeDate.day(), ChronoUnit.DAYS);
        if (tradeDate != null && (daysEarlier < 0 || daysEarlier > LONGEST_WEEKEND_DAYS)) {
            throw new InvalidInputException("time '%s' could be on %s or on %s: write it with its date"
                    .formatted(text, given.day(), tradeDate.day()));
        }
        return new RowTime(row, joined.in(given.zone()), daysEarlier == 0 && given.time() == null);
    }

    /** The time in this column alone. */
    static RowTime in(Row row, String column) {
        return new RowTime(row, stamp(row, column), false);
    }

    boolean hasTimeOfDay() {
        return written != null && written.time() != null;
    }

    /** A date alone is the afternoon, or now if that is earlier. A row with no date is from now. */
    long timeNs() {
        if (written == null) {
            return row.nowNs();
        }
        if (written.time() != null) {
            return row.dates().timeNs(written);
        }
        // A trade on Friday night may have Monday's trade date. A price's date can be ahead only by its zone.
        long daysAhead = row.has("source") ? LONGEST_WEEKEND_DAYS : 1;
        if (earliestNs() > row.nowNs() + daysAhead * Times.NS_PER_DAY) {
            throw new InvalidInputException("%s '%s' is in the future".formatted(written.column(), written.text()));
        }
        return Math.min(row.nowNs(), Times.duringNs(written.day(), zone()));
    }

    /** Zero if the row has no date. */
    long earliestNs() {
        return written == null
                ? 0
                : Times.toNs(written.day().atStartOfDay(zone()).toInstant());
    }

    /**
     * Zero unless the row has a date beside its time. Times in UTC need no zone, but a statement's date may have one.
     *
     * @param mayBeAmerican asked only if the date's zone is not known
     */
    long startOfStatedDateNs(BooleanSupplier mayBeAmerican) {
        Written date = row.has("time") ? dateIn(row, DATE) : null;
        if (date == null || date.time() != null) {
            return 0;
        }
        return !row.dates().knowsZoneOf(date) && mayBeAmerican.getAsBoolean()
                ? TradeDays.latestStartNs(date.day().toEpochDay())
                : row.dates().startNs(date);
    }

    ZoneId zone() {
        return written == null ? ZoneOffset.UTC : row.dates().zoneOfDay(written);
    }

    /**
     * The same for a trade. One in a night session has the trade date of the next day.
     *
     * @param kindTraded gives null if that is not known, and that of the underlying for an option on a future
     */
    long tradeTimeNs(Supplier<@Nullable Kind> kindTraded, @Nullable LocalTime sessionStart) {
        long timeNs = timeNs();
        if (!joinsATradeDate || written == null || written.time() == null) {
            return timeNs;
        }
        boolean isLate = !written.time().isBefore(sessionStart == null ? EVENING : sessionStart);
        boolean afterFutures = isPast(FUTURES_ROLL, written.day(), timeNs);
        boolean mayBeNight = (isLate || afterFutures)
                && (isPast(STOCKS_ROLL, written.day(), timeNs) || hasAnEarlyNight(kindTraded.get()));
        if (mayBeNight && sessionStart == null) {
            throw new InvalidInputException(
                    "time '%s' may be in the night before the trade date, %s: give --session-start with the time at which that day's session begins, or 00:00 if the dates are the calendar's"
                            .formatted(row.cell("time"), written.day()));
        }
        return mayBeNight && isLate && !LocalTime.MIDNIGHT.equals(sessionStart)
                ? row.dates().timeNs(written.on(written.day().minusDays(1)))
                : timeNs;
    }

    private static boolean hasAnEarlyNight(@Nullable Kind kind) {
        return kind == null || kind == Kind.FUTURE || kind == Kind.FX;
    }

    private static boolean isPast(LocalTime roll, LocalDate day, long timeNs) {
        return !Times.toInstant(timeNs)
                .isBefore(day.atTime(roll).atZone(NEW_YORK).toInstant());
    }

    private static @Nullable Written dateIn(Row row, String column) {
        return row.has(column)
                ? row.dates()
                        .withoutIdleMidnight(row.dates().read(column, row.cell(column)))
                        .in(zoneOf(row))
                : null;
    }

    private static Written stamp(Row row, String column) {
        return meant(row, row.dates().read(column, row.cell(column)));
    }

    /** In a column of times, midnight with its zone is meant. */
    private static Written meant(Row row, Written cell) {
        Written plain = row.dates().withoutIdleMidnight(cell);
        return (cell.zone().isEmpty() ? plain : cell).in(zoneOf(row));
    }

    private static String zoneOf(Row row) {
        return row.cell(Qualifier.TIME_ZONE.column());
    }

    private static LocalTime minuteOf(Written cell) {
        return cell.time() == null ? LocalTime.MIDNIGHT : cell.time().truncatedTo(ChronoUnit.MINUTES);
    }
}
