package org.shortfall.node;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import org.shortfall.model.InvalidInputException;
import org.shortfall.replica.room.Heap;

/** This process's heap, judged by its old generation. */
final class JvmHeap implements Heap {
    static final JvmHeap INSTANCE = new JvmHeap();

    /** G1 clears what a marking has found over its next 33 young collections at most, by a node's options. */
    private static final int COLLECTIONS_AFTER_MARKING = 34;

    /** Small enough to be allocated among the young objects. */
    private static final int FILLER_BYTES = 64 << 10;

    // Only pools of lasting objects have thresholds.
    private final List<MemoryPoolMXBean> oldPools = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList();
    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    private final long sizeBytes = oldPools.stream()
            .mapToLong(pool -> pool.getUsage().getMax())
            .filter(most -> most > 0)
            .max()
            .orElse(Runtime.getRuntime().maxMemory());

    @SuppressWarnings("unused") // Written so that the compiler keeps the allocation.
    private volatile byte[] filler = {};

    private JvmHeap() {}

    /** Shenandoah can report more in use than it has, and the JVM then throws at whoever asks. */
    static void requireMeasurable(List<String> collectors) {
        if (collectors.stream().anyMatch(name -> name.startsWith("Shenandoah"))) {
            throw new InvalidInputException(
                    "a node can't measure its heap under the Shenandoah collector: use G1, the default, or ZGC");
        }
    }

    @Override
    public long sizeBytes() {
        return sizeBytes;
    }

    @Override
    public long freeBytes() {
        long free = sizeBytes;
        for (MemoryPoolMXBean pool : oldPools) {
            free -= pool.getUsage().getUsed();
        }
        return free;
    }

    @Override
    public boolean canFree(long bytes) {
        return freeBytes() >= bytes || (bytes < sizeBytes && collectUntilFree(bytes));
    }

    @Override
    public void collectSoon() {
        Thread.ofPlatform().daemon().start(System::gc);
    }

    /**
     * A full collection would pause all three replicas at once, so a node runs with {@code ExplicitGCInvokesConcurrent}.
     * The call then only marks the garbage, and the young collections that clear it must be brought on by allocating.
     */
    private synchronized boolean collectUntilFree(long bytes) {
        if (freeBytes() < bytes) {
            System.gc();
        }
        long lastCollection = collections() + COLLECTIONS_AFTER_MARKING;
        while (freeBytes() < bytes && collections() < lastCollection) {
            filler = new byte[FILLER_BYTES];
        }
        return freeBytes() >= bytes;
    }

    private long collections() {
        long count = 0;
        for (GarbageCollectorMXBean collector : collectors) {
            count += collector.getCollectionCount();
        }
        return count;
    }
}
