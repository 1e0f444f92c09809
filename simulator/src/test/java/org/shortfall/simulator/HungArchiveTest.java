package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Scenario.play;

import org.junit.jupiter.api.Test;
import org.shortfall.audit.Audit;
import org.shortfall.storage.History;
import org.shortfall.storage.SimulatedDisk;

class HungArchiveTest {
    @Test
    void aShardGoesOnWhileEveryArchiveHangsAndLosesNoHistory() {
        play(s -> {
            for (Machine machine : s.simulation.machines) {
                machine.archive = new SimulatedDisk(machine.site);
                machine.archiveHungUntilNs = s.simulation.timeline.nowNs() + 20 * Timeline.SECOND;
                machine.keepsLeastHistory = true;
            }
            s.cutAllPower();
            s.simulation.awaitServing();
            s.awaitSnapshots(s.a, 8);
            s.expectAcknowledgements();
            long keptBytes = s.a.disk.usedBytes();
            assertThat(s.a.archive.list()).isEmpty();

            s.run(21_000);
            assertThat(s.a.archive.list()).anyMatch(name -> name.contains("journal"));
            assertThat(History.open(s.a.disk, null).snapshots()).hasSizeLessThan(5);
            assertThat(s.a.archive.usedBytes()).isGreaterThan(keptBytes / 2);
            long archived =
                    History.open(s.a.archive, null).snapshots().getFirst().position() + 1;
            assertThat(new Audit(History.open(s.a.disk, s.a.archive))
                            .recompute(archived)
                            .tag()
                            .position())
                    .isEqualTo(archived);
        });
    }
}
