package org.shortfall.harness.drive;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One feed's late ticks, until they are due. Most wait unsorted in a bucket for their stretch of time, because a single priority queue of
 * thousands missed the cache at every level and took a quarter of a ticker's time.
 */
final class DelayedTicks {
    private static final long BUCKET_NS = 16_000_000;

    record Tick(int instrument, long timeNs, long cents, long dueNs) {}

    private final PriorityQueue<Tick> dueSoon = new PriorityQueue<>(Comparator.comparingLong(Tick::dueNs));
    private final Long2ObjectHashMap<List<Tick>> buckets = new Long2ObjectHashMap<>();
    private long firstBucket;

    void add(Tick tick) {
        long bucket = tick.dueNs / BUCKET_NS;
        if (bucket < firstBucket) {
            dueSoon.add(tick);
        } else {
            buckets.computeIfAbsent(bucket, (long _) -> new ArrayList<>()).add(tick);
        }
    }

    /** Removes the tick that is due first, or returns null if none is due by this time. */
    @Nullable
    Tick pollDueBy(long timeNs) {
        for (; firstBucket <= timeNs / BUCKET_NS; firstBucket++) {
            List<Tick> bucket = buckets.remove(firstBucket);
            if (bucket != null) {
                dueSoon.addAll(bucket);
            }
        }
        return dueSoon.isEmpty() || dueSoon.element().dueNs > timeNs ? null : dueSoon.remove();
    }
}
