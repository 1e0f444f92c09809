package org.shortfall.harness.drive;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.shortfall.client.FeedPublisher;
import org.shortfall.client.ShortfallClient;
import org.shortfall.harness.results.Count;
import org.shortfall.harness.workload.FeedFaults;
import org.shortfall.harness.workload.Load;
import org.shortfall.harness.workload.PatchyDay;
import org.shortfall.harness.workload.PricePaths;
import org.shortfall.harness.workload.PricedTicks;
import org.shortfall.harness.workload.TickStream;
import org.shortfall.harness.workload.WorkloadInstruments;

/**
 * Publishes some feeds to one site. A run opens and closes with a tick of every instrument, so that its first and last
 * marks are known. Like a handler whose ticks have no numbers, it vouches by the clock, whatever is late or lost.
 */
final class Ticker extends Actor {
    /** A ticker that has fallen behind still says how far each feed is complete after this much of it. */
    private static final long LONGEST_STRIDE_NS = 20 * Stage.PACE_NS;

    /**
     * From this rate on a site has so many tickers that waking them costs more than their work, so each wakes only once in a
     * publisher's shortest interval. A tick's wait still runs from its scheduled time.
     */
    private static final long MANY_TICKS_PER_S = 5_000_000;

    private final ShortfallClient client;
    private final BooleanSupplier desksAreDone;
    private final WorkloadInstruments instruments;
    private final PatchyDay patchy;
    private final boolean isAtMetroSite;
    private final long paceNs;
    private final List<Feed> feeds;

    Ticker(
            Stage stage,
            Interfaces interfaces,
            TickSupply supply,
            List<Integer> feedIndexes,
            BooleanSupplier desksAreDone) {
        super(stage);
        this.desksAreDone = desksAreDone;
        client = stage.openClient();
        instruments = stage.workload().instruments();
        patchy = new PatchyDay(stage.workload(), stage.schedule());
        isAtMetroSite = stage.isAtMetroSite();
        paceNs = stage.highest(Load::ticksPerS) < MANY_TICKS_PER_S
                ? Stage.PACE_NS
                : Math.max(Stage.PACE_NS, FeedPublisher.DEFAULT_FLUSH_INTERVAL.toNanos());
        feeds = feedIndexes.stream()
                .map(index -> new Feed(index, interfaces, supply.take(index)))
                .toList();
    }

    @Override
    void work() {
        long closingNs = stage.schedule().closingNs();
        try (client) {
            stage.clock().sleepUntil(0);
            feeds.forEach(feed -> feed.tickEverything(0));
            long doneNs = publishWhile(0, timeNs -> timeNs < closingNs);
            feeds.forEach(feed -> feed.tickEverything(closingNs));
            publishWhile(doneNs, timeNs -> timeNs < stage.graceEndNs() || !desksAreDone.getAsBoolean());
            feeds.forEach(feed -> feed.publisher.close());
        }
    }

    private long publishWhile(long fromNs, LongPredicate goesOn) {
        long doneNs = fromNs;
        while (true) {
            stage.clock().sleepUntil(doneNs + paceNs);
            long upToNs = Math.min(stage.clock().nowNs(), doneNs + LONGEST_STRIDE_NS);
            if (!goesOn.test(upToNs)) {
                return upToNs;
            }
            feeds.forEach(feed -> feed.publishUpTo(upToNs));
            doneNs = upToNs;
        }
    }

    private final class Feed {
        private final int index;
        private final FeedPublisher publisher;
        private final PricedTicks ticks;
        private final TickBatch batch;
        private final FeedFaults faults;
        private final DelayedTicks late = new DelayedTicks();
        private final long delayNs;
        private boolean more;

        Feed(int index, Interfaces interfaces, PricedTicks ticks) {
            this.index = index;
            publisher = interfaces.feed(client, WorkloadInstruments.feedName(index));
            this.ticks = ticks;
            batch = new TickBatch(stage, publisher, index);
            delayNs = TickStream.delayNs(index, stage.siteIndex());
            faults = new FeedFaults(stage.schedule().seed(), stage.siteIndex(), index, stage.atSite());
            more = ticks.next();
        }

        void publishUpTo(long arrivalNs) {
            long sourceNs = arrivalNs - delayNs - (isAtMetroSite ? patchy.lagNs(arrivalNs) : 0);
            int count = 0;
            for (; more && ticks.timeNs() <= sourceNs; more = ticks.next()) {
                long lateNs = ticks.isOfProbe() ? 0 : faults.nextDelayNs();
                if (isAtMetroSite && patchy.loses(ticks.instrument(), ticks.timeNs())) {
                    continue;
                }
                if (lateNs == 0) {
                    batch.add(ticks.instrument(), ticks.timeNs(), ticks.priceCents());
                    count++;
                } else if (lateNs != FeedFaults.LOST) {
                    late.add(new DelayedTicks.Tick(
                            ticks.instrument(), ticks.timeNs(), ticks.priceCents(), ticks.timeNs() + lateNs));
                }
            }
            for (DelayedTicks.Tick tick; (tick = late.pollDueBy(sourceNs)) != null; count++) {
                batch.add(tick.instrument(), tick.timeNs(), tick.cents());
            }
            batch.publish();
            publisher.completeTo(stage.run().sourceTimeNs(sourceNs));
            meter.timeline().count(Count.TICKS, stage.clock().nowNs(), count);
        }

        void tickEverything(long timeNs) {
            PricePaths prices = stage.workload().prices(stage.schedule());
            for (int instrument : instruments.instrumentsOn(index)) {
                if (timeNs == 0 || !instruments.isSilent(instrument)) {
                    batch.add(instrument, timeNs, prices.cents(instrument, timeNs));
                }
            }
            batch.publish();
        }
    }
}
