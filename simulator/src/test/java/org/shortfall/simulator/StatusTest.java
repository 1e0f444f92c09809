package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Scenario.play;
import static org.shortfall.simulator.TextIdentitiesTest.files;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.protocol.service.NodeStatus;

/** What a node says of itself is true. */
class StatusTest {
    @Test
    void nodesThatLackAFileSaySo() {
        play(1, s -> {
            TextIdentitiesTest.start(s).settle();
            s.simulation.machines.forEach(machine -> s.awaitSnapshots(machine, 1));
            String lost = files(s.a, "reports").getFirst();
            var whole = s.a.disk.copy();
            s.simulation.machines.forEach(Machine::losePower);
            s.simulation.machines.forEach(machine -> s.restart(machine, () -> machine.disk.delete(lost)));
            s.run(2000);

            for (Machine machine : s.simulation.machines) {
                assertThat(s.simulation.status(machine).explanation())
                        .contains("1 files of the fill index to go", "from a backup");
            }
            s.restart(s.a, () -> s.a.disk.restore(whole));
        });
    }

    @Test
    void aNodeThatReplaysItsPeersLogIsNotVerifiedUntilItHasAppliedIt() {
        Scenario.playAtFullSize(s -> {
            s.run(2000);
            s.restart(s.b, s.b.disk::wipe);
            List<NodeStatus> said = new ArrayList<>();
            for (int ms = 0; ms < 3000; ms++) {
                s.b.bookDelayNs = ms < 500 ? 20 * Timeline.MS : 0;
                s.b.status(said::add);
                s.run(1);
            }
            assertThat(said)
                    .anyMatch(NodeStatus::verified)
                    .noneMatch(it -> it.verified() && it.explanation().contains("catching up"));
        });
    }

    @Test
    void aReplacedNodeIsNotVerifiedUntilItHasItsFiles() {
        play(s -> {
            TextIdentitiesTest.start(s).settle();
            s.awaitSnapshots(s.a, 2);
            s.restart(s.b, s.b.disk::wipe);
            List<NodeStatus> said = new ArrayList<>();
            for (int ms = 0; ms < 2000; ms++) {
                s.b.bookDelayNs = ms < 1000 ? 20 * Timeline.MS : 0;
                s.b.status(said::add);
                s.run(1);
            }
            assertThat(said).anyMatch(NodeStatus::verified).noneMatch(it -> it.verified() && it.position() == 0);
        });
    }
}
