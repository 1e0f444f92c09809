package org.shortfall.prices;

/** Lengths of time, in nanoseconds. */
final class Durations {
    static final long MS = 1_000_000;
    static final long SECOND = 1_000 * MS;

    private Durations() {}
}
