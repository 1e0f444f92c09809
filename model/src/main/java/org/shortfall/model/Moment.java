package org.shortfall.model;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A point in a shard's journal: a position, or a time, which means the last position journaled by then. */
public sealed interface Moment {
    /** Wherever the journal has reached. */
    Moment NOW = new AtTime(Long.MAX_VALUE);

    /** Each shard counts its own. */
    record AtPosition(long position) implements Moment {
        public AtPosition {
            Limits.whole("position", position, 0, Long.MAX_VALUE);
        }
    }

    /** See {@link Times}. */
    record AtTime(long timeNs) implements Moment {}

    static Moment of(long position) {
        return new AtPosition(position);
    }

    static Moment of(Instant time) {
        return new AtTime(Times.toNs(time));
    }

    /** Reads a position, an RFC 3339 time, {@code now}, or so long before {@code now}, as in 30s, 5 min, 2h or 1 day ago. */
    static Moment parse(String what, String text, Instant now) {
        Matcher ago = Pattern.compile("([0-9]{1,9}) ?(s|secs?|seconds?|m|mins?|minutes?|h|hrs?|hours?|d|days?)( ago)?")
                .matcher(text);
        if (text.equals("now")) {
            return NOW;
        } else if (text.matches("[0-9]{1,18}")) {
            return of(Long.parseLong(text));
        } else if (ago.matches()) {
            char unit = ago.group(2).charAt(0);
            return of(now.minus(Duration.parse((unit == 'd' ? "P" : "PT") + ago.group(1) + unit)));
        }
        try {
            // A plus sign that was not escaped in a URL arrives as a space.
            return of(
                    OffsetDateTime.parse(text.replaceFirst("(?<=^.{10}) ", "T").replace(' ', '+'))
                            .toInstant());
        } catch (DateTimeException e) {
            throw new InvalidInputException(
                    what + " '" + text
                            + "' is not a position, a time with its offset such as 2027-03-19T14:32:00-04:00, or a time ago such as 5m");
        }
    }

    /** The same where the user's zone is known, so that 14:32 or {@code yesterday 14:32} will do as well. */
    static Moment parse(String what, String text, ZonedDateTime now) {
        Matcher clock = Pattern.compile("(yesterday )?([01]?[0-9]|2[0-3])((:[0-5][0-9]){1,2})")
                .matcher(text);
        if (!clock.matches()) {
            return parse(what, text, now.toInstant());
        }
        LocalDateTime local = now.toLocalDate()
                .minusDays(clock.group(1) == null ? 0 : 1)
                .atTime(LocalTime.parse("00" + clock.group(3)).withHour(Integer.parseInt(clock.group(2))));
        List<ZoneOffset> offsets = now.getZone().getRules().getValidOffsets(local);
        if (offsets.size() != 1) {
            throw new InvalidInputException("the clocks changed at " + what + " '" + text + "', so give its offset");
        }
        return of(local.toInstant(offsets.getFirst()));
    }
}
