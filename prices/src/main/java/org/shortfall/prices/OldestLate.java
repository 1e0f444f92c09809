package org.shortfall.prices;

/**
 * The earliest source times among some flagged ticks. A time is {@link Long#MAX_VALUE} where there is no such tick.
 *
 * @param cameLateNs among those that were flagged as they arrived
 * @param firstCameAtNs the monotonic time at which the first of those arrived
 * @param grewOldNs among those that were here for some time before they were flagged
 */
record OldestLate(long cameLateNs, long firstCameAtNs, long grewOldNs) {
    static final OldestLate NONE = new OldestLate(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    static OldestLate cameLate(long timeNs, long cameAtNs) {
        return new OldestLate(timeNs, cameAtNs, Long.MAX_VALUE);
    }

    static OldestLate grewOld(long timeNs) {
        return new OldestLate(Long.MAX_VALUE, Long.MAX_VALUE, timeNs);
    }

    OldestLate and(OldestLate other) {
        return new OldestLate(
                Math.min(cameLateNs, other.cameLateNs),
                Math.min(firstCameAtNs, other.firstCameAtNs),
                Math.min(grewOldNs, other.grewOldNs));
    }

    /** A source time no later than that of any tick which was here by this monotonic time. */
    long timeNs(long noticedByNs) {
        return Math.min(grewOldNs, firstCameAtNs <= noticedByNs ? cameLateNs : Long.MAX_VALUE);
    }
}
