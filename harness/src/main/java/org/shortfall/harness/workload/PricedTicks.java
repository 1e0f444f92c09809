package org.shortfall.harness.workload;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * A {@link TickStream} with its prices, made ahead on other threads. Drawing and pricing a tick of the wide book takes
 * 175 ns, so a feed's own thread could not give five million a second. Draws follow each other, but any threads can price them.
 */
public final class PricedTicks {
    private static final int CHUNK = 4_096;
    private static final int CHUNKS_AHEAD = 64;

    /** As many as stay in the cache between being fetched and being priced. */
    private static final int FETCHED_AT_ONCE = 256;

    private static final class Chunk {
        final int[] instruments = new int[CHUNK];
        final long[] timesNs = new long[CHUNK];
        final long[] cents = new long[CHUNK];
        int count;
    }

    private final TickStream ticks;
    private final PricePaths prices;
    private final int firstProbe;
    private final Queue<CompletableFuture<Chunk>> ahead = new ArrayDeque<>();
    private CompletableFuture<Chunk> lastDrawn;
    private Chunk current = new Chunk();
    private int row = CHUNK - 1;

    public PricedTicks(Workload workload, Schedule schedule, int feed) {
        ticks = workload.ticks(schedule, feed);
        prices = workload.prices(schedule);
        firstProbe = workload.probes().instrument(0);
        lastDrawn = CompletableFuture.completedFuture(current);
        for (int chunk = 1; chunk < CHUNKS_AHEAD; chunk++) {
            refill(new Chunk());
        }
    }

    /** Moves to the next tick, if there is one. */
    public boolean next() {
        if (++row == CHUNK) {
            refill(current);
            current = ahead.remove().join();
            row = 0;
        }
        return row < current.count;
    }

    public long timeNs() {
        return current.timesNs[row];
    }

    public int instrument() {
        return current.instruments[row];
    }

    public long priceCents() {
        return current.cents[row];
    }

    /** A probe's ticks are what breaches are timed from, so they are never late or lost. */
    public boolean isOfProbe() {
        return instrument() >= firstProbe;
    }

    private void refill(Chunk chunk) {
        lastDrawn = lastDrawn.thenApplyAsync(_ -> draw(chunk));
        ahead.add(lastDrawn.thenApplyAsync(this::price));
    }

    private Chunk draw(Chunk chunk) {
        int count = 0;
        for (; count < CHUNK && ticks.next(); count++) {
            chunk.instruments[count] = ticks.instrument();
            chunk.timesNs[count] = ticks.timeNs();
        }
        chunk.count = count;
        return chunk;
    }

    private Chunk price(Chunk chunk) {
        for (int from = 0; from < chunk.count; from += FETCHED_AT_ONCE) {
            int to = Math.min(chunk.count, from + FETCHED_AT_ONCE);
            prices.fetch(chunk.instruments, from, to);
            for (int at = from; at < to; at++) {
                chunk.cents[at] = prices.cents(chunk.instruments[at], chunk.timesNs[at]);
            }
        }
        return chunk;
    }
}
