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

/** The restart rule. The {@link Checker} fails any of these if a committed entry is lost or changed. */
class RestartTest {
    private final SimCluster cluster = new SimCluster(2).started();

    @Test
    void anOldDiskCannotHelpToElectALeaderThatLacksASavedEntry() {
        SimDisk backup = cluster.disks[B].copy();
        saveOnAAndBOnly();
        cluster.network.heal();
        cluster.network.isolate(A);
        cluster.restartWith(B, backup);
        assertThat(cluster.acceptsWrites()).isFalse();
        assertThat(cluster.status(B).waitingFor()).contains("member 0", "attest");
        assertThat(cluster.status(C).waitingFor()).contains("member 0", "all three");

        cluster.network.heal();
        cluster.awaitHealthy();
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void hearingBothPeersIsNotEnoughWithoutCatchingUp() {
        SimDisk backup = cluster.disks[B].copy();
        saveOnAAndBOnly();
        cluster.network.heal();
        cluster.network.cut(A, C);
        cluster.restartWith(B, backup);
        cluster.network.bulkBytesPerSecond = 1;
        cluster.runMs(200);
        assertThat(cluster.status(B).waitingFor()).contains("catching up");

        cluster.crash(A);
        cluster.runMs(1000);
        assertThat(cluster.checker.terms).hasSize(1);
    }

    @Test
    void allThreeRestartAndOneOldDiskCannotSwayTheElection() {
        SimDisk backup = cluster.disks[A].copy();
        saveOnAAndBOnly();
        cluster.crash(A, B, C);
        cluster.network.heal();
        cluster.restartWith(A, backup);
        cluster.start(C);
        assertThat(cluster.acceptsWrites()).as("two of three").isFalse();

        cluster.start(B);
        assertThat(cluster.awaitHealthy()).isLessThan(500);
        assertThat(cluster.leader()).isEqualTo(B);
    }

    /** Such a vote could outlast its voter's boot, if a partner then vouched for the next one. */
    @Test
    void aBootThatHasMetOnlyOnePeerIsGivenNoVote() {
        long term = cluster.sequencer(C).term();
        cluster.crash(A, B, C);
        cluster.network.cut(A, B);
        cluster.start(A, B, C);
        cluster.runMs(1000);
        assertThat(cluster.sequencer(C).term()).isEqualTo(term);
    }

    @Test
    void aPowerCutEverywhereJustAfterCommitsLosesNothing() {
        cluster.startLoad(MS / 4);
        for (int cut = 0; cut < 20; cut++) {
            cluster.runMs(20 + cut);
            long saved = cluster.checker.commitIndex();
            cluster.crash(A, B, C);
            cluster.started();
            assertThat(cluster.node(C).appliedIndex).isGreaterThan(saved);
        }
    }

    @Test
    void noReadIsAnsweredBeforeANodeHasCaughtUp() {
        saveOnAAndBOnly();
        long saved = cluster.checker.commitIndex();
        cluster.crash(A, B, C);
        cluster.network.heal();
        cluster.start(A, B, C);
        cluster.node(C).read();
        assertThat(cluster.sequencer(C).caughtUpIndex()).isEqualTo(Long.MAX_VALUE);
        assertThat(cluster.sequencer(C).lastContact()).isNull();

        cluster.await("the read", 1000, () -> cluster.node(C).confirmedReads == 1);
        assertThat(cluster.sequencer(C).caughtUpIndex()).isGreaterThanOrEqualTo(saved);
    }

    @Test
    void aLogCutAtACorruptRecordDoesNotWinEvenAtThePreferredSite() {
        saveOnAAndBOnly();
        cluster.crash(A, B, C);
        cluster.network.heal();
        cluster.disks[A].corruptFrom(cluster.disks[A].records.size() / 2);
        cluster.started();
        assertThat(cluster.leader()).isEqualTo(B);
        assertThat(cluster.status(A).damaged()).isFalse();
    }

    @Test
    void twoDamagedDisksWaitForAnOperatorEvenAfterMoreRestarts() {
        saveOnAAndBOnly();
        cluster.crash(A, B, C);
        cluster.network.heal();
        cluster.disks[A].corruptFrom(3);
        cluster.disks[B] = SimDisk.empty();
        for (int restart = 0; restart < 2; restart++) {
            cluster.crash(A, B, C);
            cluster.start(A, B, C);
            assertThat(cluster.acceptsWrites()).isFalse();
            assertThat(cluster.status(C).waitingFor()).contains("operator", "damaged");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoDisksAsTheyWereFirstMadeWaitLikeEmptyOnes(boolean isOneEmpty) {
        saveOnAAndBOnly();
        cluster.crash(A, B, C);
        cluster.network.heal();
        cluster.disks[A] = new SimDisk();
        cluster.disks[B] = isOneEmpty ? SimDisk.empty() : new SimDisk();
        for (int restart = 0; restart < 2; restart++) {
            cluster.crash(A, B, C);
            cluster.start(A, B, C);
            assertThat(cluster.acceptsWrites()).isFalse();
            assertThat(cluster.status(C).waitingFor()).contains("operator", "damaged");
        }
    }

    @Test
    void alsoIfOneLearnsTheTermFromTheOtherAndThenRestarts() {
        saveOnAAndBOnly();
        cluster.crash(A, B, C);
        cluster.network.heal();
        cluster.disks[A] = new SimDisk();
        cluster.disks[B] = new SimDisk();
        cluster.start(A, C);
        cluster.runMs(500);
        cluster.crash(C);
        cluster.start(B);
        cluster.runMs(500);
        cluster.restart(B);
        cluster.start(C);
        assertThat(cluster.acceptsWrites()).isFalse();
        assertThat(cluster.status(C).waitingFor()).contains("operator", "damaged");
    }

    @Test
    void oneSuchDiskIsDamagedUntilItHasCaughtUp() {
        assertThat(cluster.acceptsWrites()).isTrue();
        cluster.restartWith(C, new SimDisk());
        cluster.await("the mark", 1000, () -> cluster.status(C).damaged());
        assertThat(cluster.status(C).verified()).isFalse();

        cluster.crash(A, B, C);
        cluster.started();
        assertThat(cluster.status(C).damaged()).isFalse();
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void emptyDisksNeverFoundACluster() {
        for (int id = A; id <= C; id++) {
            cluster.restartWith(id, SimDisk.empty());
        }
        cluster.runMs(3000);
        assertThat(cluster.leader()).isEqualTo(NOBODY);
    }

    @Test
    void aRestartJustAsASiteGoesDarkWaitsUntilAnOperatorAttests() {
        cluster.crash(C);
        cluster.restart(B);
        assertThat(cluster.acceptsWrites()).isFalse();
        assertThat(cluster.leader())
                .as("kept in office by an unverified follower")
                .isEqualTo(A);
        assertThat(cluster.status(A).waitingFor()).contains("verified follower", "member 2");
        cluster.node(A).read();
        cluster.runMs(100);
        assertThat(cluster.node(A).confirmedReads).isZero();

        assertThat(cluster.sequencer(B).canBeAttested()).isTrue();
        cluster.sequencer(B).attest(0);
        assertThat(cluster.acceptsWrites()).isTrue();
        assertThat(cluster.node(B).events).anyMatch(event -> event.contains("operator attested"));
        assertThat(cluster.sequencer(B).canBeAttested()).isFalse();
        assertThat(cluster.checker.terms).hasSize(1);
    }

    @Test
    void delayedMessagesFromDeadBootsDoNotDisplaceTheLiveOne() {
        cluster.network.duplication = 0.5;
        cluster.network.longestDelayNs = 2000 * MS;
        for (int restart = 0; restart < 10; restart++) {
            cluster.restart(B);
            cluster.runMs(60);
        }
        cluster.awaitHealthy();
        cluster.crash(C);
        cluster.startLoad(MS);
        cluster.node(B).resetProgressGap();
        cluster.runMs(2500);
        assertThat(cluster.node(B).longestProgressGapNs).isLessThan(10 * MS);
    }

    @Test
    void aRollingRestartIsQuick() {
        cluster.startLoad(MS);
        for (int id = A; id <= C; id++) {
            int stopping = id;
            cluster.node(id).run(cluster.sequencer(id)::retire);
            cluster.await(
                    "another leader",
                    100,
                    () -> cluster.sequencer(stopping).leader() != stopping
                            && cluster.sequencer(stopping).leader() != NOBODY);
            cluster.restart(id);
            assertThat(cluster.awaitHealthy()).isLessThan(300);
        }
        assertThat(cluster.checker.terms).hasSize(3);
    }

    private void saveOnAAndBOnly() {
        cluster.network.isolate(C);
        assertThat(cluster.acceptsWrites()).isTrue();
    }
}
