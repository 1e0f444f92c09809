package org.shortfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FlushPaceTest {
    private static final long MS = 1_000_000;

    private long nowNs;

    /** The last of some intervals at a steady rate. */
    private long intervalMs(FlushPace pace, long ticksPerS) {
        long waitNs = 0;
        for (int flush = 0; flush < 5; flush++) {
            waitNs = pace.untilFlushNs(nowNs);
            nowNs += waitNs;
            pace.flushed(ticksPerS * waitNs / (1_000 * MS), nowNs);
        }
        return waitNs / MS;
    }

    @Test
    void aFeedSendsLessOftenOnlyWhileItIsVeryBusy() {
        FlushPace pace = new FlushPace(2 * MS, 0);
        assertThat(pace.untilFlushNs(0)).isZero();
        assertThat(intervalMs(pace, FlushPace.VERY_BUSY_TICKS_PER_S * 9 / 10)).isEqualTo(2);
        assertThat(intervalMs(pace, FlushPace.VERY_BUSY_TICKS_PER_S * 11 / 10)).isEqualTo(8);
        assertThat(intervalMs(pace, FlushPace.VERY_BUSY_TICKS_PER_S * 9 / 10)).isEqualTo(2);
    }

    @Test
    void aLongIntervalIsNeverMadeLongerOrShorter() {
        assertThat(intervalMs(new FlushPace(20 * MS, 0), 10 * FlushPace.VERY_BUSY_TICKS_PER_S))
                .isEqualTo(20);
    }
}
