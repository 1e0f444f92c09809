package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.Sequencer.NOBODY;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An outage's first seconds, with the settings that a node has. Each test starts as C is cut off. */
class BeforeThePairTest {
    private final SimCluster cluster = new SimCluster(2).started();

    BeforeThePairTest() {
        cluster.network.isolate(C);
    }

    @Test
    void thePairFormsAfterTenSeconds() {
        cluster.runMs(9_000);
        assertThat(cluster.status(A).partner()).isEqualTo(NOBODY);
        cluster.runMs(1_100);
        assertThat(cluster.status(A).partner()).isEqualTo(B);
        assertThat(cluster.status(B).partner()).isEqualTo(A);
    }

    @Test
    void theTenSecondsCountOnABusyMachineToo() {
        for (int pauses = 0; pauses < 102; pauses++) {
            cluster.node(A).pause(40 * AwakeClock.MS);
            cluster.node(B).pause(40 * AwakeClock.MS);
            cluster.runMs(100);
        }
        assertThat(cluster.status(A).partner()).isEqualTo(B);
        assertThat(cluster.status(B).partner()).isEqualTo(A);
    }

    @Test
    void twoThatWerePausedDoNotTakeTheThirdForDark() {
        cluster.network.heal();
        cluster.runMs(1000);
        cluster.node(A).pause(11_000 * AwakeClock.MS);
        cluster.node(B).pause(11_000 * AwakeClock.MS);
        for (int ms = 0; ms < 12_000; ms++) {
            cluster.runMs(1);
            assertThat(cluster.status(A).partner()).isEqualTo(NOBODY);
            assertThat(cluster.status(B).partner()).isEqualTo(NOBODY);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void aSiteThatWasAwayForSecondsStandsInForOneThatIsLostAsItReturns(int lost) {
        cluster.runMs(9_000);
        cluster.crash(lost);
        cluster.network.heal();
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void aSurvivorThatIsStoppedOnPurposeCanStartAgain(int stopped) {
        stopAfterASecond(stopped);
        cluster.restartWith(stopped, SimDisk.empty());
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, B})
    void aSurvivorThatIsStoppedOnPurposeLetsTheThirdRestart(int stopped) {
        stopAfterASecond(stopped);
        cluster.network.heal();
        cluster.restart(C);
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    /** It may be the leader that has gone dark, and a promise needs another. */
    @ParameterizedTest
    @CsvSource({"0,1", "1,0", "2,0", "2,1"})
    void aNodeThatIsStoppedJustAsASiteGoesDarkCanStartAgain(int dark, int stopped) {
        cluster.network.heal();
        cluster.runMs(1000);
        cluster.crash(dark);
        cluster.node(stopped).run(cluster.sequencer(stopped)::retire);
        cluster.await("leave to stop", 1000, cluster.sequencer(stopped)::mayStop);
        cluster.restart(stopped);
        cluster.runMs(500);
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void withAllSitesUpANodeMaySoonStop() {
        cluster.network.heal();
        cluster.runMs(3000);
        cluster.node(B).run(cluster.sequencer(B)::retire);
        cluster.await("leave to stop", 200, cluster.sequencer(B)::mayStop);
        assertThat(cluster.status(B).partner()).isEqualTo(NOBODY);
    }

    private void stopAfterASecond(int id) {
        cluster.runMs(1000);
        cluster.node(id).run(cluster.sequencer(id)::retire);
        cluster.runMs(50);
        cluster.crash(id);
    }
}
