package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Timeline.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A node's first snapshot after a start is thrown away, and those that fall due during it are skipped. */
class FullLogTest {
    @Test
    void nodesWhoseLogsFillDuringTheirFirstSnapshotServeAgain() {
        Scenario.play(s -> {
            List<Machine> slow = s.simulation.machines;
            slow.forEach(machine -> s.restart(machine, () -> machine.maxLogBytes = 512 << 10));
            Timeline timeline = s.simulation.timeline;
            long hungUntilNs = timeline.nowNs() + 20 * SECOND;
            var _ = timeline.runUntil(
                    () -> {
                        slow.stream()
                                .filter(machine -> machine.position() > 0)
                                .forEach(machine -> machine.snapshotsHungUntilNs = hungUntilNs);
                        return timeline.nowNs() > hungUntilNs - SECOND;
                    },
                    20 * SECOND);
            slow.forEach(machine ->
                    assertThat(s.simulation.status(machine).toString()).contains("its log is full"));

            s.run(1000);
            s.simulation.awaitServing();
            s.expectAcknowledgements();
        });
    }
}
