package org.shortfall.client;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** One call's inputs on their way. It takes stamps from a shard once, however many batches it needs. */
final class Sending {
    /** A caller may have given up after this long, even if nothing shows it. Failovers are shorter. */
    static final long HELD_UP_NS = TimeUnit.MILLISECONDS.toNanos(500);

    final Caller caller;

    /** How many inputs the call has. */
    final int inputs;

    /** By shard. It throws if the call may not go on. */
    final Map<Integer, LongSupplier> stamps = new HashMap<>();

    /** When a batch with some of its inputs was last answered, or else when it began. See also {@link InputQueue}. */
    long advancedNs = System.nanoTime();

    Sending(Caller caller, int inputs) {
        this.inputs = inputs;
        this.caller = caller;
    }

    boolean isHeldUp(long nowNs) {
        return nowNs - caller.sinceNs() > HELD_UP_NS;
    }
}
