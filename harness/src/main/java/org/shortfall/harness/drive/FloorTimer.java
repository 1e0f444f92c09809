package org.shortfall.harness.drive;

import org.shortfall.cluster.ClusterFolder;
import org.shortfall.harness.floor.FloorClient;
import org.shortfall.harness.results.Measure;

/** Times the floor from one site, open loop, beside the run. */
final class FloorTimer extends Actor {
    /** Not a whole number of milliseconds, so as not to stay in step with anything. */
    private static final long PERIOD_NS = 4_987_000;

    private final ClusterFolder floor;

    FloorTimer(Stage stage, ClusterFolder floor) {
        super(stage);
        this.floor = floor;
    }

    @Override
    void work() {
        try (FloorClient client = new FloorClient(
                floor,
                stage.part().site(),
                sentNs -> meter.time(Measure.FLOOR, sentNs, stage.clock().nowNs()))) {
            for (long atNs = 0; atNs < stage.schedule().endNs(); atNs += PERIOD_NS) {
                stage.clock().sleepUntil(atNs);
                client.send(atNs);
            }
            stage.clock().sleepUntil(stage.graceEndNs());
        }
    }
}
