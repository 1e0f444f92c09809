package org.shortfall.cli.csv;

import static java.util.Objects.requireNonNullElse;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.shortfall.cli.csv.Spelling.DateOrder;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Times;

/** Reads one file's dates and times, and never guesses what 01/02/2027 means, or a time's zone. */
final class Dates {
    private static final String TIME_OF_DAY = "(?<time>[0-9]{1,2}:[0-9]{2}(?::[0-9]{2}(?:[.,][0-9]{1,9})?)?"
            + "|[0-9]{6}(?:[.,][0-9]{1,9})?)\\h*(?<half>[AP]M)?\\h*(?<zone>Z|(?:UTC|GMT)?[-+][0-9]{1,2}(?::?[0-9]{2})?"
            + "|[A-Z]{2,4}|[A-Z]+(?:/[A-Z_]+)+)?";
    private static final Pattern TIME_ALONE = Pattern.compile("(?i)" + TIME_OF_DAY);
    private static final Pattern DATE_AND_TIME = Pattern.compile("(?i)(?<date>[0-9]{4}-[0-9]{2}-[0-9]{2}|[0-9]{8}|.+?)"
            + "(?:(?:T|[,;]\\h*|\\h+|(?<=^[0-9]{8})-?)" + TIME_OF_DAY + ")?");

    /** FIX's timestamp, which is in UTC by definition. */
    private static final Pattern FIX_STAMP = Pattern.compile("[0-9]{8}-[0-9]{2}:[0-9]{2}:[0-9]{2}(?:\\.[0-9]+)?");

    private static final Pattern YEAR_FIRST = Pattern.compile("([0-9]{4})[-/.]([0-9]{1,2})[-/.]([0-9]{1,2})");
    private static final Pattern COMPACT = Pattern.compile("([0-9]{4})([0-9]{2})([0-9]{2})");
    private static final Pattern YEAR_LAST = Pattern.compile("([0-9]{1,2})([-/.])([0-9]{1,2})\\2([0-9]{4}|[0-9]{2})");
    private static final String WEEKDAY = "(?i)(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?";
    private static final String DAY = "(?<day>[0-9]{1,2})(?:st|nd|rd|th|\\.)?";
    private static final String MONTH = "(?<month>[a-z]{3,9})\\.?";
    private static final String YEAR = "(?<year>[0-9]{4}|[0-9]{2})";
    private static final List<Pattern> WITH_MONTH_NAME = List.of(
            Pattern.compile(WEEKDAY + DAY + "[-/ ]?" + MONTH + ",?[-/ ]?" + YEAR),
            Pattern.compile(WEEKDAY + MONTH + "[-/ ]" + DAY + ",?[-/ ]" + YEAR));
    private static final int CENTURY = 2000;

    private final Convention<DateOrder> order;
    private final Zones zones;

    Dates(Spelling spelling) {
        this.order = new Convention<>("order of day and month", spelling.dateOrder());
        this.zones = new Zones(spelling.timeZone());
    }

    /** A time of day after the date, which spreadsheets add, is passed over. */
    LocalDate date(String column, String text) {
        try {
            return dateOf(column, split(column, text).group("date"));
        } catch (DateTimeException e) {
            throw new InvalidInputException("%s '%s' is not a date, such as 2027-01-15".formatted(column, text));
        }
    }

    /** See {@link Times}. */
    long timeNs(String column, String text) {
        return timeNs(column, "", text, "");
    }

    /** The same, where other columns may hold the date and the zone. Each is empty if none does. */
    long timeNs(String column, String date, String text, String zone) {
        try {
            boolean needsDate = !date.isEmpty() && TIME_ALONE.matcher(text).matches();
            Matcher parts = split(column, needsDate ? date(column, date) + " " + text : text);
            LocalDateTime local = dateOf(column, parts.group("date")).atTime(timeOf(parts));
            String written = requireNonNullElse(
                    parts.group("zone"),
                    zone.isEmpty() && FIX_STAMP.matcher(text).matches() ? "Z" : zone);
            return Times.toNs(local.toInstant(zones.offset(column, text, local, written)));
        } catch (DateTimeException e) {
            throw new InvalidInputException(
                    "%s '%s' is not a time, such as 2027-01-15T14:30:00Z".formatted(column, text));
        }
    }

    /** The time of a row that gives only its date. */
    long duringNs(LocalDate date, long nowNs) {
        return Math.min(nowNs, Times.duringNs(date, zones.statedOrUtc()));
    }

    long startNs(LocalDate date) {
        return Times.toNs(date.atStartOfDay(zones.statedOrUtc()).toInstant());
    }

    /** A statement's cut-off. A date alone is the end of that day. */
    long cutOffNs(String column, String text) {
        try {
            if (split(column, text).group("time") != null) {
                return timeNs(column, text);
            }
        } catch (DateTimeException _) {
            return timeNs(column, text);
        }
        return startNs(date(column, text).plusDays(1)) - 1;
    }

    boolean needAnotherReading() {
        return order.wasSettledTooLate() || zones.wereNamedTooLate();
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
                        year(date.group("year")), month(date.group("month")), Integer.parseInt(date.group("day")));
            }
        }
        Matcher date = YEAR_LAST.matcher(text);
        // 27-01-15 could as well begin with its year.
        if (!date.matches() || (date.group(2).equals("-") && date.group(4).length() == 2)) {
            throw new DateTimeException(text);
        }
        boolean dayFirst = orderOf(column, date) == DateOrder.DMY;
        return LocalDate.of(year(date.group(4)), number(date, dayFirst ? 3 : 1), number(date, dayFirst ? 1 : 3));
    }

    private DateOrder orderOf(String column, Matcher date) {
        int first = number(date, 1);
        int second = number(date, 3);
        int months = Month.DECEMBER.getValue();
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

    private static LocalTime timeOf(Matcher parts) {
        String text = parts.group("time");
        if (text == null) {
            return LocalTime.MIDNIGHT;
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

    private static int year(String digits) {
        return Integer.parseInt(digits) + (digits.length() == 2 ? CENTURY : 0);
    }

    private static int number(Matcher matcher, int group) {
        return Integer.parseInt(matcher.group(group));
    }
}
