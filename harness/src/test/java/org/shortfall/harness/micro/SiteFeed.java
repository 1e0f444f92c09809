package org.shortfall.harness.micro;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.shortfall.harness.workload.FeedFaults;
import org.shortfall.harness.workload.PricedTicks;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.TrafficShape;
import org.shortfall.harness.workload.Workload;
import org.shortfall.harness.workload.WorkloadInstruments;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;

/** The messages that a publisher makes of one of the benchmark's feeds, at a site that loses and delays some ticks. */
final class SiteFeed {
    private record Late(int instrument, long cents, long timeNs, long dueNs) {}

    private final WorkloadInstruments market;
    private final String name;
    private final PricedTicks ticks;
    private final FeedFaults faults;
    private final PriorityQueue<Late> late = new PriorityQueue<>(Comparator.comparingLong(Late::dueNs));

    // By place in the feed.
    private final int[] ids;
    private final long[] prices;
    private final long[] timesNs;
    private final BitSet changed = new BitSet();

    private long sequence;
    private boolean more;

    SiteFeed(Workload workload, Schedule schedule, int feed, int site, TrafficShape.AtSite shares) {
        market = workload.instruments();
        name = WorkloadInstruments.feedName(feed);
        ticks = PricedTicks.cursors(workload, schedule, feed, 0, 1).join().getFirst();
        faults = new FeedFaults(schedule.seed(), site, feed, shares);
        ids = market.instrumentsOn(feed);
        prices = Arrays.stream(ids)
                .mapToLong(id -> market.openingCents(id) * WorkloadInstruments.CENT)
                .toArray();
        timesNs = new long[ids.length];
        Arrays.fill(timesNs, ConflatedTicks.NOON_NS - 1_000_000);
        more = ticks.next();
    }

    List<FeedMessage> image() {
        List<FeedMessage> parts = new ArrayList<>();
        for (int from = 0; from < ids.length; from += Ticks.MAX_SIZE) {
            int end = Math.min(ids.length, from + Ticks.MAX_SIZE);
            Ticks part = latest(IntStream.range(from, end).toArray());
            parts.add(new FeedMessage(name, 0, true, parts.size(), end == ids.length, 1, part, true));
        }
        return parts;
    }

    /** What has reached the site since the last call. The time counts from the start. */
    FeedMessage until(long endNs) {
        for (; more && ticks.timeNs() < endNs; more = ticks.next()) {
            long delayNs = faults.nextDelayNs();
            if (delayNs == 0) {
                put(ticks.instrument(), ticks.priceCents(), ticks.timeNs());
            } else if (delayNs != FeedFaults.LOST) {
                late.add(new Late(ticks.instrument(), ticks.priceCents(), ticks.timeNs(), ticks.timeNs() + delayNs));
            }
        }
        while (!late.isEmpty() && late.element().dueNs < endNs) {
            Late tick = late.remove();
            put(tick.instrument, tick.cents, tick.timeNs);
        }
        Ticks news = latest(changed.stream().toArray());
        changed.clear();
        return new FeedMessage(name, ++sequence, false, 0, true, ConflatedTicks.NOON_NS + endNs - 1, news, true);
    }

    private void put(int instrument, long cents, long timeNs) {
        int place = market.placeInFeed(instrument);
        if (ConflatedTicks.NOON_NS + timeNs > timesNs[place]) {
            prices[place] = cents * WorkloadInstruments.CENT;
            timesNs[place] = ConflatedTicks.NOON_NS + timeNs;
            changed.set(place);
        }
    }

    private Ticks latest(int[] places) {
        return new Ticks(
                Arrays.stream(places).map(place -> ids[place]).toArray(),
                List.of(),
                Arrays.stream(places).mapToLong(place -> prices[place]).toArray(),
                Arrays.stream(places).mapToLong(place -> timesNs[place]).toArray());
    }
}
