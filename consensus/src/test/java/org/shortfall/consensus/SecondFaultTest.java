package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.Checker.require;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;
import static org.shortfall.consensus.Timeline.MS;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** While a site is dark the survivors restart in turn, with any disk, and the shard must heal each time. */
class SecondFaultTest {
    private static final long HEALS_WITHIN_MS = 3000;

    @Test
    void aShardHealsFromEachRestartInTheDark() {
        Seeds.run(300, SecondFaultTest::run);
    }

    @Test
    @ExpectedToFail(
            value = "A shard with two empty disks waits for an attestation",
            withExceptions = AssertionError.class)
    void aShardHealsFromTheLossOfTwoDisks() {
        SimCluster cluster = new SimCluster(1).started();
        assertThat(cluster.acceptsWrites()).isTrue();

        cluster.restartWith(A, SimDisk.empty());
        cluster.restartWith(B, SimDisk.empty());
        cluster.runMs(15_000);

        assertThat(cluster.acceptsWrites()).as(cluster.status(C).waitingFor()).isTrue();
    }

    private static void run(long seed) {
        SimCluster cluster = new SimCluster(seed).withSmallBounds().started();
        SplittableRandom random = cluster.random.split();
        Backups backups = new Backups(cluster);
        cluster.network.loss = random.nextDouble(0.02);
        cluster.network.duplication = random.nextDouble(0.05);
        cluster.startLoad((4 + random.nextInt(20)) * MS);
        int dark = random.nextInt(3);
        if (random.nextBoolean()) {
            cluster.crash(dark);
        }
        cluster.network.isolate(dark);
        cluster.runMs(1000);
        for (int round = 0; round < 6; round++) {
            int victim = (dark + 1 + random.nextInt(2)) % 3;
            backups.take(victim);
            // A new boot may die at any point of its return.
            do {
                if (random.nextInt(4) == 0) {
                    cluster.node(victim).run(cluster.sequencer(victim)::retire);
                    cluster.runMs(random.nextInt(100));
                }
                cluster.crash(victim);
                cluster.runMs(random.nextBoolean() ? 0 : random.nextInt(1000));
                cluster.restartWith(victim, random.nextInt(3) == 0 ? cluster.disks[victim] : backups.spoil(victim));
                cluster.runMs(random.nextInt(150));
            } while (random.nextInt(3) == 0);
            require(cluster.awaitCommits() < HEALS_WITHIN_MS, "the shard was slow to heal");
            cluster.await(
                    "a repaired disk",
                    HEALS_WITHIN_MS,
                    () -> cluster.status(victim).verified());
            // A node that has caught up takes at least this long to call itself ready.
            cluster.runMs(250);
        }
        cluster.network.heal();
        if (!cluster.node(dark).up) {
            cluster.restartWith(dark, backups.spoil(dark));
        }
        cluster.awaitHealthy();
    }
}
