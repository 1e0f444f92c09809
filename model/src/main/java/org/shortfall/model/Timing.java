package org.shortfall.model;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The times on a fill's path, as shares of the {@link Limits#FRESH_MS} that a price may be old. */
public final class Timing {
    public static final long FRESH_NS = MILLISECONDS.toNanos(Limits.FRESH_MS);

    /** How often a node repeats what its peers must know promptly. Three beats in a row are never all lost. */
    public static final long BEAT_NS = share(32);

    /** The work that a ledger may have waiting. An epoch waits behind it. */
    public static final long QUEUE_NS = share(12);

    /** The longest that a round of epochs should take. */
    public static final long ROUND_NS = share(5);

    /** The longest commit that the leader's window allows for. A slower one means that a link or a disk is queueing. */
    public static final long COMMIT_NS = 2 * ROUND_NS;

    private Timing() {}

    private static long share(int divisor) {
        return MILLISECONDS.toNanos(Math.ceilDiv(Limits.FRESH_MS, divisor));
    }
}
