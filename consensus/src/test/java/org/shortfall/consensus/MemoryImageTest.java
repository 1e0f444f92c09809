package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;
import static org.shortfall.consensus.Timeline.MS;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine is put back to an image of its memory and disk. Its process is the same boot, still verified, and lacks what it acknowledged since. */
class MemoryImageTest {
    @Test
    void itDoesNotHelpToElectANodeThatLags() {
        SimCluster cluster = started(3);
        MemoryImage image = cluster.node(B).image();
        cluster.network.dropsBulkTo = C;
        assertThat(cluster.acceptsWrites()).isTrue();

        cluster.crash(A);
        image.restore();
        cluster.network.dropsBulkTo = -1;
        cluster.runMs(2000);

        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
        cluster.start(A);
        cluster.awaitHealthy();
    }

    @ParameterizedTest
    @CsvSource({"false,0", "true,0", "false,2000", "true,2000"})
    void norOneThatHasBeenCutOffSinceTheImage(boolean withItsClock, long cutEarlierMs) {
        SimCluster cluster = started(3);
        cluster.network.isolate(C);
        cluster.runMs(cutEarlierMs);
        MemoryImage image = cluster.node(B).image();
        assertThat(cluster.acceptsWrites()).isTrue();

        cluster.crash(A);
        cluster.runMs(200);
        image.restore(withItsClock);
        cluster.network.heal();
        cluster.runMs(2000);

        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
        assertThat(cluster.status(B).waitingFor()).contains("member 0", "image of its memory");
        cluster.start(A);
        assertKeepsEveryEntry(cluster);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredLeaderSavesNothingWithAFollowerThatWasCutOff(boolean withItsClock) {
        SimCluster cluster = started(3);
        cluster.network.isolate(C);
        MemoryImage image = cluster.node(A).image();
        assertThat(cluster.acceptsWrites()).isTrue();

        cluster.crash(A, B);
        cluster.runMs(200);
        cluster.network.heal();
        long saved = cluster.sequencer(C).commitIndex();
        image.restore(withItsClock);
        cluster.acceptsWrites();

        assertThat(cluster.sequencer(C).commitIndex()).isEqualTo(saved);
        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
    }

    @Test
    void aPeerThatRestartedAndForgotKeepsTheEntriesOnItsDisk() {
        SimCluster cluster = started(3);
        cluster.network.isolate(C);
        MemoryImage image = cluster.node(B).image();
        assertThat(cluster.acceptsWrites()).isTrue();

        cluster.crash(A, B);
        cluster.runMs(200);
        cluster.start(A);
        cluster.network.heal();
        image.restore();

        assertKeepsEveryEntry(cluster);
    }

    @Test
    void soDoesAPartnerThatRestartedWhileTheThirdSiteWasDark() {
        SimCluster cluster = started(3);
        cluster.crash(C);
        // The restored voter still vouches for its partner's term, although not for its log.
        cluster.checker.trustsVouchers = false;
        cluster.await(
                "a pair",
                15_000,
                () -> cluster.status(A).paired() && cluster.status(B).paired());
        MemoryImage image = cluster.node(B).image();
        assertThat(cluster.acceptsWrites()).isTrue();

        cluster.crash(A, B);
        cluster.runMs(200);
        cluster.start(A);
        image.restore();

        assertKeepsEveryEntry(cluster);
    }

    @Test
    void amongNineItDoesNotCompleteAMajorityOfVotersThatWereCutOff() {
        SimCluster cluster = started(9);
        int[] cutOff = {C, 5, 8, 7};
        int[] lost = {A, 3, 6, 4};
        for (int one : cutOff) {
            cluster.network.cut(one, B);
            Arrays.stream(lost).forEach(other -> cluster.network.cut(one, other));
        }
        MemoryImage image = cluster.node(B).image();
        assertThat(cluster.acceptsWrites()).isTrue();

        cluster.crash(lost);
        cluster.runMs(200);
        image.restore();
        cluster.network.heal();
        cluster.runMs(2000);

        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
        cluster.start(lost);
        assertKeepsEveryEntry(cluster);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPeerThatRemembersIsBelievedAlthoughTheProcessHasMadeUpItsWrites(boolean withItsClock) {
        SimCluster cluster = started(3);
        MemoryImage image = cluster.node(B).image();
        cluster.propose();
        cluster.runMs(100);
        cluster.network.isolate(B);
        cluster.runMs(1000);

        SimNode old = image.restore(withItsClock);
        for (int i = 0; i < 20; i++) {
            old.run(old.sequencer::rewriteHardState);
        }
        cluster.runMs(500);
        // Its peers hear it before it hears them.
        cluster.network.heal();
        cluster.network.cutOneWay(A, B);
        cluster.network.cutOneWay(C, B);
        cluster.runMs(200);
        cluster.network.heal();
        cluster.runMs(500);

        assertThat(old.events).anyMatch(event -> event.contains("so it was restored"));
        assertKeepsEveryEntry(cluster);
    }

    /** The crash comes this long after the pause begins. */
    @ParameterizedTest
    @CsvSource({"0,1,-15000,60000", "0,1,-2000,3000", "1,0,-200,3000", "2,0,-2000,9000", "0,1,500,3000", "1,0,2500,3000"
    })
    void aPauseAndTheCrashOfAnotherNodeNeedNoOperator(int crashed, int paused, long crashAfterMs, long pauseMs) {
        SimCluster cluster = started(3);
        cluster.startLoad(5 * MS);
        cluster.time.after((15_000 + crashAfterMs) * MS, () -> cluster.crash(crashed));
        cluster.runMs(15_000);
        cluster.node(paused).pause(pauseMs * MS);
        cluster.runMs(pauseMs);

        assertThat(cluster.awaitCommits()).isLessThan(500);
    }

    @ParameterizedTest
    @CsvSource({"3,0,1,400", "3,2,0,3000", "3,1,2,9900", "9,0,1,400"})
    void norDoesALongPauseThatBeginsBeforeTheSurvivorsArePaired(int voters, int dark, int paused, long darkForMs) {
        SimCluster cluster = started(voters);
        cluster.startLoad(50 * MS);
        cluster.network.isolate(dark);
        if (voters == Quorum.NINE) {
            // Only a bare majority is left.
            cluster.crash(8);
        }
        cluster.runMs(darkForMs);
        cluster.node(paused).pause(30_000 * MS);
        cluster.runMs(30_000);

        assertThat(cluster.awaitCommits()).isLessThan(1000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1200, 12_000})
    void norDoPausesAtBothSurvivorsThatOverlap(long firstPauseMs) {
        SimCluster cluster = started(3);
        cluster.startLoad(50 * MS);
        cluster.crash(C);
        cluster.runMs(1000);
        cluster.node(A).pause(firstPauseMs * MS);
        cluster.runMs(600);
        cluster.node(B).pause(1200 * MS);
        cluster.runMs(Math.max(firstPauseMs, 1200));

        assertThat(cluster.awaitCommits()).isLessThan(1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldImageFromWhenItHeardNobodyIsNoShortPause(boolean withItsClock) {
        SimCluster cluster = started(3);
        cluster.network.isolate(C);
        cluster.network.isolate(A);
        cluster.runMs(1000);
        MemoryImage image = cluster.node(B).image();
        cluster.network.heal();
        cluster.network.isolate(C);
        cluster.runMs(1000);
        assertThat(cluster.acceptsWrites()).isTrue();

        cluster.crash(A, B);
        cluster.runMs(10_000);
        image.restore(withItsClock);
        cluster.network.heal();
        cluster.runMs(2000);

        assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
        cluster.start(A);
        assertKeepsEveryEntry(cluster);
    }

    @ParameterizedTest
    @CsvSource({"3,0", "3,1", "3,2", "9,0", "9,2", "9,4"})
    void aPauseAloneHealsAtOnce(int voters, int paused) {
        SimCluster cluster = started(voters);
        cluster.startLoad(5 * MS);
        SimNode node = cluster.node(paused);
        node.pause(3000 * MS);
        cluster.runMs(3300);

        assertThat(cluster.node(paused)).isSameAs(node);
        assertThat(cluster.status(paused).verified()).isTrue();
        assertThat(cluster.status(paused).waitingFor()).isNull();
    }

    @Test
    void anOperatorEndsTheWaitOfANodeThatWasOnlyPaused() {
        SimCluster cluster = started(3);
        cluster.network.isolate(C);
        cluster.runMs(1000);
        cluster.node(B).pause(2000 * MS);
        cluster.crash(A);
        cluster.runMs(2000);
        cluster.network.heal();
        assertThat(cluster.acceptsWrites()).isFalse();

        assertThat(cluster.sequencer(B).canBeAttested()).isTrue();
        cluster.node(B).run(() -> cluster.sequencer(B).attest(0));

        assertKeepsEveryEntry(cluster);
    }

    @ParameterizedTest
    @CsvSource({"3,0", "3,1", "3,2", "9,0", "9,2", "9,4"})
    void itStartsAgainWithAnEmptyDiskAndCatchesUp(int voters, int restored) {
        SimCluster cluster = started(voters);
        cluster.startLoad(5 * MS);
        cluster.runMs(100);
        MemoryImage image = cluster.node(restored).image();
        cluster.runMs(500);

        SimNode old = image.restore();
        cluster.runMs(500);

        assertThat(old.events).anyMatch(event -> event.contains("image of its memory"));
        assertThat(cluster.node(restored)).isNotSameAs(old);
        cluster.awaitHealthy();
        cluster.awaitCommits();
    }

    /** The checker fails if any voter applies another entry at a committed index. */
    private static void assertKeepsEveryEntry(SimCluster cluster) {
        cluster.awaitHealthy();
        SimulationTest.checkServes(cluster);
    }

    private static SimCluster started(int voters) {
        SimCluster cluster = new SimCluster(5, voters).started();
        cluster.runMs(200);
        assertThat(cluster.leader()).isEqualTo(A);
        return cluster;
    }
}
