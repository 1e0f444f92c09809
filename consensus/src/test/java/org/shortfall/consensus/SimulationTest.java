package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.Timeline.MS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Random faults under the {@link Checker}, then healing. */
class SimulationTest {
    @Test
    void promisesHoldUnderFaultsAndTheClusterHeals() {
        Seeds.run(2000, SimulationTest::run);
    }

    @Test
    void alsoInAForkedShardThatTwoNodesMayBegin() {
        Seeds.run(500, seed -> run(seed, true));
    }

    @Test
    void alsoWithPausesThatAreLongEnoughForARestore() {
        Seeds.run(300, seed -> {
            SimCluster cluster = new SimCluster(seed).withSmallBounds().started();
            Chaos chaos = new Chaos(cluster);
            cluster.startLoad(10 * MS);
            for (int step = 0; step < 100; step++) {
                if (step % 20 == 10) {
                    cluster.node(cluster.random.nextInt(3)).pause(cluster.random.nextLong(1000 * MS, 2000 * MS));
                }
                chaos.step();
            }
            chaos.heal();
            cluster.runMs(2000);
            // Only a partner's lost disk needs an operator after a pause. A possible restore never does once all three
            // run.
            cluster.liveNodes()
                    .filter(node ->
                            String.valueOf(node.sequencer.status().waitingFor()).contains("replaced meanwhile"))
                    .forEach(node -> node.run(() -> node.sequencer.attest(0)));
            cluster.awaitHealthy();
            checkServes(cluster);
        });
    }

    @Test
    void aSeedAlwaysGivesTheSameRun() {
        assertThat(run(7).network.sentBytes).isDeepEqualTo(run(7).network.sentBytes);
    }

    private static SimCluster run(long seed) {
        return run(seed, false);
    }

    private static SimCluster run(long seed, boolean isForked) {
        SimCluster cluster = new SimCluster(seed).withSmallBounds();
        cluster.parent = isForked ? new SimParent(cluster) : null;
        cluster.entriesPerSnapshot = 10L + cluster.random.nextInt(200);
        Chaos chaos = new Chaos(cluster);
        // One run in four is an upgrade, in which fencing begins at one node, at some step.
        int fencingStep = seed % 4 == 3 ? (int) (seed / 4 % 100) : -1;
        cluster.isFencing = fencingStep < 0;
        cluster.start(0, 1, 2);
        cluster.startLoad((2 + cluster.random.nextInt(20)) * MS);
        for (int step = 0; step < 100; step++) {
            if (step == fencingStep) {
                SimNode first = cluster.node(step % 3);
                first.run(first.sequencer::beginFencing);
            }
            chaos.step();
        }
        chaos.heal();
        if (cluster.random.nextBoolean()) {
            cluster.stopLoad();
        }
        cluster.awaitHealthy();
        checkServes(cluster);
        return cluster;
    }

    static void checkServes(SimCluster cluster) {
        long goal = cluster.checker.commitIndex() + 5;
        cluster.liveNodes().forEach(SimNode::read);
        cluster.startLoad(5 * MS);
        List<SimNode> waiting = new ArrayList<>(cluster.liveNodes().toList());
        cluster.await("new entries and answered reads", 10_000, () -> {
            waiting.removeIf(node -> node.appliedIndex >= goal && node.waitingReads() == 0);
            return waiting.isEmpty();
        });
    }
}
