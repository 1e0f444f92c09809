package org.shortfall.harness.drive;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.shortfall.harness.workload.Load;
import org.shortfall.harness.workload.PricedTicks;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.Workload;

/**
 * Generates each feed's ticks once for all the sites that this process drives.
 */
public final class TickSupply {
    /** Ticks that are made ahead take at most an eighth of the heap. */
    private static final int HEAP_BYTES_PER_TICK = 8 * Long.BYTES;

    private final Map<Integer, CompletableFuture<Queue<PricedTicks>>> untakenByFeed = new HashMap<>();

    /** Starts generating the chosen feeds, and returns at once. */
    public TickSupply(Workload workload, Schedule schedule, IntPredicate feeds, int sites, int secondsAhead) {
        long ticksAhead = IntStream.range(0, Math.min(secondsAhead, schedule.seconds()))
                .mapToObj(schedule::loadIn)
                .mapToLong(Load::ticksPerS)
                .sum();
        long mostAhead = Math.min(ticksAhead, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_TICK);
        IntStream.range(0, workload.shape().feeds())
                .filter(feeds)
                .forEach(feed -> untakenByFeed.put(
                        feed,
                        PricedTicks.cursors(
                                        workload,
                                        schedule,
                                        feed,
                                        (long) (mostAhead * workload.tickShareOf(feed)),
                                        sites)
                                .thenApply(ArrayDeque::new)));
    }

    public void awaitReady() {
        untakenByFeed.values().forEach(CompletableFuture::join);
    }

    /** Every site must take a feed once, since a cursor that nobody advances keeps all of the feed's ticks in memory. */
    synchronized PricedTicks take(int feed) {
        return Objects.requireNonNull(untakenByFeed.get(feed)).join().remove();
    }
}
