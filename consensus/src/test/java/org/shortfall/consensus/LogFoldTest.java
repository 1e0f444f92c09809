package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.consensus.LogRecord.CommitMark;
import org.shortfall.consensus.LogRecord.HardState;
import org.shortfall.consensus.LogRecord.Reset;

class LogFoldTest {
    private final List<String> committed = new ArrayList<>();

    @Test
    void aStartKeepsNoEntryTwice() {
        SimCluster cluster = new SimCluster(1).started();
        assertThat(cluster.acceptsWrites()).isTrue();
        cluster.runMs(1000);
        StartState start = cluster.disks[SimCluster.A].read();
        int entries = start.committed().size();

        EntryLog log = new EntryLog(start, Settings.of(0, List.of(0, 0, 0), 0));

        assertThat(log.commitIndex()).isPositive().isEqualTo(entries);
        assertThat(start.committed()).isEmpty();
    }

    @Test
    void handsOnOnlyWhatARecordShowsToBeCommitted() {
        LogFold fold = fold(0, 0, entry(1, 1, 0), entry(2, 1, 0), entry(3, 1, 1), entry(4, 1, 1), new CommitMark(2));
        assertThat(committed).containsExactly("1@1", "2@1");
        assertThat(fold.uncommitted()).extracting(Entry::index).containsExactly(3L, 4L);
    }

    @Test
    void anEntryReplacesThoseAtAndAfterItsIndex() {
        LogFold fold = fold(0, 0, entry(1, 1, 0), entry(2, 1, 0), entry(3, 1, 0), entry(2, 2, 0), new CommitMark(2));
        assertThat(committed).containsExactly("1@1", "2@2");
        assertThat(fold.uncommitted()).isEmpty();
    }

    @Test
    void startsAfterTheSnapshotWhereverTheOldestSegmentBegins() {
        assertThat(fold(5, 1, entry(4, 1, 3), entry(5, 1, 4), entry(6, 1, 6)).needsReset())
                .isFalse();
        assertThat(fold(5, 1, entry(6, 1, 6)).needsReset()).isFalse();
        assertThat(committed).containsExactly("6@1", "6@1");
    }

    @Test
    void dropsATailThatDivergesFromAnInstalledSnapshot() {
        LogFold fold = fold(5, 3, entry(5, 1, 4), entry(6, 1, 4));
        assertThat(fold.uncommitted()).isEmpty();
        assertThat(fold.needsReset()).isTrue();
        assertThat(fold.damaged()).isFalse();

        fold(5, 3, entry(5, 1, 4), entry(6, 1, 4), new Reset(5), entry(6, 3, 6));
        assertThat(committed).containsExactly("6@3");
    }

    @Test
    void aMissingSnapshotIsDamage() {
        assertThat(fold(0, 0, entry(6, 1, 6)).damaged()).isTrue();
        assertThat(fold(0, 0, entry(1, 1, 0), new Reset(5), entry(6, 1, 6)).hasGap())
                .isTrue();
        assertThat(committed).isEmpty();
    }

    @Test
    void theLatestHardStateCounts() {
        assertThat(fold(0, 0, new HardState(3, true)).damaged()).isTrue();
        LogFold fold = fold(0, 0, new HardState(3, true), new HardState(4, false));
        assertThat(fold.damaged()).isFalse();
        assertThat(fold.term()).isEqualTo(4);
    }

    private LogFold fold(long snapshotIndex, long snapshotTerm, LogRecord... records) {
        LogFold fold =
                new LogFold(snapshotIndex, snapshotTerm, entry -> committed.add(entry.index() + "@" + entry.term()));
        for (LogRecord record : records) {
            fold.accept(ByteBuffer.wrap(record.encode()));
        }
        return fold;
    }

    private static LogRecord entry(long index, long term, long commitIndex) {
        return new LogRecord.Appended(new Entry(index, term, new byte[0]), commitIndex);
    }
}
