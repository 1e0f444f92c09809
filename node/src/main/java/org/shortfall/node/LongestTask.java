package org.shortfall.node;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** How long one stage's longest task took, over the last 10 to 20 seconds. One thread notes, and any may read. */
final class LongestTask {
    private static final long PERIOD_NS = TimeUnit.SECONDS.toNanos(10);

    private record Periods(long startedNs, long longestNs, long longestBeforeNs) {
        Periods at(long nowNs) {
            long passed = (nowNs - startedNs) / PERIOD_NS;
            return passed <= 0 ? this : new Periods(startedNs + passed * PERIOD_NS, 0, passed == 1 ? longestNs : 0);
        }
    }

    private static final long IDLE = Long.MIN_VALUE;

    private volatile Periods periods;
    private final AtomicLong runningSinceNs = new AtomicLong(IDLE);

    LongestTask(long nowNs) {
        periods = new Periods(nowNs, 0, 0);
    }

    void begin(long startedNs) {
        runningSinceNs.setRelease(startedNs);
    }

    /** How long the present task has taken so far, or zero. */
    long runningNs(long nowNs) {
        long sinceNs = runningSinceNs.get();
        return sinceNs == IDLE ? 0 : nowNs - sinceNs;
    }

    void note(long startedNs, long endedNs) {
        runningSinceNs.setRelease(IDLE);
        Periods now = periods.at(endedNs);
        if (endedNs - startedNs > now.longestNs) {
            periods = new Periods(now.startedNs, endedNs - startedNs, now.longestBeforeNs);
        }
    }

    long longestNs(long nowNs) {
        Periods now = periods.at(nowNs);
        return Math.max(runningNs(nowNs), Math.max(now.longestNs, now.longestBeforeNs));
    }
}
