package org.shortfall.harness.results;

/** A time in which a client had fills waiting for one shard, and none was acknowledged. */
public record Gap(int shard, long startNs, long endNs) {
    /** Shorter gaps are not kept. */
    public static final long LEAST_NS = 60_000_000;

    public long lengthNs() {
        return endNs - startNs;
    }
}
