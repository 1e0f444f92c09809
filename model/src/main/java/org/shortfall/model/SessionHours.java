package org.shortfall.model;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * When a FIX counterparty must be logged on, such as {@code Mon-Fri 09:30-16:00 America/New_York}. A range that ends no later
 * than it starts runs overnight, and belongs to the day on which it starts.
 */
public final class SessionHours {
    public static final String ALWAYS = "always";

    /** For a counterparty that keeps no schedule, and logs on whenever it has something to report. */
    public static final String NONE = "none";

    private static final SessionHours AT_ANY_TIME = parse(ALWAYS, List.of());
    private static final Period NEVER = new Period(Long.MAX_VALUE, Long.MAX_VALUE);

    /** The end is exclusive. {@link Long#MAX_VALUE} stands for a time that never comes. */
    public record Period(long startNs, long endNs) {}

    private record Range(LocalTime start, LocalTime end) {}

    private final boolean isAlways;
    private final Set<DayOfWeek> days;
    private final List<Range> ranges;
    private final ZoneOffsets zone;

    /** The days that differ from the weekly schedule. A full holiday has no ranges. */
    private final Map<LocalDate, List<Range>> holidays = new HashMap<>();

    private SessionHours(boolean isAlways, Set<DayOfWeek> days, List<Range> ranges, ZoneOffsets zone) {
        this.isAlways = isAlways;
        this.days = days;
        this.ranges = ranges;
        this.zone = zone;
    }

    /** Takes the zone's offsets from this JDK. */
    public static SessionHours parse(String hours, List<String> holidays) {
        return parse(hours, holidays, null);
    }

    /**
     * Each holiday is a date, followed by that day's hours if it is a short one. Bad text throws {@link InvalidInputException}.
     *
     * @param offsets those of the zone that the hours name, or null to take them from this JDK
     */
    static SessionHours parse(String hours, List<String> holidays, @Nullable ZoneOffsets offsets) {
        if (hours.equals(ALWAYS) || hours.equals(NONE)) {
            if (!holidays.isEmpty()) {
                throw new InvalidInputException("holidays need weekly hours, and not '" + hours + "'");
            }
            return new SessionHours(hours.equals(ALWAYS), Set.of(), List.of(), ZoneOffsets.UTC);
        }
        SessionHours weekly = parseWeekly(hours, offsets);
        holidays.forEach(weekly::addHoliday);
        return weekly;
    }

    private static SessionHours parseWeekly(String hours, @Nullable ZoneOffsets offsets) {
        try {
            String[] words = split(hours, "\\s+", 3, 3);
            if (offsets != null && !offsets.zone().equals(words[2])) {
                throw new DateTimeException("they came with the offsets of " + offsets.zone());
            }
            return new SessionHours(
                    false, days(words[0]), ranges(words[1]), offsets == null ? JdkZones.offsetsOf(words[2]) : offsets);
        } catch (DateTimeException e) {
            throw new InvalidInputException(
                    "hours '%s' are not like 'Mon-Fri 09:30-16:00 America/New_York', '%s' or '%s': %s"
                            .formatted(hours, ALWAYS, NONE, e.getMessage()));
        }
    }

    private void addHoliday(String holiday) {
        try {
            String[] words = split(holiday, "\\s+", 1, 2);
            holidays.put(LocalDate.parse(words[0]), words.length == 1 ? List.of() : ranges(words[1]));
        } catch (DateTimeException e) {
            throw new InvalidInputException("holiday '%s' is not like '2027-12-24' or '2027-11-26 09:30-13:00': %s"
                    .formatted(holiday, e.getMessage()));
        }
    }

    private static String[] split(String text, String separator, int least, int most) {
        String[] parts = text.strip().split(separator, -1);
        if (parts.length < least || parts.length > most) {
            throw new DateTimeException("'" + text + "' has too " + (parts.length < least ? "few" : "many") + " parts");
        }
        return parts;
    }

    private static Set<DayOfWeek> days(String text) {
        Set<DayOfWeek> days = EnumSet.noneOf(DayOfWeek.class);
        for (String span : text.split(",", -1)) {
            String[] ends = split(span, "-", 1, 2);
            DayOfWeek last = day(ends[ends.length - 1]);
            for (DayOfWeek day = day(ends[0]); day != last; day = day.plus(1)) {
                days.add(day);
            }
            days.add(last);
        }
        return days;
    }

    private static DayOfWeek day(String name) {
        return Arrays.stream(DayOfWeek.values())
                .filter(day -> name.length() >= 3 && day.name().startsWith(name.toUpperCase(Locale.ROOT)))
                .findFirst()
                .orElseThrow(() -> new DateTimeException("'" + name + "' is not a day of the week"));
    }

    private static List<Range> ranges(String text) {
        List<Range> ranges = new ArrayList<>();
        for (String span : text.split(",", -1)) {
            String[] ends = split(span, "-", 2, 2);
            Range range = new Range(time(ends[0]), time(ends[1]));
            if (!ranges.isEmpty() && (isOvernight(ranges.getLast()) || range.start.isBefore(ranges.getLast().end))) {
                throw new DateTimeException(span + " starts before the range in front of it ends");
            }
            ranges.add(range);
        }
        return List.copyOf(ranges);
    }

    private static LocalTime time(String text) {
        return text.equals("24:00") ? LocalTime.MIDNIGHT : LocalTime.parse(text.indexOf(':') == 1 ? "0" + text : text);
    }

    private static boolean isOvernight(Range range) {
        return !range.end.isAfter(range.start);
    }

    /** Null unless the hours are weekly. */
    @Nullable
    ZoneOffsets offsets() {
        return days.isEmpty() ? null : zone;
    }

    /** When the counterparty may trade. */
    public SessionHours ofTrading() {
        return days.isEmpty() ? AT_ANY_TIME : this;
    }

    /** Whether the counterparty is known not to trade then. One that keeps no schedule may at any time. */
    public boolean isClosedAt(long timeNs) {
        return ofTrading().periodFrom(timeNs).startNs() > timeNs;
    }

    /** The period that contains this time, or else the next one. */
    public Period periodFrom(long timeNs) {
        if (isAlways) {
            return new Period(0, Long.MAX_VALUE);
        }
        if (days.isEmpty() || timeNs == Long.MAX_VALUE) {
            return NEVER;
        }
        LocalDate yesterday = zone.dateAt(Instant.EPOCH.plusNanos(timeNs)).minusDays(1);
        for (LocalDate date = yesterday; ; date = date.plusDays(1)) {
            for (Range range : holidays.getOrDefault(date, days.contains(date.getDayOfWeek()) ? ranges : List.of())) {
                long endNs = toNs(isOvernight(range) ? date.plusDays(1) : date, range.end);
                if (endNs > timeNs) {
                    return new Period(toNs(date, range.start), endNs);
                }
            }
        }
    }

    private long toNs(LocalDate date, LocalTime time) {
        return TimeUnit.SECONDS.toNanos(zone.toUnixSeconds(date.atTime(time)));
    }
}
