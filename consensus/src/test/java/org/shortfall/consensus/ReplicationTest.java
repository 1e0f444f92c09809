package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.SimCluster.A;
import static org.shortfall.consensus.SimCluster.B;
import static org.shortfall.consensus.SimCluster.C;
import static org.shortfall.consensus.Timeline.MS;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.consensus.Sequencer.Proposal;

class ReplicationTest {
    private final SimCluster cluster = new SimCluster(3).started();

    @Test
    void aLeaderWhoseHeartbeatsArriveAndWhoseEntriesDoNotGivesWay() {
        cluster.network.dropsBulkFrom = A;
        cluster.startLoad(10 * MS);
        cluster.runMs(6000);

        assertThat(cluster.leader()).isEqualTo(B);
        assertThat(cluster.acceptsWrites()).isTrue();
    }

    @Test
    void anOldLeadersEquallyLongTailIsNoCopyOfTheNewLeadersEntries() {
        cluster.network.isolate(A);
        for (int i = 0; i < 4; i++) {
            cluster.propose();
        }
        cluster.await(
                "a new leader",
                1000,
                () -> cluster.leader() == B && !cluster.sequencer(A).isLeader());
        cluster.crash(C);
        for (int i = 0; i < 3; i++) {
            cluster.propose();
        }
        long end = cluster.sequencer(B).lastIndex();
        assertThat(cluster.sequencer(A).lastIndex()).isEqualTo(end);

        cluster.node(A).stallDisk(200 * MS);
        cluster.network.heal();
        cluster.runMs(150);
        assertThat(cluster.sequencer(B).commitIndex()).isEqualTo(end - 3);
        cluster.await("the commit", 200, () -> cluster.node(A).appliedIndex == end);
    }

    @Test
    void entriesThatWereDeliveredButNotSyncedTwiceAreNeverApplied() {
        long applied = cluster.node(B).appliedIndex;
        cluster.network.cut(A, C);
        cluster.node(A).stallDisk(1000 * MS);
        cluster.propose();
        cluster.runMs(200);
        assertThat(cluster.status(B).durableIndex()).isEqualTo(applied + 1);
        assertThat(cluster.liveNodes()).allMatch(node -> node.appliedIndex == applied);
    }

    @Test
    void anEntryThatADeposedLeaderAcceptedMayStillBeCommitted() {
        cluster.network.cutOneWay(B, A);
        cluster.network.cutOneWay(C, A);
        assertThat(cluster.sequencer(A).propose(new byte[] {42})).isEqualTo(Proposal.ACCEPTED);
        long index = cluster.sequencer(A).lastIndex();
        cluster.await("a new leader", 1000, () -> cluster.leader() == B);
        assertThat(cluster.sequencer(A).commitIndex()).isLessThan(index);
        cluster.runMs(100);
        assertThat(committedOnDisk(B)).anyMatch(entry -> entry.index() == index && entry.payload()[0] == 42);
    }

    @Test
    void aFollowerKnowsOfACommitBeforeTheLeaderDoes() {
        cluster.crash(B);
        cluster.propose();
        long index = cluster.sequencer(A).lastIndex();
        assertThat(cluster.await("the follower", 100, () -> cluster.node(C).appliedIndex == index))
                .isLessThan(22);
        assertThat(cluster.sequencer(A).commitIndex()).isLessThan(index);

        cluster.node(A).read();
        cluster.await("a read that includes it", 100, () -> cluster.node(A).confirmedReads == 1);
        assertThat(cluster.node(A).appliedIndex).isEqualTo(index);
    }

    @Test
    void theLastCommitIsRecordedOnEveryDiskSoonAfterwards() {
        cluster.propose();
        cluster.runMs(70);
        for (int id = A; id <= C; id++) {
            assertThat(committedOnDisk(id).getLast().index())
                    .isEqualTo(cluster.sequencer(A).lastIndex());
        }
    }

    @Test
    void aBacklogOfEntriesIsNotTakenForSilence() {
        cluster.runMs(300);
        cluster.network.bulkBytesPerSecond = 1;
        cluster.startLoad(MS);
        cluster.runMs(2000);
        assertThat(cluster.liveNodes()).allMatch(node -> node.sequencer.leader() == A && node.sequencer.term() == 1);
    }

