package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forked shard's first election. */
class FoundingTest {
    private final SimCluster cluster = new SimCluster(3);

    FoundingTest() {
        cluster.parent = new SimParent(cluster);
    }

    @Test
    void twoNodesBeginItThoughOneComesLateAndRestarts() {
        beginWithoutC();
        cluster.start(C);
        cluster.awaitHealthy();
    }

    @Test
    void itIsNotBegunAgainByAnOldDiskAndOneThatNeverRan() {
        beginWithoutC();
        cluster.crash(A);
        cluster.restartWith(B, new SimDisk());
        cluster.start(C);
        cluster.runMs(5000);
        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
    }

    /** A disk is empty if the parent could not vouch for it. Otherwise it is a copy from before the first election. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoDisksThatHaveOnlyTheParentsStateDoNotElectOneThatLags(boolean areEmpty) {
        cluster.started();
        cluster.network.isolate(C);
        assertThat(cluster.acceptsWrites()).isTrue();
        cluster.crash(A, B, C);
        cluster.network.heal();
        cluster.disks[A] = areEmpty ? SimDisk.empty() : new SimDisk();
        cluster.disks[B] = areEmpty ? SimDisk.empty() : new SimDisk();
        cluster.start(A, B, C);
        assertThat(cluster.acceptsWrites()).isFalse();
        assertThat(cluster.status(C).waitingFor()).contains("operator", "damaged");
    }

    @Test
    void onceItHasBegunItNeedsNoParent() {
        beginWithoutC();
        cluster.parent.isUp = false;
        cluster.restart(A);
        cluster.restart(B);
        cluster.start(C);
        cluster.awaitHealthy();
    }

    @Test
    void untilThenItSaysThatItWaitsForTheParent() {
        cluster.parent.isUp = false;
        cluster.start(A, B, C);
        cluster.runMs(3000);
        assertThat(cluster.status(A).waitingFor()).contains("its parent shard");
    }

    private void beginWithoutC() {
        cluster.start(A, B, C);
        cluster.crash(B, C);
        cluster.runMs(5000);
        cluster.restart(A);
        cluster.start(B);
        cluster.awaitHealthy();
        assertThat(cluster.acceptsWrites()).isTrue();
    }
}
