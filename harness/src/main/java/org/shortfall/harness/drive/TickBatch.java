package org.shortfall.harness.drive;

import org.shortfall.client.FeedPublisher;
import org.shortfall.harness.workload.Instruments;
import org.shortfall.harness.workload.PricePaths;

/** Ticks on their way to a publisher. Priced one by one, those of a wide book would each wait for memory many times. */
final class TickBatch {
    private static final int CAPACITY = 256;

    private final Stage stage;
    private final FeedPublisher publisher;
    private final PricePaths paths;
    private final int[] instruments = new int[CAPACITY];
    private final long[] timesNs = new long[CAPACITY];
    private final String[] names = new String[CAPACITY];
    private final long[] prices = new long[CAPACITY];
    private int count;

    TickBatch(Stage stage, FeedPublisher publisher) {
        this.stage = stage;
        this.publisher = publisher;
        paths = stage.workload().prices(stage.schedule());
    }

    /** The time counts from the run's start. */
    void add(int instrument, long timeNs) {
        instruments[count] = instrument;
        timesNs[count] = timeNs;
        if (++count == CAPACITY) {
            publish();
        }
    }

    void publish() {
        Instruments market = stage.workload().instruments();
        for (int row = 0; row < count; row++) {
            names[row] = market.name(instruments[row]);
        }
        paths.fetch(instruments, count);
        for (int row = 0; row < count; row++) {
            prices[row] = paths.cents(instruments[row], timesNs[row]) * Instruments.CENT;
            timesNs[row] = stage.run().sourceTimeNs(timesNs[row]);
        }
        publisher.ticks(names, prices, timesNs, count);
        count = 0;
    }
}
