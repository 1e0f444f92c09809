package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.AwakeClock.MS;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nine voters after a machine is replaced, a site is lost, or the shard is forked. Voter n is at site n modulo 3. */
class NineVotersRecoveryTest {
    private static final int[] ALL = IntStream.range(0, 9).toArray();

    /** Without fencing, the old process and four lagging voters would be five verified ones. */
    @Test
    void aReplacedProcessDoesNotHelpToElectVotersThatLag() {
        Seeds.run(10, seed -> {
            SimCluster cluster = started(seed);
            cluster.network.isolate(C);
            SimNode hung = cluster.replace(3, SimDisk.empty());
            cluster.await("the replacement", 3000, () -> cluster.status(3).verified());
            IntStream.of(ALL).forEach(other -> cluster.network.cut(4, other));
            assertThat(cluster.acceptsWrites()).isTrue();

            cluster.crash(A, 6, B, 7);
            cluster.network.heal();
            cluster.wake(hung);
            cluster.runMs(3000);

            assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
            assertThat(hung.isReplaced).isTrue();
        });
    }

    @Test
    void bootsThatDiedAfterMeetingOnlyADarkSiteDoNotOutrankTheirSuccessor() {
        Seeds.run(10, seed -> {
            SimCluster cluster = started(seed);
            IntStream.of(A, 6, B, 4, 7)
                    .forEach(near -> IntStream.of(3, C, 5, 8).forEach(far -> cluster.network.cut(near, far)));
            for (int boot = 0; boot < 4; boot++) {
                cluster.restart(3);
                cluster.runMs(400);
            }
            cluster.network.heal();
            cluster.network.isolate(C);
            cluster.restartWith(3, SimDisk.empty());
            cluster.await("the last boot", 3000, () -> cluster.status(3).verified());

            cluster.network.heal();
            cluster.runMs(1000);
            cluster.crash(B, 4, 7, 6);
            cluster.runMs(500);

            assertThat(cluster.acceptsWrites()).isTrue();
        });
    }

    @Test
    void twoSitesThatRestartWithoutTheThirdGoOnOnceBothReplicasAreAttested() {
        Seeds.run(10, seed -> {
            SimCluster cluster = started(seed);
            cluster.crash(ALL);
            cluster.disks[4] = SimDisk.empty();
            cluster.start(A, 3, 6, B, 4, 7);
            attest(cluster, A);
            assertThat(cluster.acceptsWrites()).isFalse();
            attest(cluster, B);
            assertThat(cluster.acceptsWrites()).isTrue();
            assertThat(cluster.sequencer(A).era())
                    .as("five sound disks need no recovery")
                    .isZero();
        });
    }

    @Test
    void withEveryWitnessEmptyAnOverrideIsARecovery() {
        Seeds.run(10, seed -> {
            SimCluster cluster = started(seed);
            cluster.crash(ALL);
            IntStream.range(3, 9).forEach(id -> cluster.disks[id] = SimDisk.empty());
            cluster.start(ALL);
            assertThat(cluster.acceptsWrites()).isFalse();
            assertThat(cluster.status(A).waitingFor()).contains("an operator", "may be lost");
            attest(cluster, A);
            attest(cluster, B);
            attest(cluster, C);
            cluster.awaitHealthy();
            assertThat(cluster.acceptsWrites()).isTrue();
            assertThat(cluster.sequencer(A).era()).isPositive();
        });
    }

