package org.shortfall.fix;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.shortfall.model.Times;

/** Simulated time, and all the chance of one seed. Everything happens on the caller's thread. */
final class Timeline {
    private static final Instant START = Instant.parse("2027-01-05T15:00:00Z");
    private static final boolean TRACES = Boolean.getBoolean("venue.trace");

    private record Event(long atMs, long order, Runnable task) {}

    final Random random;
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atMs).thenComparingLong(Event::order));
    private long nowMs;
    private long scheduled;

    Timeline(long seed) {
        // Neighbouring seeds would begin with the same choices.
        random = new Random(seed * 0x9E3779B97F4A7C15L);
    }

    long nowMs() {
        return nowMs;
    }

    Instant now() {
        return START.plusMillis(nowMs);
    }

    long nowNs() {
        return Times.toNs(now());
    }

    boolean chance(double share) {
        return random.nextDouble() < share;
    }

    void after(long delayMs, Runnable task) {
        events.add(new Event(nowMs + delayMs, scheduled++, task));
    }

    /** Until the task returns false. */
    void every(long periodMs, BooleanSupplier task) {
        after(periodMs, () -> {
            if (task.getAsBoolean()) {
                every(periodMs, task);
            }
        });
    }

    void pass(Duration time) {
        var _ = passUntil(() -> false, time);
    }

    boolean passUntil(BooleanSupplier done, Duration most) {
        long endMs = nowMs + most.toMillis();
        while (!done.getAsBoolean()) {
            if (events.isEmpty() || events.element().atMs > endMs) {
                nowMs = endMs;
                return false;
            }
            nowMs = events.element().atMs;
            events.remove().task.run();
        }
        return true;
    }

    void trace(Object... words) {
        if (TRACES) {
            StringBuilder line = new StringBuilder().append(nowMs);
            for (Object word : words) {
                line.append(' ').append(word);
            }
            System.out.println(line.toString().replace('\001', '|'));
        }
    }
}
