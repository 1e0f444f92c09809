package org.shortfall.cli.csv;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.InvalidInputException;

/** The time zones of one file. If its times name just one place, such as ET, those that name none are in it too. */
final class Zones {
    /** @param offset null for a name that holds all year */
    private record Abbreviation(ZoneId place, @Nullable ZoneOffset offset) {}

    private static final Map<String, Abbreviation> ABBREVIATIONS = new HashMap<>();

    /** Also used for China, Israel and Ireland. */
    private static final Set<String> SHARED = Set.of("CST", "IST");

    static {
        abbreviate("America/New_York", "ET", "EST-5", "EDT-4");
        abbreviate("America/Chicago", "CT", "CST-6", "CDT-5");
        abbreviate("America/Denver", "MT", "MST-7", "MDT-6");
        abbreviate("America/Los_Angeles", "PT", "PST-8", "PDT-7");
        abbreviate("Europe/London", "BST+1");
        abbreviate("Europe/Paris", "CET+1", "CEST+2");
        abbreviate("Australia/Sydney", "AET", "AEST+10", "AEDT+11");
        abbreviate("Asia/Tokyo", "JST");
        abbreviate("Asia/Hong_Kong", "HKT");
        abbreviate("Asia/Singapore", "SGT");
        abbreviate("Asia/Seoul", "KST");
        abbreviate("Asia/Kolkata", "IST");
    }

    private final @Nullable ZoneId stated;
    private final Set<ZoneId> named = ConcurrentHashMap.newKeySet();
    private volatile int namedWhenFirstNeeded = -1;

    Zones(@Nullable ZoneId stated) {
        this.stated = stated;
    }

    boolean isStated() {
        return stated != null;
    }

    ZoneId statedOrUtc() {
        return stated == null ? ZoneOffset.UTC : stated;
    }

    /** {@code written} is empty for a time with no zone. */
    ZoneOffset offset(String column, String text, LocalDateTime local, String written) {
        String upper = written.toUpperCase(Locale.ROOT);
        Abbreviation abbreviation = ABBREVIATIONS.get(upper);
        if (abbreviation == null) {
            ZoneId zone = written.isEmpty() ? usual(column, text) : zoneNamed(written, upper);
            return onlyOffset(column, text, local, zone);
        }
        if (SHARED.contains(upper) && stated == null) {
            throw new InvalidInputException(
                    "%s '%s' is in a zone that several countries abbreviate so: give --time-zone"
                            .formatted(column, text));
        }
        if (SHARED.contains(upper) && !abbreviation.place.equals(stated)) {
            return onlyOffset(column, text, local, usual(column, text));
        }
        named.add(abbreviation.place);
        if (abbreviation.offset == null) {
            return onlyOffset(column, text, local, abbreviation.place);
        }
        if (!abbreviation.place.getRules().isValidOffset(local, abbreviation.offset)) {
            throw new InvalidInputException(
                    "%s '%s' is not in the season of %s, so it could be an hour out: write its offset"
                            .formatted(column, text, upper));
        }
        return abbreviation.offset;
    }

    boolean wereNamedTooLate() {
        return namedWhenFirstNeeded >= 0 && namedWhenFirstNeeded != named.size();
    }

    private ZoneId zoneNamed(String written, String upper) {
        if (!written.contains("/")) {
            return ZoneId.of(upper);
        }
        ZoneId place = ZoneId.of(written);
        named.add(place);
        return place;
    }

    private ZoneId usual(String column, String text) {
        if (stated != null) {
            return stated;
        }
        List<ZoneId> places = placesSoFar();
        if (places.size() != 1) {
            throw new InvalidInputException(
                    "%s '%s' has no time zone: add one, or give --time-zone, such as UTC".formatted(column, text));
        }
        return places.getFirst();
    }

    private synchronized List<ZoneId> placesSoFar() {
        List<ZoneId> places = List.copyOf(named);
        namedWhenFirstNeeded = namedWhenFirstNeeded < 0 ? places.size() : namedWhenFirstNeeded;
        return places;
    }

    private static ZoneOffset onlyOffset(String column, String text, LocalDateTime local, ZoneId zone) {
        if (zone instanceof ZoneOffset fixed) {
            return fixed;
        }
        List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
        if (offsets.size() != 1) {
            throw new InvalidInputException(
                    "%s '%s' falls where the clocks change in %s: write its offset".formatted(column, text, zone));
        }
        return offsets.getFirst();
    }

    private static void abbreviate(String place, String... names) {
        for (String name : names) {
            String[] parts = name.split("(?=[-+])", 2);
            ABBREVIATIONS.put(
                    parts[0],
                    new Abbreviation(
                            ZoneId.of(place),
                            parts.length == 1 ? null : ZoneOffset.ofHours(Integer.parseInt(parts[1]))));
        }
    }
}
