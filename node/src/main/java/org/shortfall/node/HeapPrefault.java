package org.shortfall.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Touches each page of the initial heap while the node starts. A first touch can stall a virtual machine's thread for milliseconds, and
 * many of them inside a collector's pause can cause an election. {@code -XX:+AlwaysPreTouch} prevents that too, but it holds up the
 * start for seconds, and so does {@code madvise}. journal/start-up.md has the figures.
 */
public final class HeapPrefault {
    private static final int PAGE_BYTES = 4096;
    private static final VarHandle WORD = ValueLayout.JAVA_INT.varHandle();

    /** This release's G1 commits the initial heap from its lowest address, and gives memory back only as {@code MaxHeapFreeRatio} allows. */
    private static final int CHECKED_JAVA_RELEASE = 25;

    private static final Pattern G1_HEAP = Pattern.compile("garbage-first heap.*\\[0x(\\p{XDigit}+),");

    private HeapPrefault() {}

    /**
     * Blocks, and returns the bytes that it touched. It does nothing if the JVM's options set {@code AlwaysPreTouch} either way, or if the
     * heap could shrink, since touching a page that was given back would crash the process.
     */
    @SuppressWarnings("restricted")
    public static long run() {
        HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (vm.getVMOption("AlwaysPreTouch").getOrigin() != VMOption.Origin.DEFAULT
                || !vm.getVMOption("MaxHeapFreeRatio").getValue().equals("100")
                || Runtime.version().feature() != CHECKED_JAVA_RELEASE) {
            return 0;
        }
        Matcher range = G1_HEAP.matcher(heapInfo());
        if (!range.find()) {
            return 0;
        }
        MemorySegment heap = MemorySegment.ofAddress(Long.parseUnsignedLong(range.group(1), 16))
                .reinterpret(Long.parseLong(vm.getVMOption("InitialHeapSize").getValue()));
        for (long offset = 0; offset < heap.byteSize(); offset += PAGE_BYTES) {
            // An atomic addition of zero loses no other thread's write. HotSpot touches memory that is in use in the
            // same way.
            var _ = (int) WORD.getAndAdd(heap, offset, 0);
        }
        return heap.byteSize();
    }

    private static String heapInfo() {
        try {
            ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
            return (String) ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
        } catch (JMException e) {
            throw new IllegalStateException("the JVM does not describe its heap", e);
        }
    }
}
