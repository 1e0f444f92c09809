package org.shortfall.cli.csv;

import static java.util.Objects.requireNonNullElse;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.shortfall.cli.csv.Spelling.DateOrder;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Times;

/** Reads one file's dates and times. It never guesses what 01/02/2027 or 27/01/05 means, or a time's zone. */
final class Dates {
    private static final String TIME_OF_DAY = "(?<time>[0-9]{1,2}:[0-9]{2}(?::[0-9]{2}(?:[.,][0-9]{1,9})?)?"
            + "|[0-9]{6}(?:[.,][0-9]{1,9})?)\\h*(?<half>[AP]M)?\\h*(?<zone>Z|(?:UTC|GMT)?[-+][0-9]{1,2}(?::?[0-9]{2})?"
            + "|[A-Z]{2,4}|[A-Z]+(?:/[A-Z_]+)+)?";
    private static final Pattern TIME_ALONE = Pattern.compile("(?i)" + TIME_OF_DAY);
    private static final Pattern DATE_AND_TIME = Pattern.compile("(?i)(?<date>[0-9]{4}-[0-9]{2}-[0-9]{2}|[0-9]{8}|.+?)"
            + "(?:(?:T|[,;]\\h*|\\h+|(?<=^[0-9]{8})-?)" + TIME_OF_DAY + ")?");

    /** FIX's timestamp, which is in UTC by definition. */
    private static final Pattern FIX_STAMP = Pattern.compile("[0-9]{8}-[0-9]{2}:[0-9]{2}:[0-9]{2}(?:\\.[0-9]+)?");

    /** Seconds since 1970, with milliseconds, microseconds or nanoseconds. No date in this century begins with a 1 and is as long. */
    private static final Pattern SINCE_1970 = Pattern.compile("(1[0-9]{9})(?:\\.([0-9]{1,9})|((?:[0-9]{3}){0,3}))");

    private static final Pattern YEAR_FIRST = Pattern.compile("([0-9]{4})[-/.]([0-9]{1,2})[-/.]([0-9]{1,2})");
    private static final Pattern COMPACT = Pattern.compile("([0-9]{4})([0-9]{2})([0-9]{2})");
    private static final Pattern SHORT_FIRST = Pattern.compile("([0-9]{1,2})([-/.])([0-9]{1,2})\\2([0-9]{4}|[0-9]{2})");
    private static final String WEEKDAY = "(?i)(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?";
    private static final String DAY = "(?<day>[0-9]{1,2})(?:st|nd|rd|th|\\.)?";
    private static final String MONTH = "(?<month>[a-z]{3,9})\\.?";
    private static final String YEAR = "(?<year>[0-9]{4}|[0-9]{2})";
    private static final List<Pattern> WITH_MONTH_NAME = List.of(
            Pattern.compile(WEEKDAY + DAY + "[-/ ]?" + MONTH + ",?[-/ ]?" + YEAR),
            Pattern.compile(WEEKDAY + MONTH + "[-/ ]" + DAY + ",?[-/ ]" + YEAR));
    private static final int CENTURY = 2000;

    /** A year of two digits is not taken for one that is longer ago. */
    private static final int MOST_YEARS_AGO = 10;

    private final Convention<DateOrder> order;
    private final boolean orderIsStated;
    private final Zones zones;
    private final int earliestYear;

    /** For each column, whether its cells have times of day. */
    private final Map<String, Convention<Boolean>> hasTimes = new ConcurrentHashMap<>();

    Dates(Spelling spelling, long nowNs) {
        this.order = new Convention<>("order of day and month", spelling.dateOrder());
        this.orderIsStated = spelling.dateOrder() != null;
        this.zones = new Zones(spelling.timeZone());
        this.earliestYear = Times.toInstant(nowNs).atOffset(ZoneOffset.UTC).getYear() - MOST_YEARS_AGO;
    }

    static boolean isTimeAlone(String text) {
        return TIME_ALONE.matcher(text).matches();
    }

    Written read(String column, String text) {
        Matcher count = text.startsWith("1") ? SINCE_1970.matcher(text) : null;
        if (count != null && count.matches()) {
            String fraction = requireNonNullElse(count.group(2), count.group(3)) + "000000000";
            LocalDateTime utc = LocalDateTime.ofEpochSecond(
                    Long.parseLong(count.group(1)), Integer.parseInt(fraction.substring(0, 9)), ZoneOffset.UTC);
            return new Written(column, text, utc.toLocalDate(), utc.toLocalTime(), "Z");
        }
        try {
            Matcher parts = split(column, text);
            String zone = requireNonNullElse(parts.group("zone"), "");
            return new Written(column, text, dateOf(column, parts.group("date")), timeOf(parts), zone);
        } catch (DateTimeException e) {
            throw notADate(column, text);
        }
    }

    /** A spreadsheet writes a date with midnight after it. That is a time only in a column that has other times. */
    Written withoutIdleMidnight(Written written) {
        Written cell = asLocalMidnight(written);
        if (cell.time() == null) {
            return cell;
        }
        Convention<Boolean> column = hasTimes.computeIfAbsent(cell.column(), _ -> new Convention<>("form", null));
        Boolean isMeant = cell.isMidnight() ? column.chooseOr(false) : column.require(true, cell.column(), cell.text());
        return Objects.equals(isMeant, true) ? written : cell.dateAlone();
    }

    /** A database may export a date as the instant, in another zone, at which it begins in the stated one. */
    Written asLocalMidnight(Written cell) {
        if (cell.time() == null || cell.zone().isEmpty() || cell.isMidnight() || !zones.isStated()) {
            return cell;
        }
        LocalDateTime local = LocalDateTime.ofInstant(Times.toInstant(timeNs(cell)), zones.statedOrUtc());
        return local.toLocalTime().equals(LocalTime.MIDNIGHT)
                ? new Written(cell.column(), cell.text(), local.toLocalDate(), LocalTime.MIDNIGHT, "")
                : cell;
    }

