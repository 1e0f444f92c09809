package org.shortfall.harness.wan;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The way from one site to another, shared by all connections that take it. */
final class Direction {
    private final long delayNs;
    private final long jitterNs;
    private volatile boolean cut;
    private final AtomicLong carriedBytes = new AtomicLong();

    Direction(WanProfile.Delay delay) {
        delayNs = delay.roundTrip().toNanos() / 2;
        jitterNs = delay.jitter().toNanos() / 2;
    }

    long drawDelayNs() {
        return delayNs + ThreadLocalRandom.current().nextLong(jitterNs + 1);
    }

    void setCut(boolean isCut) {
        cut = isCut;
    }

    boolean isCut() {
        return cut;
    }

    void count(int bytes) {
        carriedBytes.addAndGet(bytes);
    }

    long carriedBytes() {
        return carriedBytes.get();
    }
}
