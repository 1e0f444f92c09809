package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.shortfall.client.NodeReport;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Version;
import org.shortfall.protocol.service.NodeStatus;

class UpgradeWatchTest {
    @Test
    void theSlowestOtherShardCountsByItsMostAdvancedNode() {
        assertThat(UpgradeWatch.ofOtherShards(List.of(node(1, 5L), node(2, 7L), node(2, 6L), node(2, null))))
                .isEqualTo(Version.V7);
        assertThat(UpgradeWatch.ofOtherShards(List.of(node(1, 6L), node(2, 7L), node(3, 6L))))
                .isEqualTo(Version.V6);
    }

    @Test
    void aShardThatIsDownHoldsTheDecidingShardBack() {
        assertThat(UpgradeWatch.ofOtherShards(List.of(node(2, 7L), node(3, null))))
                .isEqualTo(Version.V1);
    }

    @Test
    void theOtherShardsGoByTheDecidingOne() {
        assertThat(UpgradeWatch.ofDecidingShard(List.of(node(1, 6L), node(1, null), node(2, 7L), node(3, 5L))))
                .isEqualTo(Version.V6);
    }

    private static NodeReport node(int shard, Long version) {
        NodeStatus status = version == null
                ? null
                : new NodeStatus(
                        "a",
                        "a",
                        shard,
                        "follower",
                        1,
                        null,
                        true,
                        true,
                        "",
                        0,
                        0,
                        List.of(),
                        List.of(),
                        Map.of(),
                        Map.of("rules_version", version),
                        "");
        return new NodeReport(new NodeConfig("a", "a", shard, "127.0.0.1", 1, 2, 3, 4, null), status, "");
    }
}
