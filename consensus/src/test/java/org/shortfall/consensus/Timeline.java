package org.shortfall.consensus;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time: runs events in order of their time, then of their scheduling. */
final class Timeline {
    static final long MS = 1_000_000;

    private record Event(long atNs, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atNs != other.atNs ? Long.compare(atNs, other.atNs) : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNs;
    private long scheduled;

    long nowNs() {
        return nowNs;
    }

    void at(long atNs, Runnable action) {
        events.add(new Event(Math.max(atNs, nowNs), scheduled++, action));
    }

    void after(long delayNs, Runnable action) {
        at(nowNs + delayNs, action);
    }

    /** Returns whether the condition came true within the limit. */
    boolean runUntil(BooleanSupplier condition, long limitNs) {
        long endNs = nowNs + limitNs;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().atNs() > endNs) {
                nowNs = endNs;
                return false;
            }
            Event next = events.poll();
            nowNs = next.atNs();
            next.action().run();
        }
        return true;
    }
}