    @Test
    void afterTwoSitesAreLostTheThirdLeadsAndALostSitesOldDisksAreGivenUp() {
        Seeds.run(20, seed -> {
            SimCluster cluster = started(seed);
            IntStream.range(0, 5).forEach(_ -> {
                cluster.restart(4);
                cluster.awaitHealthy();
            });
            cluster.network.isolate(C);
            assertThat(cluster.acceptsWrites()).isTrue();
            cluster.crash(A, 3, 6, B, 4, 7);
            SimDisk[] lost = cluster.disks.clone();
            cluster.checker.allowsLoss = true;
            cluster.network.heal();
            IntStream.of(A, 3, 6, B, 4, 7).forEach(id -> cluster.restartWith(id, SimDisk.empty()));
            attest(cluster, B);
            awaitAllVerified(cluster);

            IntStream.of(A, 3, 6).forEach(id -> cluster.restartWith(id, lost[id]));
            if (seed % 2 == 0) {
                IntStream.of(B, 4, 7, C, 5, 8).forEach(cluster::restart);
            }

            awaitAllVerified(cluster);
            long reached = cluster.node(C).appliedIndex;
            cluster.startLoad(100 * MS);
            cluster.await(
                    "one later position",
                    3000,
                    () -> cluster.node(C).appliedIndex > reached
                            && cluster.node(A).appliedIndex == cluster.node(C).appliedIndex);
            assertThat(cluster.node(A).stateHash).isEqualTo(cluster.node(C).stateHash);
            assertThat(cluster.disks).doesNotContain(lost[A], lost[3], lost[6]);
        });
    }

    @Test
    void witnessesWhoseLogsNoReplicaReachesGiveThemUpInARecovery() {
        Seeds.run(10, seed -> {
            SimCluster cluster = new SimCluster(seed, 9).withSmallBounds().started();
            cluster.startLoad(5 * MS);
            cluster.runMs(300);
            long saved = cluster.node(C).appliedIndex;
            cluster.runMs(100);
            cluster.crash(C);
            cluster.await(
                    "the witnesses to trim",
                    20_000,
                    () -> cluster.status(5).snapshotIndex() > 300
                            && cluster.status(8).snapshotIndex() > 300);
            cluster.checker.allowsLoss = true;
            IntStream.of(A, 3, 6, B, 4, 7).forEach(id -> cluster.restartWith(id, SimDisk.empty()));
            SimDisk witness = cluster.disks[5];

            attest(cluster, B);
            cluster.runMs(2000);
            assertThat(cluster.disks[5])
                    .as("the third replica may have a snapshot")
                    .isSameAs(witness);

            cluster.start(C);
            attest(cluster, C);
            awaitAllVerified(cluster);
            cluster.awaitHealthy();
            cluster.awaitCommits();
            assertThat(cluster.node(A).appliedIndex).isGreaterThan(saved);
        });
    }

    @Test
    void emptyVotersThatStartBeforeTheBackupAreNotTakenForReplacedOnes() {
        Seeds.run(10, seed -> {
            SimCluster cluster = started(seed);
            for (int restarted : new int[] {A, B, A, B}) {
                cluster.restart(restarted);
                cluster.awaitHealthy();
            }
            long saved = cluster.node(C).appliedIndex;
            cluster.runMs(200);
            cluster.crash(ALL);
            cluster.checker.allowsLoss = true;
            IntStream.of(ALL).filter(id -> id != C).forEach(id -> cluster.restartWith(id, SimDisk.empty()));
            cluster.runMs(2000);
            cluster.disks[C].found = DiskState.DAMAGED;
            cluster.start(C);
            cluster.runMs(1000);
            assertThat(cluster.status(C).waitingFor()).contains("an operator", "may be lost");

            attest(cluster, C);
            attest(cluster, B);

            awaitAllVerified(cluster);
            assertThat(cluster.sequencer(A).lastIndex()).isGreaterThan(saved);
        });
    }

