package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;

import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A and B are lost with entries that C lacks. The shard is recovered from C, and a copy of a lost disk comes back. */
class RecoveryTest {
    private static final long NOW_S = 1_800_000_000;

    private SimCluster cluster = new SimCluster(5);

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

    @ParameterizedTest
    @ValueSource(ints = {5, 300})
    void aDiskOfAFirstRecoveryIsNoPartOfASecondOnAnEarlierClock(int since) {
        SimDisk backup = recoverTwice(NOW_S + 3600, NOW_S);
        save(since);
        long saved = cluster.node(C).appliedIndex;
        cluster.restartWith(A, backup);
        requireOneState(saved);
        assertThat(cluster.disks[A]).isNotSameAs(backup);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void norOfASecondOnAClockThatShowsTheSameSecond(int seed) {
        cluster = new SimCluster(seed);
        SimDisk backup = recoverTwice(NOW_S, NOW_S);
        save(300);
        long saved = cluster.node(C).appliedIndex;
        cluster.restartWith(A, backup);
        requireOneState(saved);
        assertThat(cluster.disks[A]).isNotSameAs(backup);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOfASecondThatAlsoDrawsTheSameBits(boolean coldStart) {
        cluster.luck = own -> new RandomGenerator() {
            @Override
            public long nextLong() {
                return own.nextLong();
            }

            @Override
            public long nextLong(long bound) {
                return bound == 1 << 11 ? 0 : own.nextLong(bound);
            }
        };
        SimDisk backup = recoverTwice(NOW_S, NOW_S);
        save(coldStart ? 5 : 300);
        long saved = cluster.node(C).appliedIndex;
        if (coldStart) {
            cluster.restart(B);
            cluster.restart(C);
        }
        cluster.restartWith(A, backup);
        requireOneState(saved);
        assertThat(cluster.disks[A]).isNotSameAs(backup);
    }

    @Test
    void twoRecoveriesFromOneBackupOnClocksThatAreBehindItDiffer() {
        loseAAndB(0, 10);
        recover(NOW_S + 3600);
        SimDisk backup = recoverTwice(NOW_S, NOW_S + 60);
        save(300);
        long saved = cluster.node(C).appliedIndex;
        cluster.restartWith(A, backup);
        requireOneState(saved);
        assertThat(cluster.disks[A]).isNotSameAs(backup);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDiskThatAloneClaimsTheLatestRecoveryIsNotElected(boolean whilePaired) {
        SimDisk lost = recoverTwice(NOW_S + 3600, NOW_S);
        long saved = bringBack(lost, whilePaired);
        assertThat(cluster.acceptsWrites()).isFalse();
        assertThat(cluster.status(C).waitingFor()).contains("member 0", "recovery");

        cluster.restartWith(A, SimDisk.empty());
        requireOneState(saved);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ifItIsKnownToBeRestoredItIsSetAside(boolean whilePaired) {
        SimDisk backup = recoverTwice(NOW_S + 3600, NOW_S);
        backup.found = DiskState.DAMAGED;
        requireOneState(bringBack(backup, whilePaired));
        assertThat(cluster.disks[A]).isNotSameAs(backup);
    }

    /** Release 0.4.0 recovered with no era, which is what attesting the disks as intact does. */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "8, false", "8, true"})
    void aBackupFromBeforeARecoveryWithNoEraIsSetAside(int lostTerms, boolean coldStart) {
        cluster.isFencing = false;
        SimDisk backup = loseAAndB(lostTerms, 100);
        backup.found = DiskState.UNTRACED;
        cluster.checker.forgetLeaders();
        cluster.restartWith(A, new SimDisk());
        cluster.restartWith(B, new SimDisk());
        cluster.restart(C);
        cluster.sequencer(A).attest(NOW_S);
        cluster.sequencer(C).attest(NOW_S);
        cluster.runMs(2000);
        save(5);
        cluster.isFencing = true;
        cluster.sequencer(C).beginFencing();
        save(5);
        long saved = cluster.node(C).appliedIndex;
        if (coldStart) {
            cluster.restart(B);
            cluster.restart(C);
        }
        cluster.restartWith(A, backup);
        requireOneState(saved);
        assertThat(cluster.disks[A]).isNotSameAs(backup);
    }

    @Test
    void theShardCanStillBeRecoveredFromSuchABackup() {
        SimDisk backup = loseAAndB(0, 100);
        long saved = cluster.checker.commitIndex();
        backup.found = DiskState.UNTRACED;
        cluster.disks[C] = backup;
        recover(NOW_S);
        requireOneState(saved);
        assertThat(cluster.disks[C]).isSameAs(backup);
    }

    @Test
    void aRecoveryIsNamedByItsTime() {
        loseAAndB(0, 10);
        recover(NOW_S);
        assertThat(cluster.sequencer(C).era()).isEqualTo(NOW_S);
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

    @Test
    @ExpectedToFail(
            value = "No remaining disk has the entries that only the two lost sites saved",
            withExceptions = AssertionError.class)
    void savedEntriesOutliveTheLossOfTwoSites() {
        cluster.started();
        save(5);
        cluster.crash(C);
        cluster.runMs(12_000);
        save(100);
        long saved = cluster.node(A).appliedIndex;
        cluster.crash(A, B);
        cluster.checker.allowsLoss = true;

        recover(NOW_S);

        assertThat(cluster.node(C).appliedIndex).isGreaterThanOrEqualTo(saved);
    }

    /** The second is from the same disk as the first. Returns a disk of the history in between. */
    private SimDisk recoverTwice(long firstSeconds, long secondSeconds) {
        loseAAndB(0, 10);
        SimDisk old = cluster.disks[C].copy();
        recover(firstSeconds);
        save(100);
        SimDisk lost = cluster.disks[A].copy();
        cluster.crash(A, B, C);
        cluster.disks[C] = old;
        cluster.checker.forgetLeaders();
        recover(secondSeconds);
        return lost;
    }

    /** A starts with this disk, as one of a pair or after a power cut. Returns the last entry that was saved before. */
    private long bringBack(SimDisk disk, boolean whilePaired) {
        if (whilePaired) {
            cluster.crash(B);
            cluster.runMs(12_000);
        }
        save(5);
        long saved = cluster.node(C).appliedIndex;
        if (!whilePaired) {
            cluster.restart(B);
            cluster.restart(C);
        }
        cluster.restartWith(A, disk);
        cluster.runMs(2000);
        return saved;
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
