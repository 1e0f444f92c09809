package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.testing.Waits.await;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.client.NodeReport;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.Version;
import org.shortfall.protocol.service.NodeStatus;
import org.shortfall.replica.peers.OldPeerException;

class UpgradeWatchTest {
    @Test
    void theSlowestOtherShardCountsByItsMostAdvancedNode() {
        assertThat(UpgradeWatch.leastOf(List.of(node(2, 8L), node(2, 7L), node(2, null))))
                .isEqualTo(Version.V8);
        assertThat(UpgradeWatch.leastOf(List.of(node(2, 8L), node(3, 7L)))).isEqualTo(Version.V7);
    }

    @Test
    void aShardThatIsDownHoldsTheDecidingShardBack() {
        assertThat(UpgradeWatch.leastOf(List.of(node(2, 7L), node(3, null)))).isEqualTo(Version.V1);
    }

    @ParameterizedTest
    @CsvSource({"1, 2, 6", "2, 1, 6", "2, 3, 5"})
    void aNodeStopsIfAnotherShardServesUnderOldRules(int own, int other, long version) {
        CompletableFuture<Object> outcome = watch(own, node(own, 8L), node(other, version), node(4, 7L));

        assertThat(outcome.join())
                .isInstanceOf(OldPeerException.class)
                .asString()
                .contains("a" + other + " follows version " + version, "--upgrade");
    }

    @Test
    void itGoesOnBesideANodeThatIsReplayingOldEntriesOrHasANewShard() {
        assertThat(watch(2, node(1, 6L, false), node(1, 7L), node(3, 1L), node(3, 7L))
                        .join())
                .isEqualTo(Version.V7);
    }

    @Test
    void aNodeOfTheLastReleaseHoldsOtherShardsBackUntilItAnswersWithThisOne() {
        NodeReport own = node(2, 7L);
        NodeReport upgraded = node(1, Map.of("rules_version", 7L, "latest_rules_version", 8L), true);
        Iterator<List<NodeReport>> rounds = List.of(
                        List.of(own, node(1, 7L)),
                        List.of(own, node(1, null)),
                        List.of(own, upgraded),
                        List.of(node(2, 8L), upgraded))
                .iterator();
        List<Version> seen = new CopyOnWriteArrayList<>();

        try (UpgradeWatch _ = new UpgradeWatch(
                2, () -> CompletableFuture.completedFuture(rounds.next()), _ -> {}, seen::add, _ -> {})) {
            await(() -> seen.size() == 4);
        }

        assertThat(seen).containsExactly(Version.V7, Version.V7, Version.V8, Version.V8);
    }

    /** Completes with the first thing that the watch reports. */
    private static CompletableFuture<Object> watch(int shard, NodeReport... reports) {
        CompletableFuture<Object> outcome = new CompletableFuture<>();
        try (UpgradeWatch _ = new UpgradeWatch(
                shard,
                () -> CompletableFuture.completedFuture(List.of(reports)),
                outcome::complete,
                _ -> {},
                outcome::complete)) {
            outcome.join();
        }
        return outcome;
    }

    private static NodeReport node(int shard, Long version) {
        return node(shard, version, true);
    }

    private static NodeReport node(int shard, Long version, boolean isServing) {
        return node(shard, version == null ? Map.of() : Map.of("rules_version", version), isServing);
    }

    /** A node with no gauges is silent. */
    private static NodeReport node(int shard, Map<String, Long> gauges, boolean isServing) {
        NodeStatus status = gauges.isEmpty()
                ? null
                : new NodeStatus(
                        "a",
                        "a",
                        shard,
                        "follower",
                        1,
                        null,
                        true,
                        isServing,
                        "",
                        0,
                        0,
                        List.of(),
                        List.of(),
                        Map.of(),
                        gauges,
                        "");
        return new NodeReport(new NodeConfig("a" + shard, "a", shard, "127.0.0.1", 1, 2, 3, 4, null), status, "");
    }
}
