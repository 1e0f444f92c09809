package org.shortfall.cli;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** How many batches a load may have in flight. The client's threads end batches, while the loader's start them. */
final class Pace {
    private static final int MOST_BATCHES = 32;
    private static final long TOLERATED_QUEUE_NS = Duration.ofMillis(8).toNanos();

    private final int batchRows;
    private final boolean yields;
    private double window;
    private int inFlight;
    private long quickestNs = Long.MAX_VALUE;

    private Pace(int batchRows, boolean yields) {
        this.batchRows = batchRows;
        this.yields = yields;
        window = yields ? 1 : MOST_BATCHES;
    }

    static Pace full() {
        return new Pace(4096, false);
    }

    /** Fills queue behind whatever a load has in flight, so this slows down as soon as its own batches queue. */
    static Pace yielding() {
        return new Pace(64, true);
    }

    int batchRows() {
        return batchRows;
    }

    /** A batch that takes several round trips is in a journal's queue for only one of them, so as many more may fly. */
    synchronized void awaitRoom(int roundTrips) {
        awaitUntil(() -> hasRoom() || (yields && inFlight + 1 <= window * roundTrips));
        inFlight++;
    }

    synchronized boolean hasRoom() {
        return inFlight + 1 <= window;
    }

    synchronized void awaitAll() {
        awaitUntil(() -> inFlight == 0);
    }

    synchronized void batchEnded(long tookNs) {
        inFlight--;
        quickestNs = Math.min(quickestNs, tookNs);
        if (yields) {
            boolean queued = tookNs > quickestNs + TOLERATED_QUEUE_NS;
            window = Math.clamp(window + (queued ? -0.5 : 1 / window), 1, MOST_BATCHES);
        }
        notifyAll();
    }

    private synchronized void awaitUntil(BooleanSupplier condition) {
        try {
            while (!condition.getAsBoolean()) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the load was interrupted", e);
        }
    }
}
