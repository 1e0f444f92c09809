package org.shortfall.node;

import java.util.List;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.consensus.Settings;
import org.shortfall.model.Timing;

/** A shard's voters, as one voter's sequencer knows them. */
final class Voters {
    private Voters() {}

    static List<String> names(ClusterConfig config, VoterConfig self) {
        return config.voters(self.shard()).stream().map(VoterConfig::name).toList();
    }

    static Settings settings(ClusterConfig config, VoterConfig self) {
        List<Integer> priorities = config.voters(self.shard()).stream()
                .map(voter -> voter instanceof NodeConfig node && config.isPreferredLeader(node) ? 1 : 0)
                .toList();
        return Settings.of(config.memberNumber(self), priorities, Timing.SLACK_NS)
                .withinHeap(JvmHeap.INSTANCE.sizeBytes());
    }
}
