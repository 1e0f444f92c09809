package org.shortfall.harness.drive;

import java.util.List;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.harness.floor.FloorClient;
import org.shortfall.harness.results.Measure;
import org.shortfall.harness.results.Meter;

/** Times the floor from one site, open loop, beside the run. */
final class FloorTimer implements Worker {
    /** Not a whole number of milliseconds, so as not to stay in step with anything. */
    private static final long PERIOD_NS = 4_987_000;

    private final Stage stage;
    private final ClusterFolder floor;
    private final Meter meter;

    FloorTimer(Stage stage, ClusterFolder floor) {
        this.stage = stage;
        this.floor = floor;
        meter = Meter.of(stage.schedule());
    }

    @Override
    public List<Meter> meters() {
        return List.of(meter);
    }

    @Override
    public void work() {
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
