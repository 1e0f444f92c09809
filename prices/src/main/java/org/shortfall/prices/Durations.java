package org.shortfall.prices;

import org.shortfall.model.Limits;

/** Lengths of time, in nanoseconds. */
final class Durations {
    static final long MS = 1_000_000;
    static final long SECOND = 1_000 * MS;
    static final long FRESH = Limits.FRESH_MS * MS;

    private Durations() {}
}
