package org.shortfall.margin.engine;

import java.util.Arrays;
import org.shortfall.margin.accounts.ReadAhead;

/** Counts an account's uses of each feed and of overridden marks, so that closing a position needs no search. */
final class Dependencies {
    private long[] usesByFeed = new long[1];
    private long feedMask;
    private int overriddenUses;

    long feedMask() {
        return feedMask;
    }

    boolean overridden() {
        return overriddenUses > 0;
    }

    void expect(ReadAhead reads) {
        reads.add(usesByFeed, 0);
    }

    /** {@code uses} is 1 or -1. */
    void count(Instruments instruments, int instrument, int uses) {
        int feed = instruments.terms(instrument).feed();
        if (feed >= usesByFeed.length) {
            usesByFeed = Arrays.copyOf(usesByFeed, feed + 1);
        }
        usesByFeed[feed] += uses;
        if ((usesByFeed[feed] > 0) != ((feedMask >>> feed & 1) != 0)) {
            feedMask ^= 1L << feed;
        }
        overriddenUses += instruments.isOverridden(instrument) ? uses : 0;
    }
}
