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
            pace.flushed(ticksPerS * waitNs / (1_000 * MS), 1, nowNs);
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

    @Test
    void aFeedOfManyInstrumentsSlowsAtALowerRate() {
        long usualNs = 2_000_000;
        FlushPace narrow = new FlushPace(usualNs, 0);
        FlushPace wide = new FlushPace(usualNs, 0);
        narrow.flushed(1_000, FlushPace.MANY_INSTRUMENTS - 1, 0);
        wide.flushed(1_000, FlushPace.MANY_INSTRUMENTS, 0);

        assertThat(narrow.untilFlushNs(0)).isEqualTo(usualNs);
        assertThat(wide.untilFlushNs(0)).isEqualTo(FlushPace.VERY_BUSY_INTERVAL_NS);

        wide.flushed(10, FlushPace.MANY_INSTRUMENTS, FlushPace.VERY_BUSY_INTERVAL_NS);
        assertThat(wide.untilFlushNs(FlushPace.VERY_BUSY_INTERVAL_NS)).isEqualTo(usualNs);
    }
}
