package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;
import static org.shortfall.consensus.Timeline.MS;

import org.junit.jupiter.api.Test;

/** Votes that are gathered while the leader may yet come back. */
class PledgeTest {
    @Test
    void aLeaderKeepsItsTermThroughAnyPauseUpToSeventyMilliseconds() {
        for (int seed = 0; seed < 300; seed++) {
            SimCluster cluster = new SimCluster(seed).started();
            cluster.network.loss = 0.001;
            if (seed % 2 == 0) {
                cluster.startLoad(MS);
            }
            cluster.runMs((seed % 4 == 1 ? 1500 : 100) + seed % 37);
            cluster.node(A).pause((70 - seed / 10) * MS);
            cluster.runMs(500);
            assertThat(cluster.checker.terms).as("seed %d", seed).hasSize(1);
            assertThat(cluster.liveNodes()).allMatch(node -> node.sequencer.term() == 1);
        }
    }

    @Test
    void aPledgeCostsItsVoterNoTimeBeyondTheLeadersPause() {
        for (int pauseMs = 40; pauseMs <= 70; pauseMs++) {
            SimCluster cluster = loaded();
            cluster.node(C).resetProgressGap();
            cluster.node(A).pause(pauseMs * MS);
            cluster.runMs(300);
            assertThat(cluster.node(C).longestProgressGapNs).isLessThan((pauseMs + 8) * MS);
        }
    }

    @Test
    void aVoterThatHasPledgedHelpsItsLeaderCommitNothing() {
        SimCluster cluster = pledged();
        cluster.network.cut(A, B);
        long heldByB = cluster.sequencer(B).lastIndex();
        cluster.await("the pledge's use", 100, () -> cluster.leader() == B);
        assertThat(cluster.sequencer(A).lastIndex()).isGreaterThan(heldByB + 5);
        assertThat(cluster.checker.commitIndex()).isLessThanOrEqualTo(heldByB);
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void aPledgeThatNobodyReleasesBeginsItsTerm() {
        SimCluster cluster = pledged();
        cluster.crash(B);
        cluster.await("the next term", 150, () -> cluster.sequencer(C).term() == 2);
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void aVoterThatRestartsIsInTheTermThatItPledged() {
        SimCluster cluster = pledged();
        cluster.restart(C);
        assertThat(cluster.sequencer(C).term()).isEqualTo(2);
    }

    @Test
    void aCandidateThatRestartsNeverHearsATermBelowItsPledge() {
        SimCluster cluster = pledged();
        cluster.network.cut(A, C);
        cluster.restart(B);
        cluster.await(
                "word from C", 100, () -> cluster.status(B).peers().getLast().silentNs() >= 0);
        assertThat(cluster.sequencer(B).term()).isEqualTo(2);
    }

    @Test
    void aHandOverIsAsQuickToANodeThatHasReleasedAPledge() {
        SimCluster cluster = pledged();
        cluster.runMs(200);
        cluster.node(B).resetProgressGap();
        cluster.node(A).run(cluster.sequencer(A)::retire);
        cluster.await("a hand-over", 20, () -> cluster.sequencer(A).leader() == B);
        cluster.runMs(100);
        assertThat(cluster.node(B).longestProgressGapNs).isLessThan(15 * MS);
    }

    /** C has pledged to B, and A is a millisecond from waking. */
    private static SimCluster pledged() {
        SimCluster cluster = loaded();
        cluster.node(A).pause(68 * MS);
        cluster.runMs(67);
        assertThat(cluster.sequencer(C).term()).isEqualTo(1);
        assertThat(cluster.disks[C].read().fold().term()).isEqualTo(2);
        return cluster;
    }

    private static SimCluster loaded() {
        SimCluster cluster = new SimCluster(5).started();
        cluster.startLoad(MS);
        cluster.runMs(100);
        return cluster;
    }
}