    @Test
    void aFrozenFarFollowerCostsNeitherLatencyNorMemory() {
        cluster.payloadBytes = 20_000;
        cluster.node(C).stallDisk(60_000 * MS);
        cluster.startLoad(MS);
        cluster.node(A).resetProgressGap();
        cluster.runMs(2000);
        assertThat(cluster.node(A).longestProgressGapNs).isLessThan(6 * MS);
        assertThat(cluster.network.sentBytes[A][C])
                .isLessThan(cluster.settings.apply(A).windowBytes() * 11 / 10);
    }

    @Test
    void proposalsArePushedBackWhileNothingCommits() {
        cluster.node(B).stallDisk(100 * MS);
        cluster.node(C).stallDisk(100 * MS);
        byte[] payload = new byte[1 << 20];
        for (int i = 0; i < 16; i++) {
            assertThat(cluster.sequencer(A).propose(payload)).isEqualTo(Proposal.ACCEPTED);
        }
        assertThat(cluster.sequencer(A).propose(payload)).isEqualTo(Proposal.BUSY);
        cluster.await("room", 200, cluster.sequencer(A)::canPropose);
    }

    @Test
    void theFarLinkCarriesSixtyMegabytesASecondAndResendsOnlyWhatIsLost() {
        cluster.network.loss = 0.001;
        cluster.payloadBytes = 12_000;
        cluster.crash(B);
        cluster.startLoad(MS / 5);
        cluster.runMs(1000);
        long entries = cluster.sequencer(A).lastIndex();
        assertThat(entries).isGreaterThan(5000);
        assertThat(cluster.node(C).appliedIndex).isGreaterThan(4500);
        assertThat(cluster.network.sentBytes[A][C]).isLessThan(entries * 12_000 * 101 / 100);
    }

    @Test
    void theSecondOfTwoGapsIsRepairedWithoutWaitingForANarrowLinksQueue() {
        cluster.network.bulkBytesPerSecond = 1_000_000;
        cluster.payloadBytes = 1000;
        cluster.runMs(200);
        for (int gap = 0; gap < 2; gap++) {
            cluster.network.dropsBulkTo = C;
            cluster.propose();
            cluster.network.dropsBulkTo = -1;
            cluster.propose();
        }
        long afterGaps = cluster.sequencer(A).lastIndex();
        // These take half a second to cross the link.
        for (int i = 0; i < 500; i++) {
            cluster.propose();
        }

        assertThat(cluster.await(
                        "both repairs", 2000, () -> cluster.sequencer(C).lastIndex() >= afterGaps))
                .isLessThan(200);
    }

    @Test
    void anEntryCostsFewBytesBeyondItsPayload() {
        cluster.startLoad(MS / 5);
        cluster.runMs(10_000);
        long overheadBytes =
                cluster.network.sentBytes[A][C] / cluster.sequencer(A).lastIndex() - cluster.payloadBytes;
        System.out.println("bytes on the far link per entry, beyond the payload: " + overheadBytes);
        assertThat(overheadBytes).isLessThan(30);
    }

    @Test
    void readsAreConfirmedInOneRoundTripAndShareIt() {
        long sentBefore = cluster.network.sentBytes[B][A];
        for (int i = 0; i < 1000; i++) {
            cluster.node(B).read();
        }
        assertThat(cluster.await("the reads", 100, () -> cluster.node(B).confirmedReads == 1000))
                .isLessThan(4);
        assertThat(cluster.network.sentBytes[B][A] - sentBefore).isLessThan(200);
    }

    @Test
    void aPausedLeaderThatWasReplacedConfirmsNothingAndKnowsThatItIsStale() {
        cluster.network.isolate(A);
        cluster.runMs(5);
        cluster.node(A).pause(1000 * MS);
        assertThat(cluster.acceptsWrites()).isTrue();
        cluster.node(A).read();
        cluster.runMs(50);
        assertThat(cluster.node(A).confirmedReads).isZero();
        assertThat(cluster.node(A).contactAgeNs()).isGreaterThan(1000 * MS);
        assertThat(cluster.node(C).contactAgeNs()).isLessThan(60 * MS);

        cluster.network.heal();
        cluster.await("the read", 200, () -> cluster.node(A).confirmedReads == 1);
    }

    private List<Entry> committedOnDisk(int id) {
        List<Entry> entries = new ArrayList<>();
        LogFold fold = new LogFold(0, 0, entries::add);
        cluster.disks[id].records.forEach(write -> fold.accept(ByteBuffer.wrap(write.record())));
        return entries;
    }
}
