package org.shortfall.ledger.legacy;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Version 5 took two sources' trades with one ExecID and equal figures for different trades if their times were far enough apart. */
public final class TimesApart {
    private static final long MILLISECOND_NS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MINUTE_NS = TimeUnit.MINUTES.toNanos(1);
    private static final long ZONE_STEP_NS = 15 * MINUTE_NS;

    private TimesApart() {}

    /** A whole minute may be a rough time, and one past the millisecond that of a load. A copy may also be in the wrong zone. */
    public static boolean areKnownApart(long oneNs, long otherNs) {
        long apartNs = Math.abs(oneNs - otherNs);
        long offZoneNs = Math.min(apartNs % ZONE_STEP_NS, ZONE_STEP_NS - apartNs % ZONE_STEP_NS);
        boolean mayBeCut = oneNs % SECOND_NS == 0 || otherNs % SECOND_NS == 0;
        return LongStream.of(oneNs, otherNs).allMatch(ns -> ns % MILLISECOND_NS == 0 && ns % MINUTE_NS != 0)
                && apartNs >= MINUTE_NS
                && offZoneNs >= (mayBeCut ? SECOND_NS : 1);
    }
}