    /** See {@link Times}. A date alone is the start of that day, as for an action that takes effect on it. */
    long timeNs(Written cell) {
        LocalDateTime local = cell.day().atTime(requireNonNullElse(cell.time(), LocalTime.MIDNIGHT));
        return Times.toNs(local.toInstant(offset(cell, local)));
    }

    /** That of a date alone, which needs none to be stated. */
    ZoneId zoneOfDay(Written cell) {
        return cell.zone().isEmpty()
                ? zones.statedOrUtc()
                : offset(cell, cell.day().atTime(LocalTime.NOON));
    }

    long startNs(Written cell) {
        return Times.toNs(cell.day().atStartOfDay(zoneOfDay(cell)).toInstant());
    }

    boolean knowsZoneOf(Written cell) {
        return !cell.zone().isEmpty() || zones.isStated();
    }

    boolean needAnotherReading() {
        return order.wasSettledTooLate()
                || zones.wereNamedTooLate()
                || hasTimes.values().stream().anyMatch(Convention::wasSettledTooLate);
    }

    private ZoneOffset offset(Written cell, LocalDateTime local) {
        try {
            boolean isUtc =
                    cell.zone().isEmpty() && FIX_STAMP.matcher(cell.text()).matches();
            return zones.offset(cell.column(), cell.text(), local, isUtc ? "Z" : cell.zone());
        } catch (DateTimeException e) {
            throw notADate(cell.column(), cell.text());
        }
    }

    private static InvalidInputException notADate(String column, String text) {
        return new InvalidInputException(
                "%s '%s' is not a date or a time, such as 2027-01-15 or 2027-01-15T14:30:00Z".formatted(column, text));
    }

    private static Matcher split(String column, String text) {
        Matcher parts = DATE_AND_TIME.matcher(Limits.optionalName(column, text));
        if (!parts.matches()) {
            throw new DateTimeException(text);
        }
        return parts;
    }

    private LocalDate dateOf(String column, String text) {
        for (Pattern pattern : List.of(YEAR_FIRST, COMPACT)) {
            Matcher date = pattern.matcher(text);
            if (date.matches()) {
                return LocalDate.of(number(date, 1), number(date, 2), number(date, 3));
            }
        }
        for (Pattern pattern : WITH_MONTH_NAME) {
            Matcher date = pattern.matcher(text);
            if (date.matches()) {
                return LocalDate.of(
                        year(column, date, date.group("year")),
                        month(date.group("month")),
                        Integer.parseInt(date.group("day")));
            }
        }
        Matcher date = SHORT_FIRST.matcher(text);
        if (!date.matches()) {
            throw new DateTimeException(text);
        }
        return switch (orderOf(column, date)) {
            case DMY -> LocalDate.of(year(column, date, date.group(4)), number(date, 3), number(date, 1));
            case MDY -> LocalDate.of(year(column, date, date.group(4)), number(date, 1), number(date, 3));
            case YMD -> LocalDate.of(year(column, date, date.group(1)), number(date, 3), number(date, 4));
        };
    }

    private DateOrder orderOf(String column, Matcher date) {
        int first = number(date, 1);
        int second = number(date, 3);
        int months = Month.DECEMBER.getValue();
        if (date.group(4).length() == 2
                && date.group(1).length() == 2
                && second <= months
                && CENTURY + first >= earliestYear) {
            DateOrder known = order.chooseOr(null);
            if (known == null) {
                throw new InvalidInputException(
                        "%s '%s' is not clear, as its year could be first or last: give --date-order dmy or --date-order ymd"
                                .formatted(column, date.group()));
            }
            return known;
        }
        if (first == second || (first > months && second > months)) {
            return DateOrder.DMY;
        }
        if (first > months || second > months) {
            return order.require(first > months ? DateOrder.DMY : DateOrder.MDY, column, date.group());
        }
        DateOrder chosen = order.chooseOr(date.group(2).equals(".") ? DateOrder.DMY : null);
        if (chosen == null) {
            throw new InvalidInputException(
                    "%s '%s' could be day or month first: give --date-order dmy or --date-order mdy"
                            .formatted(column, date.group()));
        }
        return chosen;
    }

    private static @Nullable LocalTime timeOf(Matcher parts) {
        String text = parts.group("time");
        if (text == null) {
            return null;
        }
        if (!text.contains(":")) {
            text = text.substring(0, 2) + ":" + text.substring(2, 4) + ":" + text.substring(4);
        }
        LocalTime time = LocalTime.parse((text.indexOf(':') == 1 ? "0" : "") + text.replace(',', '.'));
        String half = parts.group("half");
        if (half == null) {
            return time;
        }
        if (time.getHour() > 12) {
            throw new DateTimeException(text);
        }
        return time.withHour(time.getHour() % 12 + (half.equalsIgnoreCase("PM") ? 12 : 0));
    }

    private static Month month(String name) {
        return Arrays.stream(Month.values())
                .filter(month -> month.name().startsWith(name.toUpperCase(Locale.ROOT)))
                .findFirst()
                .orElseThrow(() -> new DateTimeException(name));
    }

    private int year(String column, Matcher date, String digits) {
        int year = Integer.parseInt(digits) + (digits.length() == 2 ? CENTURY : 0);
        if (digits.length() == 2 && year < earliestYear && !orderIsStated) {
            throw new InvalidInputException(
                    "%s '%s' would be in %d: write its year in full".formatted(column, date.group(), year));
        }
        return year;
    }

    private static int number(Matcher matcher, int group) {
        return Integer.parseInt(matcher.group(group));
    }
}
