package org.shortfall.harness.history.judge;

import static org.shortfall.harness.history.judge.Market.MS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** When each site acknowledged fills and gave fresh answers, kept as the gaps in between. Any thread may call it. */
public final class Availability {
    /** A time without some service. */
    public record Gap(String what, long fromNs, long toNs) {
        public long lengthMs() {
            return (toNs - fromNs) / MS;
        }
    }

    private static final long LEAST_GAP_NS = 100 * MS;

    private final Map<String, Long> lastHeardNs = new HashMap<>();
    private final Map<String, Long> lastAskedNs = new HashMap<>();
    private final List<Gap> gaps = new ArrayList<>();
    private final int servicesAtSites;

    public Availability(int sites, int shards) {
        servicesAtSites = 2 * sites * shards;
    }

    public synchronized void onAcknowledged(String site, int shard, long startNs, long endNs) {
        hear("no acknowledgement at any site, shard " + shard, endNs);
        hearAtSite("no acknowledgement at site " + site + ", shard " + shard, startNs, endNs);
    }

    public synchronized void onFresh(String site, int shard, long startNs, long endNs) {
        hear("no fresh answer at any site, shard " + shard, endNs);
        hearAtSite("no fresh answer at site " + site + ", shard " + shard, startNs, endNs);
    }

    /** Whether every node has acknowledged a fill and given a fresh answer, to calls made after this time. */
    public synchronized boolean isWholeSince(long timeNs) {
        return lastAskedNs.size() == servicesAtSites
                && lastAskedNs.values().stream().allMatch(at -> at > timeNs);
    }

    /** The services that have not answered a call made after this time. */
    public synchronized List<String> missingSince(long timeNs) {
        return lastAskedNs.keySet().stream()
                .filter(what -> lastAskedNs.getOrDefault(what, 0L) <= timeNs)
                .sorted()
                .toList();
    }

    /** In the order of their starts. */
    public synchronized List<Gap> gaps() {
        return gaps.stream().sorted(Comparator.comparingLong(Gap::fromNs)).toList();
    }

    private void hearAtSite(String what, long startNs, long endNs) {
        lastAskedNs.merge(what, startNs, Math::max);
        hear(what, endNs);
    }

    private void hear(String what, long nowNs) {
        long beforeNs = lastHeardNs.getOrDefault(what, nowNs);
        lastHeardNs.put(what, Math.max(beforeNs, nowNs));
        if (nowNs - beforeNs >= LEAST_GAP_NS) {
            gaps.add(new Gap(what, beforeNs, nowNs));
        }
    }
}
