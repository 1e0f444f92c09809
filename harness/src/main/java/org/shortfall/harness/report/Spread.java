package org.shortfall.harness.report;

import org.shortfall.harness.results.Waits;

/** A summary of waits. */
public record Spread(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
    static Spread of(Waits waits) {
        return new Spread(
                waits.count(),
                waits.percentileMs(50),
                waits.percentileMs(99),
                waits.percentileMs(99.9),
                waits.percentileMs(100));
    }
}
