package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.Sequencer.NOBODY;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;
import static org.shortfall.consensus.Timeline.MS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ElectionTest {
    private final SimCluster cluster = new SimCluster(1).started();

    @Test
    void aNewClusterElectsItsFirstMemberAtOnce() {
        assertThat(cluster.leader()).isEqualTo(A);
        assertThat(cluster.checker.terms).containsExactly(1L);
        assertThat(cluster.time.nowNs()).isLessThan(300 * MS);
        assertThat(cluster.status(C).waitingFor()).isNull();
    }

    @Test
    void aLeaderHandsOverForADetourOnlyOnceNoFollowerIsFarBehind() {
        SimCluster small = new SimCluster(1).withSmallBounds().started();
        small.startLoad(MS);
        small.node(B).stallDisk(3000 * MS);
        small.runMs(1500);
        for (int ms = 0; ms < 1000; ms++) {
            small.sequencer(A).setDetoured(true);
            small.runMs(1);
        }
        assertThat(small.checker.terms).hasSize(1);
        small.await("a hand-over", 5000, () -> {
            small.sequencer(A).setDetoured(true);
            return small.checker.terms.size() > 1;
        });
    }

    @Test
    void aVoterThatIsStillReplayingLosesToOneWithTheSameLog() {
        cluster.runMs(100);
        cluster.sequencer(B).setReplaying(true);
        cluster.crash(A);
        cluster.await("a leader", 200, () -> cluster.leader() != Sequencer.NOBODY);
        assertThat(cluster.leader()).isEqualTo(C);
    }

    @Test
    void aVoterThatIsStillReplayingAndWinsByItsLongerLogHandsOverAtOnce() {
        cluster.sequencer(B).setReplaying(true);
        cluster.network.cutOneWay(A, C);
        cluster.propose();
        cluster.runMs(10);
        cluster.crash(A);
        cluster.await("the longer log to win", 200, () -> cluster.leader() == B);
        cluster.await("a hand-over", 200, () -> cluster.leader() == C);
    }

    @Test
    void survivorsWithDifferentTermsStillElect() {
        cluster.network.isolate(C);
        for (int election = 0; election < 3; election++) {
            cluster.network.cut(A, B);
            cluster.await("a step down", 1000, () -> cluster.leader() == NOBODY);
            cluster.network.heal();
            cluster.network.isolate(C);
            assertThat(cluster.acceptsWrites()).isTrue();
        }
        assertThat(cluster.sequencer(B).term())
                .isGreaterThan(cluster.sequencer(C).term() + 2);

        // Only a node that is stopped on purpose frees its partner to go on with C.
        SimNode stopping = cluster.node(cluster.leader());
        stopping.run(stopping.sequencer::retire);
        cluster.crash(stopping.id);
        cluster.network.heal();
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void survivorsWithDifferentTermsElectAfterACrashThatComesBeforeAnyPair() {
        cluster.network.isolate(C);
        cluster.node(A).run(cluster.sequencer(A)::retire);
        cluster.await("a hand-over", 400, () -> cluster.leader() == B);
        assertThat(cluster.sequencer(B).term())
                .isGreaterThan(cluster.sequencer(C).term());

        cluster.crash(B);
        cluster.network.heal();
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void aVoterThatLosesOnlyItsLinkToTheLeaderDisturbsNobody() {
        cluster.network.cut(A, B);
        assertThat(cluster.acceptsWrites()).isTrue();
        assertThat(cluster.sequencer(B).leader()).isEqualTo(NOBODY);

        cluster.network.heal();
        cluster.awaitHealthy();
        assertThat(cluster.checker.terms).hasSize(1);
    }

    @Test
    void anIdleLeaderThatSendsButHearsNothingStepsDown() {
        cluster.network.cutOneWay(B, A);
        cluster.network.cutOneWay(C, A);
        cluster.await("a new leader", 500, () -> cluster.leader() == B);
        assertThat(cluster.sequencer(A).isLeader()).isFalse();
        assertThat(cluster.acceptsWrites()).isTrue();
        assertThat(cluster.checker.terms).hasSize(2);
    }

    @Test
    void aCutOffLeaderRefusesProposalsAndSaysWhy() {
        cluster.network.isolate(A);
        cluster.runMs(400);
        assertThat(cluster.sequencer(A).propose(new byte[1])).isEqualTo(Sequencer.Proposal.NOT_LEADER);
        assertThat(cluster.status(A).waitingFor()).contains("cut off");
    }

    @Test
    void anIdleShardSaysLittleAndStillReplacesItsLeader() {
        long beforeBytes = cluster.network.sentBytes[A][B];
        cluster.runMs(500);
        long awakeBytes = cluster.network.sentBytes[A][B] - beforeBytes;
        cluster.runMs(1000);
        beforeBytes = cluster.network.sentBytes[A][B];
        cluster.runMs(500);
        assertThat(cluster.network.sentBytes[A][B] - beforeBytes).isLessThan(awakeBytes / 3);
        assertThat(cluster.node(C).contactAgeNs()).isLessThan(125 * MS);
        cluster.network.isolate(A);
        cluster.await("a new leader", 115, () -> cluster.leader() == B);
    }

    @Test
    void aFollowersOwnPauseIsNotTheLeadersSilence() {
        cluster.node(B).pause(2000 * MS);
        cluster.node(C).pause(2000 * MS);
        cluster.node(A).pause(2005 * MS);
        cluster.runMs(3000);
        assertThat(cluster.checker.terms).hasSize(1);
    }

    @Test
    void timeoutsGrowAfterFalseAlarmsAndShrinkBack() {
        List<Integer> termCounts = new ArrayList<>();
        for (long seed = 0; seed < 10; seed++) {
            SimCluster paused = new SimCluster(seed).started();
            long shortestNs = paused.status(C).suspicionTimeoutNs();
            for (int hiccup = 0; hiccup < 30; hiccup++) {
                paused.node(paused.leader()).pause(150 * MS);
                paused.runMs(600);
            }
            termCounts.add(paused.checker.terms.size());
            assertThat(paused.status(C).suspicionTimeoutNs()).isGreaterThan(150 * MS);

            paused.runMs(60_000);
            assertThat(paused.status(C).suspicionTimeoutNs()).isLessThan(shortestNs + MS);
        }
        // Six or seven, by where the pauses fall between heartbeats.
        assertThat(termCounts).allMatch(count -> count <= 7).anyMatch(count -> count < 7);
    }

    @Test
    void aPauseWithinTheTimeoutDoesNotSlowTheNextFailover() {
        long shortestNs = cluster.status(C).suspicionTimeoutNs();
        cluster.startLoad(MS);
        cluster.runMs(100);
        cluster.node(A).pause(70 * MS);
        cluster.runMs(300);
        assertThat(cluster.status(B).suspicionTimeoutNs()).isEqualTo(shortestNs);
        assertThat(cluster.status(C).suspicionTimeoutNs()).isEqualTo(shortestNs);
    }

    @Test
    void aRealOutageDoesNotSlowTheNextFailover() {
        long shortestNs = cluster.status(C).suspicionTimeoutNs();
        cluster.network.isolate(A);
        cluster.runMs(2000);
        cluster.network.heal();
        cluster.awaitHealthy();
        assertThat(cluster.status(C).suspicionTimeoutNs()).isEqualTo(shortestNs);
    }

    @Test
    void theFarSiteHandsBackToAMetroSiteThatHasCaughtUp() {
        cluster.startLoad(MS);
        cluster.network.cut(A, B);
        cluster.runMs(100);
        cluster.crash(A);
        cluster.await("the longer log winning", 200, () -> cluster.leader() == C);
        cluster.await("a hand-over", 2000, () -> cluster.leader() == B);

        cluster.network.heal();
        cluster.start(A);
        cluster.runMs(5000);
        assertThat(cluster.leader()).as("the metro sites are equals").isEqualTo(B);
    }

    @Test
    void aRetiringLeaderHandsOverWithinMilliseconds() {
        cluster.startLoad(MS / 2);
        cluster.runMs(100);
        cluster.node(B).resetProgressGap();
        cluster.node(A).run(cluster.sequencer(A)::retire);
        cluster.await("a hand-over", 20, () -> cluster.sequencer(A).leader() == B);
        cluster.runMs(100);
        assertThat(cluster.node(B).longestProgressGapNs).isLessThan(15 * MS);
    }

    @Test
    void commitsGoOnAndLeadershipMovesWhenTheLeadersDiskHangs() {
        cluster.startLoad(MS);
        cluster.runMs(100);
        cluster.node(B).resetProgressGap();
        cluster.node(A).stallDisk(60_000 * MS);
        cluster.await("a new leader", 1000, () -> cluster.leader() == B);
        assertThat(cluster.acceptsWrites()).isTrue();
        assertThat(cluster.node(B).longestProgressGapNs).isLessThan(100 * MS);
        assertThat(cluster.status(A).waitingFor()).contains("disk");
    }

    @Test
    void aLeaderWithASlowDiskGivesWayAndIsNotElectedAgain() {
        cluster.startLoad(MS);
        cluster.node(A).fsyncNs = 100 * MS;
        cluster.runMs(5000);
        assertThat(cluster.leader()).isEqualTo(B);
        assertThat(cluster.checker.terms).hasSize(2);
    }

    @Test
    void noVoteIsSentUntilItsTermIsOnDisk() {
        cluster.node(C).stallDisk(2000 * MS);
        cluster.crash(A);
        cluster.runMs(1900);
        assertThat(cluster.leader()).isEqualTo(NOBODY);
        assertThat(cluster.acceptsWrites()).isTrue();
    }
}
