package org.shortfall.harness.micro;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.shortfall.harness.workload.Schedule;
import org.shortfall.harness.workload.TickStream;
import org.shortfall.harness.workload.Workload;
import org.shortfall.harness.workload.WorkloadInstruments;
import org.shortfall.protocol.Epoch;
import org.shortfall.protocol.Marks;
import org.shortfall.protocol.Mentions;

/** The benchmark's ticks on some feeds, as the latest of each instrument in one stretch of time after another. */
final class ConflatedTicks {
    /** The source time at which the ticks start. */
    static final long NOON_NS = 1_800_000_000_000_000_000L;

    private final List<TickStream> live;
    private final long unitNs;
    private final BitSet changed = new BitSet();
    private final long[] prices;
    private final long[] timesNs;

    /** @param unitNs times are rounded down to this */
    ConflatedTicks(Workload workload, Schedule schedule, IntStream feeds, long unitNs) {
        live = new ArrayList<>(feeds.mapToObj(feed -> workload.ticks(schedule, feed))
                .filter(TickStream::next)
                .toList());
        this.unitNs = unitNs;
        prices = new long[workload.instruments().count()];
        timesNs = new long[prices.length];
    }

    /** One for each of the book's feeds. */
    static List<ConflatedTicks> byFeed(Workload workload, Schedule schedule) {
        return IntStream.range(0, workload.shape().feeds())
                .mapToObj(feed -> new ConflatedTicks(workload, schedule, IntStream.of(feed), 1))
                .toList();
    }

    /** The epoch in which each feed mentions all its instruments. */
    static Epoch mentioningAll(Workload workload, long timeNs) {
        WorkloadInstruments instruments = workload.instruments();
        List<Mentions> images = IntStream.range(0, instruments.feeds())
                .mapToObj(feed -> new Mentions(
                        WorkloadInstruments.feedName(feed),
                        IntStream.of(instruments.instrumentsOn(feed))
                                .sorted()
                                .boxed()
                                .toList()))
                .toList();
        return new Epoch(timeNs, 0, 0, Epoch.KEEP_DATES, Marks.NONE, List.of(), images);
    }

    /** What has changed since the last call. The time counts from the start. There is always a first part. */
    List<Marks> until(long endNs) {
        live.removeIf(feed -> !takeUntil(feed, endNs));
        List<Marks> parts = new ArrayList<>();
        Marks.Builder marks = new Marks.Builder(0);
        changed.stream().forEach(id -> {
            if (marks.size() == Marks.MAX_SIZE) {
                parts.add(marks.build());
            }
            marks.add(id, prices[id], timesNs[id]);
        });
        changed.clear();
        parts.add(marks.build());
        return parts;
    }

    /** Returns whether the feed goes on. */
    private boolean takeUntil(TickStream feed, long endNs) {
        boolean more = true;
        for (; more && feed.timeNs() < endNs; more = feed.next()) {
            changed.set(feed.instrument());
            prices[feed.instrument()] = feed.priceCents() * WorkloadInstruments.CENT;
            timesNs[feed.instrument()] = NOON_NS + feed.timeNs() / unitNs * unitNs;
        }
        return more;
    }
}
