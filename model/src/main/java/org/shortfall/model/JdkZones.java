package org.shortfall.model;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads a zone's offsets from this JDK's time-zone database, which another node's JDK may not share. Replicated state must use only offsets
 * from the journal, and {@code ArchitectureTest} enforces that.
 */
public final class JdkZones {
    // The span is fixed, so that a node which restarts declares the same offsets again.
    private static final Instant FROM = Instant.parse("2020-01-01T00:00:00Z");
    private static final Instant UNTIL = Instant.parse("2100-01-01T00:00:00Z");

    private JdkZones() {}

    /** Throws {@link java.time.DateTimeException} if this JDK does not know the zone. */
    public static ZoneOffsets offsetsOf(String zone) {
        ZoneId id = ZoneId.of(zone);
        ZoneRules rules = id.getRules();
        List<Long> changes = new ArrayList<>();
        List<Integer> offsets = new ArrayList<>(List.of(rules.getOffset(FROM).getTotalSeconds()));
        for (ZoneOffsetTransition next = rules.nextTransition(FROM);
                next != null && next.getInstant().isBefore(UNTIL);
                next = rules.nextTransition(next.getInstant())) {
            changes.add(next.toEpochSecond());
            offsets.add(next.getOffsetAfter().getTotalSeconds());
        }
        String release = id.normalized() instanceof ZoneOffset
                ? ""
                : ZoneRulesProvider.getVersions(zone).lastKey();
        return new ZoneOffsets(zone, release, changes, offsets);
    }
}
