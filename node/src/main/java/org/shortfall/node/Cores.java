package org.shortfall.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;

/** Where Linux may run the calling thread. Threads that it starts inherit that. On other systems nothing is known or changed. */
final class Cores {
    private static final int MASK_LONGS = 16;
    private static final int CALLING_THREAD = 0;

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

    @SuppressWarnings("restricted")
    private static boolean call(String function, MemorySegment mask) {
        Linker linker = Linker.nativeLinker();
        MemorySegment address = linker.defaultLookup().find(function).orElse(null);
        if (address == null) {
            return false;
        }
        try {
            FunctionDescriptor type = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
            return (int) linker.downcallHandle(address, type).invokeExact(CALLING_THREAD, mask.byteSize(), mask) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("the call of " + function + " failed", e);
        }
    }
}
