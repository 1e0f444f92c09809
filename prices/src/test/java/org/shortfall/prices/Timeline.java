package org.shortfall.prices;

import static org.shortfall.prices.Durations.MS;

import java.util.Comparator;
import java.util.PriorityQueue;

/** True time, and the events to come. */
final class Timeline {
    private record Event(long atNs, long order, Runnable action) {}

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atNs).thenComparingLong(Event::order));
    private long order;
    long nowNs = 1_800_000_000_000_000_000L;

    void after(long delayNs, Runnable action) {
        events.add(new Event(nowNs + delayNs, order++, action));
    }

    void every(long periodNs, Runnable action) {
        after(periodNs, () -> {
            action.run();
            every(periodNs, action);
        });
    }

    void runMs(long ms) {
        long endNs = nowNs + ms * MS;
        while (!events.isEmpty() && events.peek().atNs <= endNs) {
            Event event = events.remove();
            nowNs = event.atNs;
            event.action.run();
        }
        nowNs = endNs;
    }
}
