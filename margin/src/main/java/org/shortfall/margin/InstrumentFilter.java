package org.shortfall.margin;

import java.util.Arrays;
import java.util.BitSet;

/** A set of instruments for a search of every lot. Unlike {@link BitSet}, it tests any number without a branch. */
final class InstrumentFilter {
    /** The last is zero, and stands for all that would follow it. */
    private final long[] words;

    InstrumentFilter(BitSet instruments) {
        words = Arrays.copyOf(instruments.toLongArray(), instruments.length() / Long.SIZE + 2);
    }

    boolean has(int instrument) {
        return (words[Math.min(instrument >>> 6, words.length - 1)] & (1L << instrument)) != 0;
    }
}
