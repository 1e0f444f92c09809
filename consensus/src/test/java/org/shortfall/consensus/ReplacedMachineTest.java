package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.AwakeClock.MS;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A's machine hangs and is replaced. Its old process later wakes up, still verified, and lacks what its successor has saved. */
class ReplacedMachineTest {
    private final SimCluster cluster = new SimCluster(11);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void peersThatHaveRestartedSinceRefuseIt(boolean isDiskCopied) {
        cluster.started();
        SimNode hung = cluster.replace(A, isDiskCopied ? cluster.disks[A].copy() : SimDisk.empty());
        cluster.awaitHealthy();

        requireRefusalAfterPeersRestart(hung);
    }

    @Test
    void itDoesNotVouchForItsOldPartnersNextBoot() {
        SimNode hung = replaceAWhileCIsDark();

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
    void itIsRefusedEvenIfItWasReplacedBeforeFencingBegan() {
        cluster.isFencing = false;
        cluster.started();
        SimNode hung = cluster.replace(A, SimDisk.empty());
        cluster.awaitHealthy();
        cluster.isFencing = true;
        cluster.sequencer(B).beginFencing();

        requireRefusalAfterPeersRestart(hung);
    }

    @Test
    void ifItsMachineStartsTheNodeAgainThatProcessCatchesUpAndDisplacesTheReplacement() {
        SimDisk outdated = replaceAAndSaveWithoutC();
        cluster.network.heal();

        SimNode replacement = cluster.replace(A, outdated);
        cluster.awaitHealthy();
        SimNode restarted = cluster.wake(replacement);
        cluster.runMs(1000);
        cluster.wake(restarted);

        assertThat(replacement.isReplaced).isTrue();
        cluster.awaitHealthy();
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andItsOutdatedDiskDoesNotHelpToElectANodeThatLags(boolean hasThatNodeRestarted) {
        SimDisk outdated = replaceAAndSaveWithoutC();
        cluster.restartWith(A, outdated);
        cluster.restartWith(B, SimDisk.empty());
        if (hasThatNodeRestarted) {
            cluster.restart(C);
        }
        cluster.network.heal();
        cluster.runMs(3000);

        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
        assertThat(cluster.status(C).waitingFor()).contains("operator", "damaged");
    }

    @Test
    @ExpectedToFail(
            value =
                    "No running node and no disk knows of the replacement, so this looks like a pause and one lost disk",
            withExceptions = AssertionError.class)
    void itDoesNotVouchForItsOldPartnersEmptyDiskWhileTheThirdSiteIsStillDark() {
        SimNode hung = replaceAWhileCIsDark();

        cluster.crash(B);
        cluster.checker.allowsLoss = true;
        cluster.checker.forgetLeaders();
        cluster.wake(hung);
        cluster.restartWith(B, SimDisk.empty());
        cluster.runMs(3000);

        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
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

    private void requireRefusalAfterPeersRestart(SimNode hung) {
        assertThat(cluster.acceptsWrites()).isTrue();

        cluster.crash(B, C);
        SimNode successor = cluster.wake(hung);
        cluster.start(B, C);
        assertThat(cluster.acceptsWrites()).isFalse();

        cluster.wake(successor);
        cluster.awaitHealthy();
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    private SimNode replaceAWhileCIsDark() {
        cluster.started();
        cluster.crash(C);
        cluster.runMs(12_000);
        SimNode hung = cluster.replace(A, SimDisk.empty());
        cluster.awaitHealthy();
        assertThat(cluster.acceptsWrites()).isTrue();
        return hung;
    }

    /** Returns the old machine's disk. */
    private SimDisk replaceAAndSaveWithoutC() {
        cluster.started();
        SimDisk outdated = cluster.disks[A];
        cluster.restartWith(A, SimDisk.empty());
        cluster.awaitHealthy();
        cluster.runMs(1000);
        cluster.network.isolate(C);
        assertThat(cluster.acceptsWrites()).isTrue();
        return outdated;
    }
}
