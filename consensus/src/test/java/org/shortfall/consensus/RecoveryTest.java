package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A and B are lost with entries that C lacks. The shard is recovered from C, and a copy of a lost disk comes back. */
class RecoveryTest {
    private static final long NOW_S = 1_800_000_000;

    private final SimCluster cluster = new SimCluster(5);

    @ParameterizedTest
    @CsvSource({
        "0, 10, 60, 1000",
        "1, 10, 60, 1000",
        "2, 10, 60, 1000",
        "0, 100, 5, 1000",
        "2, 100, 5, 1000",
        "1, 10, 200, 30"
    })
    void itsEntriesAreNeverTakenForAPrefix(int lostTerms, int lost, int since, int entriesPerSnapshot) {
        cluster.entriesPerSnapshot = entriesPerSnapshot;
        SimDisk backup = loseAAndB(lostTerms, lost);
        recover(NOW_S);
        save(since);
        long saved = cluster.node(C).appliedIndex;
        cluster.restartWith(A, backup);
        requireOneState(saved);
        assertThat(cluster.disks[A]).isNotSameAs(backup);
    }

    @Test
    void itLosesTheElectionAfterAPowerCutThoughItHadLaterTerms() {
        SimDisk backup = loseAAndB(8, 10);
        recover(NOW_S);
        requireItLosesTo(backup);
    }

    @Test
    void aSecondRecoveryOutranksAFirstThatItKnowsNothingOf() {
        loseAAndB(0, 10);
        SimDisk old = cluster.disks[C].copy();
        recover(NOW_S);
        save(100);
        SimDisk backup = cluster.disks[A].copy();
        cluster.crash(A, B, C);
        cluster.disks[C] = old;
        recover(NOW_S + 60);
        requireItLosesTo(backup);
    }

    @Test
    void aDiskThatHoldsNothingLostIsKept() {
        cluster.started();
        SimDisk backup = cluster.disks[A].copy();
        loseAAndB(0, 10);
        recover(NOW_S);
        cluster.restartWith(A, backup);
        requireOneState(cluster.node(C).appliedIndex);
        assertThat(cluster.disks[A]).isSameAs(backup);
    }

    private void requireItLosesTo(SimDisk backup) {
        save(5);
        long saved = cluster.node(C).appliedIndex;
        cluster.crash(A, B, C);
        cluster.disks[A] = backup;
        cluster.start(A, B, C);
        requireOneState(saved);
        assertThat(cluster.disks[A]).isNotSameAs(backup);
    }

    private SimDisk loseAAndB(int terms, int entries) {
        if (cluster.node(A) == null) {
            cluster.started();
        }
        save(5);
        cluster.crash(C);
        cluster.runMs(12_000);
        for (int term = 0; term < terms; term++) {
            cluster.restart(cluster.leader());
            cluster.awaitHealthy();
            cluster.runMs(1000);
        }
        save(entries);
        cluster.crash(A, B);
        cluster.checker.allowsLoss = true;
        return cluster.disks[A].copy();
    }

    private void recover(long unixSeconds) {
        cluster.restartWith(A, SimDisk.empty());
        cluster.restartWith(B, SimDisk.empty());
        cluster.restart(C);
        cluster.runMs(500);
        cluster.sequencer(C).attest(unixSeconds);
        cluster.sequencer(A).attest(unixSeconds);
        cluster.runMs(2000);
    }

    private void save(int entries) {
        for (int entry = 0; entry < entries; entry++) {
            cluster.propose();
            cluster.runMs(5);
        }
        cluster.runMs(1000);
    }

    private void requireOneState(long saved) {
        cluster.runMs(3000);
        save(200);
        assertThat(cluster.node(C).appliedIndex).isGreaterThanOrEqualTo(saved + 200);
        assertThat(cluster.liveNodes().map(node -> node.stateHash)).containsOnly(cluster.node(C).stateHash);
    }
}
