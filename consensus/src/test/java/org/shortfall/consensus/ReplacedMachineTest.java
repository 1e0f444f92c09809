package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.AwakeClock.MS;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A's machine hangs and is replaced. Its old process later wakes up, still verified, and lacks what its successor has saved. These
 * are the cases that the voting rules catch by themselves. The transport refuses the old machine in the others, by its certificate.
 */
class ReplacedMachineTest {
    private final SimCluster cluster = new SimCluster(11);

    @BeforeEach
    void loseWholeMachines() {
        cluster.keepsKnownBoots = false;
    }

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItGoOnWithTheThirdSiteWhichNeverHeardOfTheReplacement(boolean isFolderInitialised) {
        SimNode hung = replaceAWhileCIsDark();
        cluster.crash(B);
        cluster.checker.trustsVouchers = false;
        SimNode successor = cluster.wake(hung);
        cluster.restartWith(B, isFolderInitialised ? new SimDisk() : SimDisk.empty());
        cluster.start(C);
        cluster.runMs(3000);
        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);

        cluster.wake(successor);
        cluster.runMs(1000);
        assertThat(cluster.status(A).waitingFor()).contains("stood still", "attest");
        successor.run(() -> successor.sequencer.attest(0));
        cluster.awaitHealthy();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPauseCostsNoVouchingOnceThePartnerOrItsDiskHasAnswered(boolean hasPartnerRestarted) {
        pairWithoutC();
        cluster.node(A).pause(3000 * MS);
        if (hasPartnerRestarted) {
            cluster.restart(B);
        }
        cluster.runMs(3700);
        cluster.restartWith(B, SimDisk.empty());
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartnerThatHasLostOnlyItsDiskRefusesOneThatWasCutOffAndKeptRunning(boolean doesThirdSiteReturn) {
        cluster.keepsKnownBoots = true;
        SimNode successor = replaceACutOffAAndEmptyB();
        cluster.restart(B);
        if (doesThirdSiteReturn) {
            cluster.start(C);
        }
        cluster.runMs(3000);
        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
        assertThat(cluster.status(B).waitingFor()).contains("has replaced member 0");

        cluster.checker.allowsLoss = false;
        cluster.wake(successor);
        cluster.runMs(1000);
        // The simulation holds the successor still while the old process has its name.
        successor.run(() -> successor.sequencer.attest(0));
        cluster.awaitHealthy();
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void aPauseAfterThePartnerHasStoppedCostsNoVouchingForTheThirdSitesOwnDisk() {
        pairWithoutC();
        cluster.restart(A);
        cluster.awaitHealthy();
        cluster.runMs(1000);
        cluster.crash(B);
        cluster.runMs(2000);
        cluster.node(A).run(() -> cluster.sequencer(A).attest(0));
        cluster.node(A).pause(1500 * MS);
        cluster.runMs(2000);

        cluster.start(C);
        cluster.runMs(3000);

        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butItDoesNotElectAThirdSiteThatHasMetItsSuccessor(boolean isRecovery) {
        requireNoLossWhenItMeetsTheThirdSite(replaceALoneSurvivor(isRecovery, false));
    }

    @Test
    void norDoesOneThatWasCutOffAndKeptRunningThroughARecovery() {
        requireNoLossWhenItMeetsTheThirdSite(replaceALoneSurvivor(true, true));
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

    /** The survivor has never met C, and would vouch for it, because B has stopped. */
    private SimNode replaceALoneSurvivor(boolean isRecovery, boolean keepsRunning) {
        pairWithoutC();
        cluster.restart(A);
        cluster.awaitHealthy();
        cluster.runMs(1000);
        cluster.crash(B);
        cluster.runMs(2000);
        cluster.node(A).run(() -> cluster.sequencer(A).attest(0));
        cluster.runMs(100);
        cluster.checker.allowsLoss = isRecovery;
        cluster.checker.trustsVouchers = false;
        SimNode old = cluster.replace(A, SimDisk.empty());
        old.up = keepsRunning;
        old.isCutOff = keepsRunning;
        cluster.restartWith(B, isRecovery ? SimDisk.empty() : cluster.disks[B]);
        cluster.start(C);
        cluster.runMs(2000);
        if (isRecovery) {
            cluster.checker.forgetLeaders();
            cluster.node(C).run(() -> cluster.sequencer(C).attest(1_790_000_000));
            cluster.node(B).run(() -> cluster.sequencer(B).attest(1_790_000_000));
        }
        cluster.awaitHealthy();
        cluster.runMs(1000);
        return old;
    }

    private void requireNoLossWhenItMeetsTheThirdSite(SimNode old) {
        cluster.crash(C);
        cluster.runMs(2000);
        assertThat(cluster.acceptsWrites()).isTrue();

        cluster.crash(B);
        old.isCutOff = false;
        cluster.wake(old);
        cluster.start(C);
        cluster.runMs(5000);
        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
    }

    /** Returns the successor, which the old process has cut off. */
    private SimNode replaceACutOffAAndEmptyB() {
        pairWithoutC();
        SimNode old = cluster.replace(A, SimDisk.empty());
        old.up = true;
        old.isCutOff = true;
        cluster.awaitHealthy();
        cluster.acceptsWrites();
        cluster.crash(B);
        cluster.checker.allowsLoss = true;
        cluster.checker.forgetLeaders();
        old.isCutOff = false;
        SimNode successor = cluster.wake(old);
        cluster.restartWith(B, SimDisk.empty());
        cluster.runMs(3000);
        return successor;
    }

    private void pairWithoutC() {
        cluster.started();
        cluster.crash(C);
        cluster.runMs(12_000);
    }

    private SimNode replaceAWhileCIsDark() {
        pairWithoutC();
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
