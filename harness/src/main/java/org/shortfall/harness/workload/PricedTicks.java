package org.shortfall.harness.workload;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A cursor over a {@link TickStream} and its prices, which are made ahead on other threads. Drawing and pricing a tick of the wide book
 * takes over 100 ns, so the sites that one process drives share that work, and each reads the result at its own pace.
 */
public final class PricedTicks {
    private static final int LEAST_CHUNKS_AHEAD = 32;

    /** Links point only forward, so a chunk is garbage once the slowest cursor has left it. */
    private record Link(CompletableFuture<TickChunk> chunk, CompletableFuture<Link> next) {}

    private final Producer producer;
    private Link link;
    private TickChunk chunk;
    private long chunksRead;
    private int row = -1;
    private long timeNs;

    private PricedTicks(Producer producer, Link first) {
        this.producer = producer;
        link = first;
        chunk = first.chunk.join();
    }

    /** Gives cursors over the same ticks, once about so many have been drawn ahead. Each may be used by a different thread. */
    public static CompletableFuture<List<PricedTicks>> cursors(
            Workload workload, Schedule schedule, int feed, long ticksAhead, int count) {
        Producer producer = new Producer(workload, schedule, feed, ticksAhead);
        Link first = producer.last;
        return producer.orderAheadOf(0)
                .thenApply(_ -> Stream.generate(() -> new PricedTicks(producer, first))
                        .limit(count)
                        .toList());
    }

    /** Moves to the next tick, if there is one. */
    public boolean next() {
        if (row == TickChunk.CAPACITY - 1) {
            var _ = producer.orderAheadOf(++chunksRead);
            link = link.next.join();
            chunk = link.chunk.join();
            row = -1;
        }
        if (row + 1 == chunk.size()) {
            return false;
        }
        timeNs += chunk.stepNs(++row);
        return true;
    }

    public long timeNs() {
        return timeNs;
    }

    public int instrument() {
        return chunk.instrument(row);
    }

    public long priceCents() {
        return chunk.cents(row);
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
        private final long chunksAhead;
        private CompletableFuture<TickChunk> lastDrawn;
        private Link last;
        private long chunksOrdered = 1;

        Producer(Workload workload, Schedule schedule, int feed, long ticksAhead) {
            ticks = workload.ticks(schedule, feed);
            prices = workload.prices(schedule);
            firstProbe = workload.probes().instrument(0);
            chunksAhead = Math.max(LEAST_CHUNKS_AHEAD, ticksAhead / TickChunk.CAPACITY);
            lastDrawn = CompletableFuture.completedFuture(new TickChunk(ticks));
            last = linkToLastDrawn();
        }

        synchronized CompletableFuture<?> orderAheadOf(long chunksRead) {
            for (; chunksOrdered < chunksRead + chunksAhead; chunksOrdered++) {
                lastDrawn = lastDrawn.thenApplyAsync(drawn -> drawn.size() == 0 ? drawn : new TickChunk(ticks));
                Link next = linkToLastDrawn();
                last.next.complete(next);
                last = next;
            }
            return lastDrawn;
        }

        private Link linkToLastDrawn() {
            return new Link(lastDrawn.thenApplyAsync(drawn -> drawn.price(prices)), new CompletableFuture<>());
        }
    }
}
