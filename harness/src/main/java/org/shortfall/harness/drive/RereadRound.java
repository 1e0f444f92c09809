package org.shortfall.harness.drive;

import java.util.concurrent.atomic.AtomicInteger;

/** How one batch of repeated reads is getting on. */
final class RereadRound {
    private final AtomicInteger unanswered;
    private final AtomicInteger fresh = new AtomicInteger();

    RereadRound(int reads) {
        unanswered = new AtomicInteger(reads);
    }

    void answered(boolean wasFresh) {
        fresh.addAndGet(wasFresh ? 1 : 0);
        unanswered.decrementAndGet();
    }

    boolean isOver() {
        return unanswered.get() == 0;
    }

    int fresh() {
        return fresh.get();
    }
}
