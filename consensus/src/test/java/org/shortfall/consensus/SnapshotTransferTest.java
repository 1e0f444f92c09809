package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;
import static org.shortfall.consensus.Timeline.MS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTransferTest {
    private final SimCluster cluster = new SimCluster(4).withSmallBounds().started();

    @Test
    void aWipedFollowerRebuildsWithNoTrafficFlowing() {
        fillAndCompact();
        cluster.restartWith(C, SimDisk.empty());
        cluster.awaitHealthy();
        assertThat(cluster.node(C).installedSnapshots).isEqualTo(1);
        assertThat(cluster.status(C).verified()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {60_000, 250_000, 500_000, 5_000_000, 50_000_000})
    void aSnapshotCrossesANarrowLinkAboutOnceAndAtItsPace(long bytesPerSecond) {
        SimCluster real = new SimCluster(4).withSmallBounds();
        real.settings = id -> new Settings(id, List.of(1, 1, 0), 4 << 20, 16_000, 100_000, 2_000, 2_000, 500 * MS, 0);
        real.snapshotBytes = 5_600_000;
        real.started().startLoad(2 * MS);
        real.runMs(500);
        real.stopLoad();
        real.runMs(200);
        real.network.bulkBytesPerSecond = bytesPerSecond;
        long before = real.network.sentBytes[A][C] + real.network.sentBytes[B][C];

        real.restartWith(C, SimDisk.empty());
        real.runMs(800 + 1150L * real.snapshotBytes / bytesPerSecond);
        assertThat(real.node(C).installedSnapshots).isEqualTo(1);
        assertThat(real.network.sentBytes[A][C] + real.network.sentBytes[B][C] - before)
                .isLessThan(real.snapshotBytes * 12L / 10);
    }

    @Test
    void aLeaderWhoseSnapshotsHangHandsOverAndSaysWhy() {
        cluster.node(A).snapshotsHang = true;
        cluster.startLoad(MS);
        for (int ms = 0; ms < 3000 && cluster.status(A).verified(); ms++) {
            cluster.runMs(1);
        }
        assertThat(cluster.status(A).verified()).isFalse();
        assertThat(cluster.status(A).waitingFor()).contains("its log is full");
        assertThat(cluster.node(A).events).anyMatch(event -> event.startsWith("the log is full"));

        long whenFull = cluster.status(A).commitIndex();
        cluster.runMs(200);
        assertThat(cluster.leader()).isEqualTo(B);
        assertThat(cluster.status(B).commitIndex()).isGreaterThan(whenFull + 100);
    }

    @Test
    void aSlightlyLaggingFollowerNeedsNoSnapshot() {
        cluster.startLoad(2 * MS);
        cluster.runMs(2000);
        assertThat(cluster.status(A).snapshotIndex()).isGreaterThan(800);
        assertThat(cluster.node(C).installedSnapshots).isZero();
    }

    @Test
    void aTransferThatSpansManySnapshotsConverges() {
        cluster.snapshotBytes = 300_000;
        fillAndCompact();
        long offered = cluster.status(A).snapshotIndex();
        cluster.network.loss = 0.01;
        cluster.restartWith(C, SimDisk.empty());
        cluster.startLoad(4 * MS);
        cluster.awaitHealthy();
        assertThat(cluster.status(A).snapshotIndex()).isGreaterThan(offered + 3 * cluster.entriesPerSnapshot);
        assertThat(cluster.node(C).installedSnapshots).isEqualTo(1);
    }

    @Test
    void aTransferOutlivesTheLeadershipThatBeganIt() {
        cluster.snapshotBytes = 300_000;
        fillAndCompact();
        cluster.restartWith(C, SimDisk.empty());
        cluster.runMs(700);
        assertThat(cluster.status(C).waitingFor()).contains("snapshot from member 0");
        cluster.node(A).run(cluster.sequencer(A)::retire);
        cluster.awaitHealthy();
        assertThat(cluster.leader()).isEqualTo(B);
        assertThat(cluster.node(C).events)
                .filteredOn(event -> event.startsWith("fetching"))
                .hasSize(1);
    }

    @Test
    void aTransferMovesToTheNewLeaderWhenItsSourceDies() {
        cluster.snapshotBytes = 300_000;
        cluster.network.isolate(C);
        fillAndCompact();
        cluster.network.heal();
        cluster.runMs(700);
        cluster.crash(A);
        cluster.awaitHealthy();
        assertThat(cluster.node(C).events).anyMatch(event -> event.endsWith("from member 1"));
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void aRejectedFileIsFetchedAgain() {
        fillAndCompact();
        cluster.restartWith(B, SimDisk.empty());
        cluster.node(B).badTransfers = 1;
        cluster.runMs(1000);
        assertThat(cluster.node(B).appliedIndex).isZero();
        cluster.node(B).badTransfers = 0;
        cluster.awaitHealthy();
        assertThat(cluster.node(B).installedSnapshots).isEqualTo(1);
    }

    @Test
    void powerMayFailAtAnyStepOfAnInstallation() {
        for (int cutAfterMs = 0; cutAfterMs < 40; cutAfterMs++) {
            cluster.crash(B);
            fillAndCompact();
            cluster.start(B);
            cluster.await(
                    "an offer",
                    500,
                    () -> cluster.node(B).events.stream().anyMatch(event -> event.startsWith("fetching")));
            cluster.runMs(cutAfterMs);
            cluster.restart(B);
            assertThat(cluster.status(B).damaged()).isFalse();
            cluster.awaitHealthy();
            long durableIndex = cluster.status(B).durableIndex();
            cluster.restart(B);
            assertThat(cluster.status(B).lastIndex()).isGreaterThanOrEqualTo(durableIndex);
            cluster.awaitHealthy();
            cluster.runMs(3000);
        }
    }

    @Test
    void theLogStopsGrowingWhileNoSnapshotIsTaken() {
        List.of(A, B, C).forEach(id -> cluster.node(id).applying = false);
        cluster.startLoad(MS);
        cluster.runMs(3000);
        assertThat(cluster.sequencer(A).canPropose()).isFalse();
        assertThat(cluster.sequencer(A).lastIndex()).isLessThan(1000);
        List.of(A, B, C).forEach(id -> cluster.node(id).applying = true);
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    private void fillAndCompact() {
        cluster.startLoad(2 * MS);
        cluster.runMs(4000);
        cluster.stopLoad();
        cluster.runMs(100);
    }
}
