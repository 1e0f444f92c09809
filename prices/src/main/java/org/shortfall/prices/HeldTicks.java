package org.shortfall.prices;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Corrections;

/**
 * The latest ticks of instruments that are not defined. Whether a sender may price one is not known until its feed is, so
 * senders that reach different feeds are kept apart. The desk's thread writes, and any thread may call {@link #firstNs}.
 */
final class HeldTicks {
    /**
     * The message that brought a tick.
     *
     * @param isLatest its sender knew of no later tick, whatever the dates say
     * @param isInSequence it went on from the feed's last, with no gap, restart or replay
     */
    record Source(String feed, Reach reach, boolean isLatest, boolean isInSequence) {}

    /**
     * @param timeNs the date that makes it win over the ticks that it corrects
     * @param feeds those that have named the instrument
     * @param isContradicted its feed has since given another price for the time, and either may be the correction
     * @param firstNs the time of the earliest tick that it stands for
     */
    record Held(
            long price,
            long sourceNs,
            long timeNs,
            List<String> feeds,
            Source source,
            boolean isContradicted,
            long firstNs) {
        Held(long price, long sourceNs, List<String> feeds, Source source) {
            this(price, sourceNs, sourceNs, feeds, source, false, sourceNs);
        }

        private Held merge(Held next) {
            Held kept = laterOf(next);
            return new Held(
                    kept.price,
                    kept.sourceNs,
                    kept.timeNs,
                    kept.feeds,
                    kept.source,
                    kept.isContradicted,
                    Math.min(firstNs, next.firstNs));
        }

        private Held laterOf(Held next) {
            if (next.feeds.isEmpty() && Corrections.mayTie(next.timeNs, timeNs)) {
                // A repeated message has lost its place in the feed's order.
                return this;
            }
            List<String> all = feeds.containsAll(next.feeds)
                    ? feeds
                    : Stream.concat(feeds.stream(), next.feeds.stream()).toList();
            boolean isSameTime = Corrections.mayDate(next.sourceNs, timeNs)
                    && (next.sourceNs >= sourceNs || next.source.isLatest || !feeds.contains(source.feed));
            if (!isSameTime || !next.source.feed.equals(source.feed)) {
                return (Tick.supersedes(timeNs, price, next.timeNs, next.price) ? this : next).namedBy(all);
            }
            if (next.price == price || (next.source.isInSequence && !isContradicted)) {
                return new Held(
                        next.price,
                        next.sourceNs,
                        next.price < price ? timeNs + 1 : timeNs,
                        all,
                        source,
                        false,
                        firstNs);
            }
            return new Held(price, sourceNs, timeNs, feeds, source, true, firstNs).without(source.feed);
        }

        private Held without(String feed) {
            return namedBy(feeds.stream().filter(each -> !each.equals(feed)).toList());
        }

        private Held namedBy(List<String> names) {
            List<String> vouching = isContradicted
                    ? names.stream().filter(each -> !each.equals(source.feed)).toList()
                    : names;
            return new Held(price, sourceNs, timeNs, vouching, source, isContradicted, firstNs);
        }
    }

    /** Then by name, or by id where the shard has a name for the instrument but no terms yet. */
    private final Map<Reach, Map<Object, Held>> byReach = new ConcurrentHashMap<>();

    /** Returns whether there was room. */
    boolean hold(Object key, Held tick) {
        if (size() >= FeedIntake.MAX_HELD_TICKS
                && !byReach.getOrDefault(tick.source.reach, Map.of()).containsKey(key)) {
            return false;
        }
        byReach.computeIfAbsent(tick.source.reach, _ -> new ConcurrentHashMap<>())
                .merge(key, tick, Held::merge);
        return true;
    }

    /** The time of the earliest tick that has come under the key, or {@link Long#MAX_VALUE}. */
    long firstNs(Object key) {
        long firstNs = Long.MAX_VALUE;
        for (Map<Object, Held> each : byReach.values()) {
            Held tick = each.get(key);
            firstNs = tick == null ? firstNs : Math.min(firstNs, tick.firstNs);
        }
        return firstNs;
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
