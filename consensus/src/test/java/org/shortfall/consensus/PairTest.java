package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.Sequencer.NOBODY;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;
import static org.shortfall.consensus.Timeline.MS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The pair rule. Each test starts with C cut off, and with A leading and paired with B. */
class PairTest {
    private final SimCluster cluster = new SimCluster(2).withSmallBounds().started();
    private final SimDisk[] backups = {cluster.disks[A].copy(), cluster.disks[B].copy()};

    PairTest() {
        cluster.network.isolate(C);
        assertThat(cluster.acceptsWrites()).isTrue();
        assertThat(cluster.status(A).partner()).isEqualTo(B);
        assertThat(cluster.status(B).partner()).isEqualTo(A);
    }

    @Test
    void eachSurvivorInTurnRestartsWithAnOldDiskAndThenAnEmptyOne() {
        cluster.startLoad(2 * MS);
        for (int id : new int[] {A, B, B, A}) {
            cluster.restartWith(id, backups[id]);
            assertThat(cluster.awaitCommits()).isLessThan(200);
            backups[id] = SimDisk.empty();
        }
    }

    @Test
    void theWarmSurvivorLeadsEvenIfTheRestartedLeaderHasMore() {
        cluster.network.cutOneWay(A, B);
        cluster.propose();
        cluster.runMs(10);
        cluster.restart(A);
        cluster.network.heal();
        cluster.network.isolate(C);
        cluster.await("a leader", 200, () -> cluster.leader() != NOBODY);
        assertThat(cluster.leader()).isEqualTo(B);
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void aSurvivorThatLosesItsPartnerDoesNotGoOnWithTheThird(int lost) {
        int left = A + B - lost;
        swapDarknessTo(lost);
        assertThat(cluster.acceptsWrites()).isFalse();
        for (int id : new int[] {left, C}) {
            assertThat(cluster.status(id).waitingFor()).contains("Start member " + lost, "attest member " + left);
        }
        swapDarknessTo(C);
        cluster.restartWith(left, backups[left]);
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void aNewBootIsBoundByThePromiseOfTheOldOne() {
        cluster.restart(B);
        cluster.await("B to be verified", 200, () -> cluster.status(B).verified());
        swapDarknessTo(A);
        assertThat(cluster.acceptsWrites()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void theThirdCanStandInAsSoonAsItIsNoLongerLeftOut(int lost) {
        cluster.network.heal();
        cluster.await("C to hear of the pair", 200, cluster.sequencer(C)::isLeftOut);
        assertThat(cluster.await(
                        "the pair to end", 200, () -> !cluster.sequencer(C).isLeftOut()))
                .isLessThan(100);
        cluster.crash(lost);
        cluster.startLoad(MS);
        assertThat(cluster.awaitCommits()).isLessThan(2000);
    }

    @Test
    void aSiteThatReturnsAndHearsOnePeerFirstDoesNotPairWithIt() {
        cluster.network.heal();
        cluster.network.cut(B, C);
        cluster.runMs(1000);
        assertThat(cluster.status(C).partner()).isEqualTo(NOBODY);
    }

    @Test
    void aPartnerThatWasStoppedOnPurposeHoldsNobodyUp() {
        cluster.node(B).run(cluster.sequencer(B)::retire);
        cluster.runMs(20);
        cluster.crash(B);
        cluster.network.heal();
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void aPartnerThatWasStoppedOnPurposeLetsTheThirdReturnWithAnyDisk(int stopped) {
        cluster.crash(C);
        cluster.node(stopped).run(cluster.sequencer(stopped)::retire);
        cluster.runMs(50);
        cluster.crash(stopped);
        cluster.runMs(1000);
        cluster.network.heal();
        cluster.restartWith(C, SimDisk.empty());
        assertThat(cluster.acceptsWrites()).isTrue();
        cluster.start(stopped);
        cluster.awaitHealthy();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void aThirdThatReturnsAndGoesWhileOneOfThePairIsDownStrandsNobody(int lost) {
        cluster.crash(lost);
        cluster.network.heal();
        cluster.runMs(1500);
        cluster.crash(C);
        cluster.runMs(1000);
        cluster.start(lost);
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void oneAttestationReplacesALostPartnerWithTheThirdWhateverItsDisk(int lost) {
        int left = A + B - lost;
        cluster.crash(lost);
        cluster.network.heal();
        cluster.restartWith(C, SimDisk.empty());
        assertThat(cluster.acceptsWrites()).isFalse();

        cluster.node(left).run(() -> cluster.sequencer(left).attest(0));
        assertThat(cluster.acceptsWrites()).isTrue();
        assertThat(cluster.status(left).partner()).isEqualTo(C);
        assertThat(cluster.sequencer(left).canBeAttested()).isFalse();
        cluster.restartWith(left, backups[left]);
        assertThat(cluster.acceptsWrites()).isTrue();
        cluster.start(lost);
        cluster.awaitHealthy();
    }

    @Test
    void anAttestationCoversALaterBootOfTheThird() {
        cluster.crash(A, C);
        cluster.runMs(400);
        cluster.node(B).run(() -> cluster.sequencer(B).attest(0));
        cluster.network.heal();
        cluster.start(C);
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void aWrongAttestationAloneLosesNothing() {
        cluster.checker.trustsVouchers = false;
        swapDarknessTo(B);
        cluster.runMs(400);
        cluster.node(A).run(() -> cluster.sequencer(A).attest(0));
        assertThat(cluster.acceptsWrites()).isTrue();
        swapDarknessTo(C);
        cluster.restart(A);
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void whenBothRestartTheyWaitForTheThird() {
        cluster.restartWith(A, backups[A]);
        cluster.restart(B);
        assertThat(cluster.acceptsWrites()).isFalse();
        assertThat(cluster.status(A).waitingFor()).contains("member 2", "attest");
        cluster.network.heal();
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void aThirdThatSpeaksButCannotHearCountsAsDark() {
        cluster.network.heal();
        cluster.awaitHealthy();
        cluster.network.cutOneWay(A, C);
        cluster.network.cutOneWay(B, C);
        assertThat(cluster.acceptsWrites()).isTrue();
        cluster.restartWith(A, SimDisk.empty());
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void eitherMayCrashFromTheMomentThatOneSaysItIsPaired(int lost) {
        cluster.network.heal();
        cluster.awaitHealthy();
        cluster.await("the pair to end", 2000, () -> cluster.status(A).partner() == NOBODY);
        cluster.await("the pair to end", 2000, () -> cluster.status(B).partner() == NOBODY);
        cluster.network.isolate(C);
        cluster.await(
                "a pair",
                2000,
                () -> cluster.status(A).paired() || cluster.status(B).paired());
        cluster.network.cut(A, B);
        cluster.runMs(10);
        cluster.restart(lost);
        swapDarknessTo(C);
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "A survivor that stood still may have been replaced, so it vouches for no empty disk",
            withExceptions = AssertionError.class)
    void aSurvivorThatStandsStillAsItsPartnerLosesItsDiskNeedsNoOperator() {
        cluster.crash(B);
        cluster.node(A).pause(1500 * MS);
        cluster.runMs(2000);

        cluster.restartWith(B, SimDisk.empty());
        cluster.runMs(15_000);

        assertThat(cluster.acceptsWrites()).as(cluster.status(A).waitingFor()).isTrue();
    }

    private void swapDarknessTo(int site) {
        cluster.network.heal();
        cluster.network.isolate(site);
    }
}
