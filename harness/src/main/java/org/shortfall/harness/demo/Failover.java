package org.shortfall.harness.demo;

import java.util.Locale;
import java.util.stream.Collectors;
import org.shortfall.harness.bench.Running;
import org.shortfall.harness.drive.Traffic;
import org.shortfall.harness.results.Count;
import org.shortfall.harness.results.Timeline;

/** Puts into words what the clients at the surviving sites have seen since a site went dark. */
final class Failover {
    private Failover() {}

    static String story(Running running, String darkSite, long darkFromNs) {
        long nowNs = running.clock().nowNs();
        return running.traffic().stream()
                .filter(site -> !site.site().equals(darkSite))
                .map(site -> story(site, darkFromNs, nowNs))
                .collect(Collectors.joining(" "));
    }

    private static String story(Traffic site, long fromNs, long toNs) {
        long longestNs = 0;
        long quietNs = 0;
        for (long atNs = fromNs; atNs + Timeline.SLOT_NS <= toNs; atNs += Timeline.SLOT_NS) {
            quietNs = site.sum(Count.FILLS, atNs, atNs + Timeline.SLOT_NS) > 0 ? 0 : quietNs + Timeline.SLOT_NS;
            longestNs = Math.max(longestNs, quietNs);
        }
        if (quietNs > 0 && quietNs == longestNs) {
            return "Site " + site.site() + " has had no acknowledgement for " + quietNs / 1_000_000 + " ms.";
        }
        // A gap also takes part of the slot at each end, which comes to one slot on average.
        return String.format(
                Locale.ROOT,
                "At site %s acknowledgements paused for about %d ms, and %,d answers were stale.",
                site.site(),
                (longestNs + Timeline.SLOT_NS) / 1_000_000,
                site.sum(Count.STALE, fromNs, toNs));
    }
}
