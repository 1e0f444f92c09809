package org.shortfall.harness.workload;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A cursor over a {@link TickStream} and its prices, which are made ahead on other threads. Drawing and pricing a tick of the wide book
 * takes about 150 ns, so the sites that one process drives share that work, and each reads the result at its own pace.
 */
public final class PricedTicks {
    private static final int CHUNK = 4_096;
    private static final int CHUNKS_AHEAD = 64;

    /** As many as stay in the cache between being fetched and being priced. */
    private static final int FETCHED_AT_ONCE = 256;

    /** Chunks link only forward, so one is garbage once the slowest cursor has left it. */
    private static final class Chunk {
        final CompletableFuture<Chunk> next = new CompletableFuture<>();
        final int[] instruments = new int[CHUNK];
        final long[] timesNs = new long[CHUNK];
        final long[] cents = new long[CHUNK];
        int count;
    }

    private final Producer producer;
    private Chunk current;
    private long chunksRead;
    private int row = CHUNK - 1;

    private PricedTicks(Producer producer, Chunk start) {
        this.producer = producer;
        current = start;
    }

    /** Returns cursors over the same ticks. Each may be used by a different thread. */
    public static List<PricedTicks> cursors(Workload workload, Schedule schedule, int feed, int count) {
        Chunk start = new Chunk();
        Producer producer = new Producer(workload, schedule, feed, start);
        producer.orderUpTo(CHUNKS_AHEAD);
        return Stream.generate(() -> new PricedTicks(producer, start))
                .limit(count)
                .toList();
    }

    /** Moves to the next tick, if there is one. */
    public boolean next() {
        if (++row == CHUNK) {
            producer.orderUpTo(++chunksRead + CHUNKS_AHEAD);
            current = current.next.join();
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
        return instrument() >= producer.firstProbe;
    }

    /** Chunks are drawn one after another, and priced in parallel. */
    private static final class Producer {
        private final TickStream ticks;
        private final PricePaths prices;
        private final int firstProbe;
        private CompletableFuture<Chunk> lastDrawn;
        private long chunksOrdered;

        Producer(Workload workload, Schedule schedule, int feed, Chunk start) {
            ticks = workload.ticks(schedule, feed);
            prices = workload.prices(schedule);
            firstProbe = workload.probes().instrument(0);
            lastDrawn = CompletableFuture.completedFuture(start);
        }

        synchronized void orderUpTo(long chunks) {
            for (; chunksOrdered < chunks; chunksOrdered++) {
                CompletableFuture<Chunk> previous = lastDrawn;
                lastDrawn = previous.thenApplyAsync(_ -> draw());
                var _ = lastDrawn
                        .thenApplyAsync(this::price)
                        .handle((chunk, failure) -> failure == null
                                ? previous.join().next.complete(chunk)
                                : previous.join().next.completeExceptionally(failure));
            }
        }

        private Chunk draw() {
            Chunk chunk = new Chunk();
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
}
