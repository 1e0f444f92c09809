package org.shortfall.model;

/** Time as a dependency, so that a simulation can supply its own. */
public interface Clock {
    Clock SYSTEM = new Clock() {
        @Override
        public long monotonicNs() {
            return System.nanoTime();
        }

        @Override
        public long wallNs() {
            return Times.toNs(java.time.Instant.now());
        }
    };

    /** Never goes back. Its origin is arbitrary and differs between processes. */
    long monotonicNs();

    /** Nanoseconds since 1970. May be stepped either way. */
    long wallNs();
}
