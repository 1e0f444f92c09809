package org.shortfall.harness.workload;

import java.util.List;
import java.util.stream.IntStream;

/** One numbering of fills: a venue's session, delivered to one site. Each site has six. */
public record Source(int site, int venue) {
    public static final int SITES = 3;
    public static final int VENUES = 6;

    private static final double COPIED_SHARE = 0.05;

    public static List<Source> all() {
        return IntStream.range(0, SITES * VENUES)
                .mapToObj(index -> new Source(index / VENUES, index % VENUES))
                .toList();
    }

    /** The source of another site whose drop copy also reaches this one. */
    public static Source copiedTo(int site) {
        return new Source((site + SITES - 1) % SITES, 0);
    }

    public int index() {
        return site * VENUES + venue;
    }

    /** Its part of all fills. */
    double share() {
        return (venue == 0 ? COPIED_SHARE : (1 - COPIED_SHARE) / (VENUES - 1)) / SITES;
    }
}
