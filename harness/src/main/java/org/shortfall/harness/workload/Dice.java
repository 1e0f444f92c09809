package org.shortfall.harness.workload;

/** Random numbers addressed by key instead of drawn in turn, so that any one can be had without those before it. */
record Dice(long seed) {
    private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

    /** An independent set of numbers for one purpose. */
    Dice fork(String purpose) {
        return fork(purpose.hashCode());
    }

    Dice fork(long key) {
        return new Dice(bits(key));
    }

    /** The SplitMix64 sequence, at index {@code key}. */
    long bits(long key) {
        long z = seed + (key + 1) * GOLDEN_GAMMA;
        z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
        z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
        return z ^ (z >>> 31);
    }

    /** From 0 up to 1. */
    double uniform(long key) {
        return (bits(key) >>> 11) * 0x1p-53;
    }

    double between(long key, double least, double most) {
        return least + (most - least) * uniform(key);
    }

    int below(long key, int bound) {
        return (int) (((bits(key) >>> 32) * bound) >>> 32);
    }

    /** Bell-shaped with mean 0 and deviation 1, and never beyond 3.5. */
    double bell(long key) {
        long bits = bits(key);
        long sum = (bits & 0xffff) + (bits >>> 16 & 0xffff) + (bits >>> 32 & 0xffff) + (bits >>> 48);
        return (sum - 131_070) / 37_837.0;
    }

    /** Positive, with median 1. */
    double logNormal(long key, double deviation) {
        return StrictMath.exp(deviation * bell(key));
    }
}
