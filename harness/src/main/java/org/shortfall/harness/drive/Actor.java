package org.shortfall.harness.drive;

import java.util.List;
import org.shortfall.harness.results.Meter;

/** One job of a load process, with a thread to itself. */
abstract class Actor {
    final Stage stage;
    final AnswerCheck check;
    final Meter meter;

    Actor(Stage stage) {
        this.stage = stage;
        check = new AnswerCheck(stage);
        meter = check.meter();
    }

    /** Returns once its part of the run is over and any client of its own is closed. */
    abstract void work();

    /** They are complete once {@link #work} has returned. Until then only their timelines may be read. */
    List<Meter> meters() {
        return List.of(meter);
    }
}
