package org.shortfall.simulator;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Simulated time, and the one source of chance. Everything in a run happens here, in one order for each seed. */
final class Timeline {
    static final long US = 1_000;
    static final long MS = 1_000_000;
    static final long SECOND = 1_000_000_000;
    /** The true time of day when a run starts. */
    static final long START_WALL_NS = 1_800_000_000L * SECOND;

    private record Event(long atNs, long number, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atNs != other.atNs ? Long.compare(atNs, other.atNs) : Long.compare(number, other.number);
        }
    }

    final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final boolean traced = Boolean.getBoolean("simulator.trace");
    private long nowNs;
    private long scheduled;

    Timeline(long seed) {
        random = new SplittableRandom(seed);
    }

    long nowNs() {
        return nowNs;
    }

    /** Equal for two runs only if they did the same. */
    long fingerprint() {
        return 31 * scheduled + random.nextLong();
    }

    void at(long atNs, Runnable action) {
        events.add(new Event(Math.max(atNs, nowNs), scheduled++, action));
    }

    void after(long delayNs, Runnable action) {
        at(nowNs + delayNs, action);
    }

    void every(long leastNs, long mostNs, Runnable action) {
        after(between(leastNs, mostNs), () -> {
            action.run();
            every(leastNs, mostNs, action);
        });
    }

    void run(long durationNs) {
        long endNs = nowNs + durationNs;
        while (!events.isEmpty() && events.peek().atNs() <= endNs) {
            Event event = events.remove();
            nowNs = event.atNs();
            event.action().run();
        }
        nowNs = endNs;
    }

    /** Returns whether the condition came to hold in time. */
    boolean runUntil(BooleanSupplier condition, long patienceNs) {
        long deadlineNs = nowNs + patienceNs;
        while (!condition.getAsBoolean()) {
            if (nowNs >= deadlineNs) {
                return false;
            }
            run(5 * MS);
        }
        return true;
    }

    long between(long least, long most) {
        return random.nextLong(least, most + 1);
    }

    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    void trace(String event) {
        if (traced) {
            System.out.printf("%9.3f ms  %s%n", nowNs / 1e6, event);
        }
    }
}
