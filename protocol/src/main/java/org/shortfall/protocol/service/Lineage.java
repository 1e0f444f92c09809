package org.shortfall.protocol.service;

import java.util.List;
import java.util.stream.Stream;

/** The recoveries that a journal has been through, oldest first. */
public record Lineage(List<Recovery> recoveries) {
    /** One recovery, and the last position that it did not lose. */
    public record Recovery(long id, long lastKept) {}

    /** Whether a recovery lost what had followed this position. */
    public boolean breaksOffAt(long position) {
        return recoveries.stream().anyMatch(each -> each.lastKept() == position);
    }

    /** For two journals that began as one: no later position can mean the same in both. */
    public long lastSharedWith(Lineage other) {
        return Stream.concat(recoveries.stream(), other.recoveries.stream())
                .filter(each -> recoveries.contains(each) != other.recoveries.contains(each))
                .mapToLong(Recovery::lastKept)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
