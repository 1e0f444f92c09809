package org.shortfall.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** Where Linux may run the calling thread, and how eagerly. Threads that it starts inherit that. On other systems nothing is known or changed. */
final class Cores {
    private static final int MASK_LONGS = 16;
    private static final int CALLING_THREAD = 0;
    private static final int PRIO_PROCESS = 0;
    private static final int NICE = 10;

    private Cores() {}

    /** The numbers of the cores that the calling thread may use, or none if they are not known. */
    static BitSet allowed() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_LONGS);
            return call("sched_getaffinity", mask) ? BitSet.valueOf(mask.toArray(JAVA_LONG)) : new BitSet();
        }
    }

    /** A refusal costs only speed, so it is not reported. */
    static void keepTo(int core) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_LONGS);
            mask.setAtIndex(JAVA_LONG, core / Long.SIZE, 1L << core);
            var _ = call("sched_setaffinity", mask);
        }
    }

    /** Gives the calling thread a tenth of the usual share of a busy core. Other systems would lower the whole process. */
    static void giveWay() {
        if (!allowed().isEmpty()) {
            var _ = call(
                    "setpriority",
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                    PRIO_PROCESS,
                    CALLING_THREAD,
                    NICE);
        }
    }

    private static boolean call(String function, MemorySegment mask) {
        FunctionDescriptor type = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
        return call(function, type, CALLING_THREAD, mask.byteSize(), mask);
    }

    @SuppressWarnings("restricted")
    private static boolean call(String function, FunctionDescriptor type, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        MemorySegment address = linker.defaultLookup().find(function).orElse(null);
        if (address == null) {
            return false;
        }
        try {
            return (int) linker.downcallHandle(address, type).invokeWithArguments(arguments) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("the call of " + function + " failed", e);
        }
    }
}
