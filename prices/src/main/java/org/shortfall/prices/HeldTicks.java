package org.shortfall.prices;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.shortfall.model.Tick;

/**
 * The latest ticks of instruments that are not defined. Whether a sender may price one is not known until its feed is, so
 * senders that reach different feeds are kept apart.
 */
final class HeldTicks {
    /** @param feeds those that have named the instrument */
    record Held(long price, long timeNs, List<String> feeds, Reach reach) {
        private Held merge(Held other) {
            // Of one feed's two ticks with the same time, the second is a correction.
            boolean isCorrected = timeNs == other.timeNs && !other.feeds.isEmpty() && feeds.containsAll(other.feeds);
            Held later = !isCorrected && Tick.supersedes(timeNs, price, other.timeNs, other.price) ? this : other;
            List<String> all = feeds.containsAll(other.feeds)
                    ? feeds
                    : Stream.concat(feeds.stream(), other.feeds.stream()).toList();
            return new Held(later.price, later.timeNs, all, reach);
        }

        private Held without(String feed) {
            return new Held(
                    price,
                    timeNs,
                    feeds.stream().filter(each -> !each.equals(feed)).toList(),
                    reach);
        }
    }

    /** Then by name, or by id where the shard has a name for the instrument but no terms yet. */
    private final Map<Reach, Map<Object, Held>> byReach = new HashMap<>();

    /** Returns whether there was room. */
    boolean hold(Object key, Held tick) {
        if (size() >= FeedIntake.MAX_HELD_TICKS
                && !byReach.getOrDefault(tick.reach, Map.of()).containsKey(key)) {
            return false;
        }
        byReach.computeIfAbsent(tick.reach, _ -> new HashMap<>()).merge(key, tick, Held::merge);
        return true;
    }

    List<Held> take(Object key) {
        List<Held> taken = new ArrayList<>(0);
        for (Map<Object, Held> each : byReach.values()) {
            Held tick = each.remove(key);
            if (tick != null) {
                taken.add(tick);
            }
        }
        byReach.values().removeIf(Map::isEmpty);
        return taken;
    }

    /** The feed has begun an image, so its earlier ticks name nothing. */
    void forgetMentionsBy(String feed) {
        byReach.values()
                .forEach(each -> each.replaceAll((_, tick) -> tick.feeds.contains(feed) ? tick.without(feed) : tick));
    }

    void dropAfter(long limitNs) {
        byReach.values().forEach(each -> each.values().removeIf(tick -> tick.timeNs > limitNs));
    }

    int size() {
        int size = 0;
        for (Map<Object, Held> each : byReach.values()) {
            size += each.size();
        }
        return size;
    }
}
