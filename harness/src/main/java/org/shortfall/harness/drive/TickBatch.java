package org.shortfall.harness.drive;

import java.util.Arrays;
import org.shortfall.client.FeedPublisher;
import org.shortfall.harness.workload.WorkloadInstruments;

/** Ticks on their way to a publisher. Looked up one by one, those of a wide book would each wait for memory. */
final class TickBatch {
    private static final int CAPACITY = 256;

    private final Stage stage;
    private final FeedPublisher publisher;
    private final WorkloadInstruments market;
    private final int[] handlesInFeed;
    private final int[] instruments = new int[CAPACITY];
    private final long[] timesNs = new long[CAPACITY];
    private final int[] handles = new int[CAPACITY];
    private final long[] prices = new long[CAPACITY];
    private int count;

    TickBatch(Stage stage, FeedPublisher publisher, int feed) {
        this.stage = stage;
        this.publisher = publisher;
        market = stage.workload().instruments();
        handlesInFeed = Arrays.stream(market.instrumentsOn(feed))
                .map(index -> publisher.handle(market.name(index)))
                .toArray();
    }

    /** The time counts from the run's start. */
    void add(int instrument, long timeNs, long cents) {
        prices[count] = cents * WorkloadInstruments.CENT;
        instruments[count] = instrument;
        timesNs[count] = timeNs;
        if (++count == CAPACITY) {
            publish();
        }
    }

    void publish() {
        for (int row = 0; row < count; row++) {
            handles[row] = handlesInFeed[market.placeInFeed(instruments[row])];
        }
        for (int row = 0; row < count; row++) {
            if (stage.terms().changesTerms()) {
                prices[row] /= stage.terms().splitFactor(instruments[row], timesNs[row]);
            }
            timesNs[row] = stage.run().sourceTimeNs(timesNs[row]);
        }
        publisher.ticks(handles, prices, timesNs, count);
        count = 0;
    }
}
