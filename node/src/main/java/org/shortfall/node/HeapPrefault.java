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
 * Touches each page of the heap while the node starts, and as the heap grows. A first touch can stall a virtual machine's thread for milliseconds, and
 * many of them inside a collector's pause can cause an election. {@code -XX:+AlwaysPreTouch} prevents that too, but it holds up the
 * start for seconds, and so does {@code madvise}. journal/start-up.md has the figures.
 */
final class HeapPrefault {
    private static final int PAGE_BYTES = 4096;
    private static final VarHandle WORD = ValueLayout.JAVA_INT.varHandle();

    /** This release's G1 commits the heap from its lowest address up, and gives memory back only as {@code MaxHeapFreeRatio} allows. */
    private static final int CHECKED_JAVA_RELEASE = 25;

    private static final Pattern G1_HEAP = Pattern.compile("garbage-first heap.*\\[0x(\\p{XDigit}+),");

    private final long address;
    private final long initialBytes;

    /** It may include archived objects, which are at the far end of the heap's addresses. */
    private final long committedAtFirst = Runtime.getRuntime().totalMemory();

    private long grownBytes;

    private HeapPrefault(long address, long initialBytes) {
        this.address = address;
        this.initialBytes = initialBytes;
    }

    /**
     * Touches the initial heap, unless the JVM's options set {@code AlwaysPreTouch} either way. Returns a task that touches what the heap
     * has gained since it last ran. Neither does anything if the heap could shrink or have gaps, since touching a page that is not
     * committed would crash the process.
     */
    static Runnable run() {
        HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (mayShrink(vm)
                || Boolean.parseBoolean(vm.getVMOption("UseNUMA").getValue())
                || Runtime.version().feature() != CHECKED_JAVA_RELEASE) {
            return () -> {};
        }
        Matcher range = G1_HEAP.matcher(heapInfo());
        if (!range.find()) {
            return () -> {};
        }
        HeapPrefault heap = new HeapPrefault(
                Long.parseUnsignedLong(range.group(1), 16),
                Long.parseLong(vm.getVMOption("InitialHeapSize").getValue()));
        if (vm.getVMOption("AlwaysPreTouch").getOrigin() == VMOption.Origin.DEFAULT) {
            heap.touch(0, heap.initialBytes);
        }
        return heap::touchGrowth;
    }

    static boolean mayShrink(HotSpotDiagnosticMXBean vm) {
        return !vm.getVMOption("MaxHeapFreeRatio").getValue().equals("100");
    }

    private void touchGrowth() {
        long grownNow = Runtime.getRuntime().totalMemory() - committedAtFirst;
        if (grownNow > grownBytes) {
            touch(initialBytes + grownBytes, grownNow - grownBytes);
            grownBytes = grownNow;
        }
    }

    @SuppressWarnings("restricted")
    private void touch(long from, long bytes) {
        MemorySegment part = MemorySegment.ofAddress(address + from).reinterpret(bytes);
        for (long offset = 0; offset < bytes; offset += PAGE_BYTES) {
            // An atomic addition of zero loses no other thread's write. HotSpot touches memory that is in use in the
            // same way.
            var _ = (int) WORD.getAndAdd(part, offset, 0);
        }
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
