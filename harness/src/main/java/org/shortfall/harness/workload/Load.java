package org.shortfall.harness.workload;

import org.shortfall.model.Limits;

/** Offered rates. Fills and reads are for all sites together; every site receives all the ticks. */
public record Load(long fillsPerS, long ticksPerS, long readsPerS) {
    private static final long MAX_PER_S = 100_000_000;

    public Load {
        Limits.whole("fills a second", fillsPerS, 0, MAX_PER_S);
        Limits.whole("ticks a second", ticksPerS, 0, MAX_PER_S);
        Limits.whole("reads a second", readsPerS, 0, MAX_PER_S);
    }

    Load times(double factor) {
        return new Load(Math.round(factor * fillsPerS), Math.round(factor * ticksPerS), Math.round(factor * readsPerS));
    }
}
