package org.shortfall.model;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;

/**
 * A time zone's offsets from UTC, written out so that they can be journaled. Each JDK carries its own copy of the zones' rules, and updates
 * change them, so replicas that looked a zone up by its name could reach different states. {@link JdkZones} makes these.
 *
 * @param release of the time-zone database, such as {@code 2026a}. A later release sorts after an earlier one
 * @param changes the times at which the offset changes, in Unix seconds and in order
 * @param offsets in seconds: the one before the first change, and then the one after each
 */
public record ZoneOffsets(String zone, String release, List<Long> changes, List<Integer> offsets) {
    public static final ZoneOffsets UTC = new ZoneOffsets("UTC", "", List.of(), List.of(0));

    public ZoneOffsets {
        changes = List.copyOf(changes);
        offsets = List.copyOf(offsets);
        if (offsets.size() != changes.size() + 1
                || !changes.equals(changes.stream().distinct().sorted().toList())) {
            throw new InvalidInputException(
                    "the offsets of " + zone + " need changes in order, and one more offset than changes");
        }
        try {
            offsets.forEach(seconds -> {
                var _ = ZoneOffset.ofTotalSeconds(seconds);
            });
        } catch (DateTimeException e) {
            throw new InvalidInputException("an offset of " + zone + " is wrong: " + e.getMessage());
        }
    }

    public LocalDate dateAt(Instant time) {
        return LocalDate.ofInstant(time, ZoneOffset.ofTotalSeconds(offsets.get(changesUpTo(time.getEpochSecond()))));
    }

    /** A local time that a change skips or repeats is read with the offset from before that change, as the JDK reads it. */
    public long toUnixSeconds(LocalDateTime local) {
        long asUtc = local.toEpochSecond(ZoneOffset.UTC);
        int passed = changesUpTo(asUtc - ZoneOffset.MAX.getTotalSeconds());
        while (passed < changes.size()
                && asUtc >= changes.get(passed) + Math.max(offsets.get(passed), offsets.get(passed + 1))) {
            passed++;
        }
        return asUtc - offsets.get(passed);
    }

    /** Whether these are the same zone's offsets from a later release of the database. */
    public boolean supersede(ZoneOffsets other) {
        return zone.equals(other.zone) && release.compareTo(other.release) > 0;
    }

    private int changesUpTo(long unixSeconds) {
        int found = Collections.binarySearch(changes, unixSeconds);
        return found >= 0 ? found + 1 : -found - 1;
    }
}
