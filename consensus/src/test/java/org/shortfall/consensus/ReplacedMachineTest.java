package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.AwakeClock.MS;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A's machine hangs and is replaced. Its old process later wakes up, still verified, and lacks what its successor has saved. */
class ReplacedMachineTest {
    private final SimCluster cluster = new SimCluster(11);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void peersThatHaveRestartedSinceRefuseIt(boolean isDiskCopied) {
        cluster.started();
        SimNode hung = cluster.replace(A, isDiskCopied ? cluster.disks[A].copy() : SimDisk.empty());
        cluster.awaitHealthy();
        assertThat(cluster.acceptsWrites()).isTrue();

        cluster.crash(B, C);
        SimNode successor = cluster.wake(hung);
        cluster.start(B, C);
        assertThat(cluster.acceptsWrites()).isFalse();

        cluster.wake(successor);
        cluster.awaitHealthy();
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void itDoesNotVouchForItsOldPartnersNextBoot() {
        cluster.started();
        cluster.crash(C);
        cluster.runMs(12_000);
        SimNode hung = cluster.replace(A, SimDisk.empty());
        cluster.awaitHealthy();
        assertThat(cluster.acceptsWrites()).isTrue();

        cluster.crash(B);
        cluster.checker.trustsVouchers = false;
        cluster.wake(hung);
        cluster.start(B);
        cluster.runMs(3000);

        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
    }

    @Test
    void aPeerWithANewDiskLearnsOfTheReplacementFromTheOther() {
        cluster.started();
        SimNode hung = cluster.replace(A, SimDisk.empty());
        cluster.awaitHealthy();

        cluster.crash(C);
        SimNode successor = cluster.wake(hung);
        cluster.network.cut(A, B);
        cluster.restartWith(C, SimDisk.empty());
        cluster.runMs(1000);
        assertThat(cluster.status(C).verified()).isFalse();
        cluster.network.heal();
        cluster.wake(successor);

        cluster.awaitHealthy();
        cluster.crash(B);
        cluster.runMs(1000);
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void itIsToldThatItHasBeenReplacedEvenIfItRanBeforeFencingBegan() {
        cluster.isFencing = false;
        cluster.started();
        cluster.sequencer(B).beginFencing();
        assertThat(cluster.acceptsWrites()).isTrue();
        SimNode hung = cluster.replace(A, SimDisk.empty());
        cluster.awaitHealthy();

        cluster.wake(hung);
        cluster.runMs(1000);

        assertThat(hung.isReplaced).isTrue();
    }

    @Test
    void aReplacementWaitsUntilBothPeersHaveSyncedItsNumber() {
        cluster.started();
        cluster.node(C).stallDisk(2000 * MS);

        cluster.restartWith(A, SimDisk.empty());
        cluster.runMs(1500);
        assertThat(cluster.status(A).verified()).isFalse();

        cluster.awaitHealthy();
    }

    @Test
    void anOrdinaryRestartDoesNotWaitForAPeersDisk() {
        cluster.started();
        cluster.runMs(100);
        cluster.node(C).stallDisk(2000 * MS);

        cluster.restart(cluster.leader() == A ? B : A);
        cluster.runMs(500);

        assertThat(cluster.status(A).verified() && cluster.status(B).verified()).isTrue();
    }
}
