package org.shortfall.replica.room;

/** The heap of the process that a replica runs in. Safe on any thread. */
public interface Heap {
    /** For a simulation, which must not depend on the machine that runs it. */
    Heap AMPLE = new Heap() {
        @Override
        public long sizeBytes() {
            return 1L << 50;
        }

        @Override
        public long freeBytes() {
            return sizeBytes();
        }

        @Override
        public boolean canFree(long bytes) {
            return true;
        }
    };

    long sizeBytes();

    /** What lasting objects could still take. Old garbage counts as used, so there may be more. */
    long freeBytes();

    /** Whether this much is free without the garbage. If that is in doubt, it blocks while garbage is collected. */
    boolean canFree(long bytes);

    /** Much has just become garbage, and its room is about to be needed. Returns at once. */
    default void collectSoon() {}
}
