package org.shortfall.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Has G1 enlarge the heap when one concurrent marking closely follows another. G1 does not count their cost when it sizes the heap, so
 * with live data just above its threshold for marking, it would mark for ever and use most of a core. No fixed option avoids that: with
 * a higher {@code MinHeapFreeRatio}, every marking would enlarge the heap. journal/garbage.md has the figures.
 */
public final class HeapGrowth {
    private static final String LEAST_FREE = "MinHeapFreeRatio";

    /** A node's marking starts when a fifth of the heap is free, so this enlarges it by a tenth or more. */
    private static final int PERCENT_FREE_WHEN_TIGHT = 27;

    private static final long LEAST_MARKING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(15);
    private static final long POLL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private HeapGrowth() {}

    /** Runs for the life of the process. It returns at once if the heap may shrink. */
    public static void run() {
        HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        List<GarbageCollectorMXBean> markers = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> collector.getName().equals("G1 Concurrent GC"))
                .toList();
        if (markers.isEmpty() || !vm.getVMOption("MaxHeapFreeRatio").getValue().equals("100")) {
            return;
        }
        int usualPercent = Integer.parseInt(vm.getVMOption(LEAST_FREE).getValue());
        int percent = usualPercent;
        long markings = 0;
        long tightUntilNs = System.nanoTime();
        while (true) {
            LockSupport.parkNanos(POLL_NS);
            long markingsNow = markers.getFirst().getCollectionCount();
            if (markingsNow != markings) {
                markings = markingsNow;
                tightUntilNs = System.nanoTime() + LEAST_MARKING_INTERVAL_NS;
            }
            boolean isTight = System.nanoTime() - tightUntilNs < 0;
            int wanted = Math.max(usualPercent, isTight ? PERCENT_FREE_WHEN_TIGHT : 0);
            if (wanted != percent) {
                percent = wanted;
                vm.setVMOption(LEAST_FREE, Integer.toString(percent));
            }
        }
    }
}
