package org.shortfall.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.storage.TestNode.SMALL;
import static org.shortfall.storage.TestNode.entriesOf;
import static org.shortfall.storage.TestNode.idOf;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
    private final SimulatedDisk disk = TestNode.initialisedDisk(1);
    private final SimulatedDisk archive = new SimulatedDisk(2);

    @Test
    void diskUseIsBoundedAndEveryKeptSnapshotLeadsToThePresent() {
        long budgetBytes = 3_000_000;
        TestNode node = new TestNode(disk, SMALL.withHistoryBytes(budgetBytes));
        node.saveState(42);
        for (int round = 0; round < 200; round++) {
            node.write(8);
            node.snapshot();
            assertThat(disk.usedBytes()).isLessThan(budgetBytes + budgetBytes / 8);
        }
        History history = History.open(disk, null);
        assertThat(history.snapshots()).hasSizeBetween(5, 11);
        for (SnapshotId id : history.snapshots()) {
            assertThat(entriesOf(history.from(id.position()))).hasSize((int) (node.lastIndex - id.index()));
        }
        assertThatThrownBy(() -> history.from(5)).hasMessageContaining("Position 5 is no longer kept");
        assertThat(disk.list()).anyMatch(name -> name.startsWith("spare-"));
        disk.losePower();
        assertThat(new TestNode(disk, SMALL).state).isEqualTo(42);
    }

    @Test
    void byDefaultHistoryTakesNoMoreThanItLeavesFree() {
        assertThat(StorageOptions.DEFAULTS.budgetBytes(0, Long.MAX_VALUE)).isEqualTo(256L << 30);
        assertThat(StorageOptions.DEFAULTS.budgetBytes(30L << 30, 10L << 30)).isEqualTo(20L << 30);
        assertThat(StorageOptions.DEFAULTS.budgetBytes(1L << 30, 1L << 30)).isEqualTo(2L << 30);
        assertThat(StorageOptions.DEFAULTS.withHistoryBytes(30L << 30).budgetBytes(0, 0))
                .isEqualTo(30L << 30);
    }

    @Test
    void nothingIsDroppedUntilTwoSnapshotsCoverIt() {
        TestNode node = new TestNode(disk, SMALL.withHistoryBytes(0));
        node.write(50);
        node.snapshot();
        assertThat(entriesOf(History.open(disk, null).from(0))).hasSize(100);
    }

    @Test
    void damagedSnapshotIsPassedOverForAnOlderOne() {
        TestNode node = new TestNode(disk, SMALL.withHistoryBytes(0));
        work(node, 5);
        disk.flipBit(SnapshotFile.list(disk).getLast().name(), 100);
        Replay replay = History.open(disk, null).from(Long.MAX_VALUE);
        assertThat(replay.snapshot()).isEqualTo(idOf(80));
        assertThat(entriesOf(replay)).endsWith(100L);
    }

    @Test
    void damagedJournalIsNeverTakenForItsEnd() {
        new TestNode(disk, SMALL).write(10);
        disk.flipBit(new Segment(disk, 1).name(), 8L * 5 * Block.BYTES);
        assertThatThrownBy(() -> entriesOf(History.open(disk, null).from(0))).isInstanceOf(DamagedFileException.class);
    }

    @Test
    void archiveAndFolderTogetherHoldEverything() {
        work(new TestNode(disk, SMALL.withArchive(() -> archive)), 20);
        assertThat(entriesOf(History.open(disk, archive).from(0))).hasSize(400);
        History alone = History.open(archive, null);
        assertThat(entriesOf(alone.from(0))).hasSizeBetween(200, 399);
        assertThat(alone.from(1005).snapshot().position()).isBetween(600L, 1005L);
    }

    @Test
    void archiveKeepsItsHistoryWhenTheFolderIsRebuilt() {
        work(new TestNode(disk, SMALL.withArchive(() -> archive)), 20);
        int archived = entriesOf(History.open(archive, null).from(0)).size();
        disk.wipe();
        TestNode rebuilt = new TestNode(disk, SMALL.withArchive(() -> archive));
        rebuilt.installFromPeer(1000);
        work(rebuilt, 20);

        History history = History.open(disk, archive);
        assertThat(entriesOf(history.from(0))).hasSize(archived);
        assertThat(entriesOf(history.from(idOf(1000).position()))).hasSize(400);
    }

    @Test
    void aRestoredFolderBeginsARunThoughTheLastHasNoSnapshotYet() {
        StorageOptions options = SMALL.withHistoryBytes(0).withArchive(() -> archive);
        TestNode node = new TestNode(disk, options);
        node.write(1);
        SimulatedDisk backup = disk.copy();
        work(node, 2);
        assertThat(archive.list())
                .anyMatch(name -> name.contains("journal"))
                .noneMatch(name -> name.contains("snapshot"));
        disk.killProcess();
        var _ = new TestNode(disk, options);
        assertThat(ArchiveRun.list(archive)).hasSize(1);

        disk.restore(backup);
        for (int start = 0; start < 2; start++) {
            var _ = new TestNode(disk, options);
            disk.killProcess();
            assertThat(ArchiveRun.list(archive)).hasSize(2);
        }
        assertThatThrownBy(() -> History.open(archive, null).ofThePresent(_ -> List.of()))
                .hasMessageContaining("a recovery may have lost");
    }

    @ParameterizedTest
    @ValueSource(strings = {"journal-000000000001", "snapshot-20-term-1-position-200"})
    void aFileThatCannotBeReadForAWhileIsArchivedWhenItCan(String name) {
        BadSectorDisk failing = new BadSectorDisk(disk);
        TestNode node = new TestNode(failing, SMALL.withHistoryBytes(0).withArchive(() -> archive));
        List<StorageException> failures = new ArrayList<>();
        node.folder.archiveOn(Runnable::run, _ -> {}, failures::add);
        failing.unreadable.add(name);
        work(node, 5);
        failing.unreadable.clear();
        work(node, 5);

        assertThat(disk.list()).doesNotContain(name);
        History history = History.open(disk, archive);
        assertThat(entriesOf(history.from(0))).hasSize(200);
        assertThat(history.from(200).snapshot()).isEqualTo(idOf(20));
        assertThat(failures).isNotEmpty();
    }

    @Test
    void oneThatStaysSoIsArchivedAsItIsOnceTheDiskNeedsRoom() {
        BadSectorDisk failing = new BadSectorDisk(disk);
        TestNode node = new TestNode(failing, SMALL.withHistoryBytes(0).withArchive(() -> archive));
        node.folder.archiveOn(Runnable::run, _ -> {}, _ -> {});
        failing.unreadable.add("journal-000000000001");
        work(node, 5);
        assertThat(disk.list()).contains("journal-000000000001");

        assertThat(node.folder.dropHistory(Long.MAX_VALUE)).isTrue();
        assertThat(disk.list()).doesNotContain("journal-000000000001");
        assertThat(entriesOf(History.open(disk, archive).from(200))).hasSize(80);
    }

    @Test
    void replayEndsAtAGap() {
        TestNode node = new TestNode(disk, SMALL);
        node.write(1);
        node.installFromPeer(50);
        node.write(1);
        Replay replay = History.open(disk, null).from(100);
        assertThat(replay.next().index()).isEqualTo(1);
        assertThat(replay.next().index()).isEqualTo(2);
        assertThat(replay.next().type()).isEqualTo(JournalRecord.Type.GAP);
        assertThat(replay.next()).isNull();
        assertThat(entriesOf(History.open(disk, null).from(500))).containsExactly(51L, 52L);
    }

    @Test
    void folderOfARunningNodeCanBeRead(@TempDir Path folder) {
        try (TestNode node = new TestNode(FileDisk.open(folder), SMALL.withSegmentBytes(1 << 20))) {
            CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> node.write(300));
            int seen = 0;
            while (seen < 600 && !writing.isCompletedExceptionally()) {
                int now = entriesOf(
                                History.open(FileDisk.readOnly(folder), null).from(0))
                        .size();
                assertThat(now).isGreaterThanOrEqualTo(seen);
                seen = now;
            }
            writing.join();
        }
    }

    private static void work(TestNode node, int snapshots) {
        for (int i = 0; i < snapshots; i++) {
            node.write(10);
            node.snapshot();
        }
    }
}