    /** The two overrides make five empty voters verified, which would be a majority. */
    @Test
    void aRecoveryFromOneReplicasBackupWaitsForThatReplica() {
        Seeds.run(10, seed -> {
            SimCluster cluster = started(seed);
            cluster.runMs(200);
            long saved = cluster.node(C).appliedIndex;
            cluster.crash(ALL);
            cluster.checker.allowsLoss = true;
            IntStream.of(ALL).filter(id -> id != C).forEach(id -> cluster.disks[id] = SimDisk.empty());
            cluster.disks[C].found = DiskState.DAMAGED;
            cluster.start(ALL);
            attest(cluster, C);
            cluster.node(C).pause(2000 * MS);
            attest(cluster, B);
            assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);

            awaitAllVerified(cluster);
            assertThat(cluster.sequencer(A).lastIndex()).isGreaterThan(saved);
        });
    }

    @Test
    void theOverrideOfAPairWorksAlthoughTheWitnessesAreAheadOfTheirReplica() {
        Seeds.run(10, seed -> {
            SimCluster cluster = new SimCluster(seed, 9).withSmallBounds().started();
            cluster.network.isolate(C);
            cluster.runMs(1500);
            cluster.crash(B);
            assertThat(cluster.acceptsWrites()).isTrue();
            cluster.crash(A, 3, 6);
            cluster.network.heal();
            cluster.start(B);
            assertThat(cluster.acceptsWrites()).isFalse();
            attest(cluster, B);
            cluster.awaitHealthy();
            cluster.startLoad(10 * MS);
            cluster.awaitCommits();
        });
    }

    @Test
    void witnessesKeepAllThatOneReplicaSavedAndServeItFromTheirDisks() {
        Seeds.run(10, seed -> {
            SimCluster cluster = new SimCluster(seed, 9).withSmallBounds().started();
            cluster.network.loss = 0.01;
            cluster.crash(A, B);
            cluster.startLoad(2 * MS);
            cluster.await("several times a replica's full log", 30_000, () -> cluster.checker.commitIndex() > 4000);
            cluster.crash(C);
            for (int witness = 3; witness < 9; witness++) {
                int id = witness;
                cluster.restart(id);
                cluster.await("a witness", 5000, () -> cluster.status(id).verified());
            }

            cluster.start(A);
            cluster.awaitHealthy();

            cluster.awaitCommits();
            assertThat(cluster.liveNodes().mapToLong(node -> node.entryReads).sum())
                    .isPositive();
        });
    }

    @Test
    void anEmptyWitnessAsksASecondReplicaForASnapshot() {
        SimCluster cluster = new SimCluster(1, 9).withSmallBounds().started();
        cluster.crash(C);
        cluster.node(B).snapshotsHang = true;
        cluster.startLoad(5 * MS);
        cluster.runMs(1000);
        cluster.stopLoad();
        cluster.restart(A);
        cluster.awaitHealthy();
        cluster.node(B).run(cluster.sequencer(B)::retire);
        cluster.await("the lead of the replica with a snapshot", 3000, () -> cluster.leader() == A);
        assertThat(cluster.sequencer(B).needsSnapshot()).isFalse();

        cluster.restartWith(3, SimDisk.empty());

        cluster.await("the request", 3000, cluster.sequencer(B)::needsSnapshot);
    }

    @Test
    void aForkedShardBeginsOnlyOnceItsParentHasRecordedIt() {
        Seeds.run(20, seed -> {
            SimCluster cluster = new SimCluster(seed, 9);
            cluster.parent = new SimParent(cluster);
            cluster.parent.isUp = false;
            cluster.start(ALL);
            cluster.runMs(2000);
            assertThat(cluster.leader()).isEqualTo(Sequencer.NOBODY);
            cluster.parent.isUp = true;
            cluster.awaitHealthy();
            assertThat(cluster.acceptsWrites()).isTrue();
        });
    }

    private static SimCluster started(long seed) {
        SimCluster cluster = new SimCluster(seed, 9).started();
        assertThat(cluster.acceptsWrites()).isTrue();
        return cluster;
    }

    private static void attest(SimCluster cluster, int replica) {
        cluster.runMs(1000);
        Sequencer sequencer = cluster.sequencer(replica);
        if (sequencer.canBeAttested()) {
            cluster.node(replica).run(() -> sequencer.attest(1_800_000_000));
        }
        cluster.runMs(500);
    }

    private static void awaitAllVerified(SimCluster cluster) {
        cluster.await(
                "nine verified voters",
                20_000,
                () -> IntStream.of(ALL).allMatch(id -> cluster.status(id).verified()));
    }
}
