package org.shortfall.node;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.shortfall.model.Limits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator when this host's clock parts from its peers', and when it is back. For one thread at a time. */
final class ClockWatch {
    static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    /** Under load the epochs and the far link use up most of the freshness limit, so this much more makes answers stale. */
    private static final long TOO_FAR_MS = Limits.FRESH_MS / 5;

    private final Consumer<String> warn;
    private boolean isOut;

    ClockWatch(String node) {
        this(event -> LOG.warn("{}: {}", node, event));
    }

    ClockWatch(Consumer<String> warn) {
        this.warn = warn;
    }

    /** A clock counts as back only at half the limit, so that one which hovers there does not fill the log. */
    void note(long aheadMs) {
        long errorMs = Math.abs(aheadMs);
        if (!isOut && errorMs > TOO_FAR_MS) {
            isOut = true;
            String effect = aheadMs > 0
                    ? " ms ahead of its peers'. That is added to the age of its prices, so its answers may be stale"
                    : " ms behind its peers'. Ticks dated by such a clock look that much older, so answers may be stale";
            warn.accept("this host's clock is " + errorMs + effect + ": check its NTP or PTP");
        } else if (isOut && errorMs <= TOO_FAR_MS / 2) {
            isOut = false;
            warn.accept("this host's clock is back within " + TOO_FAR_MS / 2 + " ms of its peers'");
        }
    }
}
