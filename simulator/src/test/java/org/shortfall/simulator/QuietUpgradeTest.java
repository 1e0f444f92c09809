package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Version;
import org.shortfall.replica.ReplicaSettings;
import org.shortfall.replica.peers.Topic;

class QuietUpgradeTest {
    private final Timeline timeline = new Timeline(1);
    private final List<Machine> machines = new ArrayList<>();
    private final Network network = new Network(timeline, 3, machines);

    @Test
    void aShardWithNoFeedAndNoTradeTakesTheVersionThatItsLastNodeBrings() {
        byte topic = Topic.VERSION.wrap(new byte[0]).getFirst()[0];
        for (int site = 0; site < 3; site++) {
            machines.add(new Machine(site, timeline, network, ReplicaSettings.SNAPSHOT_EVERY_BYTES, true));
            network.corruptTo(site, message -> message[0] == topic ? new byte[] {topic, 6} : message);
        }
        machines.forEach(Machine::start);
        timeline.run(5 * SECOND);
        assertThat(versions()).containsExactly(6, 6, 6);

        machines.forEach(machine -> network.corruptTo(machine.site, message -> message));
        timeline.run(2 * SECOND);

        assertThat(versions()).hasSize(3).containsOnly(Version.CURRENT.number());
    }

    private List<Integer> versions() {
        List<Integer> versions = new ArrayList<>();
        machines.forEach(machine -> machine.status(
                status -> versions.add(status.gauges().get("rules_version").intValue())));
        timeline.run(SECOND / 10);
        return versions;
    }
}
