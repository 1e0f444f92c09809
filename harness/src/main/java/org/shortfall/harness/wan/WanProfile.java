package org.shortfall.harness.wan;

import java.time.Duration;
import org.shortfall.cluster.Site;

/** The delay between each pair of sites. */
@FunctionalInterface
public interface WanProfile {
    /** The preferred sites are a metro pair 2 ms apart; any other is 35 ms away. */
    WanProfile KESTREL = (one, other) -> one.preferred() && other.preferred()
            ? new Delay(Duration.ofMillis(2), Duration.ofNanos(500_000))
            : new Delay(Duration.ofMillis(35), Duration.ofMillis(3));

    /**
     * Half of each figure applies in each direction.
     *
     * @param jitter a round trip takes a random extra of up to this
     */
    record Delay(Duration roundTrip, Duration jitter) {}

    Delay between(Site one, Site other);
}
