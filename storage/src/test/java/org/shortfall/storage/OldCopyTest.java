package org.shortfall.storage;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.shortfall.storage.TestNode.SMALL;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.storage.Recovery.Condition;

/** Copies of a data folder that this release's `backup` did not make. */
class OldCopyTest {
    @TempDir
    Path data;

    @TempDir
    Path copy;

    @TempDir
    Path machine;

    @TempDir
    Path newMachine;

    @BeforeEach
    void initialise() {
        DataFolder.initialise(FileDisk.open(data), TestNode.IDENTITY);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void aCopyOfARunningNodeIsDamagedOnceThatHasSavedMore(int groups) throws IOException {
        try (TestNode node = start(data, machine)) {
            node.write(3);
            copyFiles(data, copy);
            node.write(groups);
        }
        requireDamagedUntilRecorded(machine, false);
    }

    @Test
    void soIsACopyOfAStoppedNodeAfterItsFolderWasRebuiltShorter() throws IOException {
        run(data, machine, 30);
        copyFiles(data, copy);
        Files.delete(data.resolve(IdentityFile.NAME));
        try (TestNode rebuilt = start(data, machine)) {
            assertThat(rebuilt.recovery.condition()).isEqualTo(Condition.CLEAN);
            rebuilt.write(1);
        }
        requireDamagedUntilRecorded(machine, false);
    }

    @Test
    void aCopyFromBeforeTheUpgradeIsUntraced() throws IOException {
        try (TestNode old = new TestNode(FileDisk.open(data), SMALL)) {
            old.write(3);
        }
        copyFiles(data, copy);
        assertThat(run(data, machine, 1)).isEqualTo(Condition.CLEAN);
        requireDamagedUntilRecorded(machine, true);
    }

    @Test
    void anEarlierReleasesBackupIsKnownOnANewMachine() throws IOException {
        run(data, machine, 3);
        Backup.copy(data, copy, history -> history);
        Files.delete(copy.resolve("backup"));
        requireDamagedUntilRecorded(newMachine, true);
    }

    @Test
    void aFolderThatIsMovedWithItsNoteToAnotherMachineAndBackIsSound() throws IOException {
        run(data, machine, 3);
        copyFiles(data, copy);
        copyFiles(machine, newMachine);
        Files.delete(copy.resolve("lock"));
        assertThat(run(copy, newMachine, 3)).isEqualTo(Condition.CLEAN);
        Files.copy(newMachine.resolve("a1.high-water"), machine.resolve("a1.high-water"), REPLACE_EXISTING);
        assertThat(run(copy, machine, 3)).isEqualTo(Condition.CLEAN);
    }

    @Test
    void aNoteThatIsWhollyGarbledIsLost() throws IOException {
        run(data, machine, 3);
        copyFiles(data, copy);
        run(data, machine, 3);
        Files.writeString(machine.resolve("a1.high-water"), "x".repeat(28));
        requireDamagedUntilRecorded(machine, false);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void oneBadPageOfTheNoteHidesNoCopy(int page) throws IOException {
        try (TestNode node = start(data, machine)) {
            node.write(3);
            copyFiles(data, copy);
            node.write(1);
        }
        garble(page);
        requireDamagedUntilRecorded(machine, false);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void norDoTwoBadPages(int soundPage) throws IOException {
        try (TestNode node = start(data, machine)) {
            node.write(3);
            copyFiles(data, copy);
            node.write(1);
        }
        garble((soundPage + 1) % 3, (soundPage + 2) % 3);
        requireDamagedUntilRecorded(machine, false);
    }

    @Test
    void whatAPowerCutCanGarbleHidesNoCopyFromAnEarlierStart() throws IOException {
        run(data, machine, 3);
        copyFiles(data, copy);
        run(data, machine, 3);
        garble(0, 1);
        requireDamagedUntilRecorded(machine, false);
    }

    @Test
    void aStartThatEndsBeforeItHasAnIdLeavesTheNoteAsItWas() throws IOException {
        try (TestNode node = start(data, machine)) {
            node.write(3);
            copyFiles(data, copy);
            node.write(1);
        }
        Disk folder = FileDisk.open(data);
        Disk dying = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("rename")) {
                        throw new IllegalStateException("killed");
                    }
                    return method.invoke(folder, arguments);
                });
        try (HighWater note = new HighWater(dying, FileDisk.open(machine), TestNode.IDENTITY)) {
            assertThat(catchThrowable(note::begin)).hasMessage("killed");
        }
        requireDamagedUntilRecorded(machine, false);
    }

    private void garble(int... pages) {
        try (DiskFile note = FileDisk.open(machine).open("a1.high-water")) {
            for (int page : pages) {
                note.write(Block.offsetOf(page), ByteBuffer.allocate(Long.BYTES));
            }
        }
    }

    @Test
    void aNoteThatIsPartlyDamagedStopsNothing() {
        run(data, machine, 3);
        for (int[] pages : new int[][] {{0}, {1}, {2}, {0, 1}}) {
            garble(pages);
            assertThat(run(data, machine, 3)).isEqualTo(Condition.CLEAN);
        }
    }

    @Test
    void aNodeThatCannotOpenItsNoteDoesNotStart() throws IOException {
        run(data, machine, 3);
        Files.createDirectory(newMachine.resolve("a1.high-water"));

        assertThat(catchThrowable(() -> run(data, newMachine, 0)))
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("must be able to read and write a1.high-water");
    }

    @Test
    void onlyAFolderThatRanWithNoNoteIsFromAnOldRelease(@TempDir Path backup) {
        assertThat(OldRelease.lastRan(FileDisk.open(data))).isFalse();
        try (TestNode old = new TestNode(FileDisk.open(data), SMALL)) {
            old.write(3);
        }
        assertThat(OldRelease.lastRan(FileDisk.open(data))).isTrue();

        run(data, machine, 1);
        Backup.copy(data, backup, history -> history);
        assertThat(OldRelease.lastRan(FileDisk.open(data))).isFalse();
        assertThat(OldRelease.lastRan(FileDisk.open(backup))).isFalse();
    }

    @Test
    void anotherToolsOldCopyIsKnownOnANewMachine() throws IOException {
        run(data, machine, 3);
        copyFiles(data, copy);
        run(data, machine, 3);
        requireDamagedUntilRecorded(newMachine, false);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void andOnAMachineWhereTheNodeHasBegunAgainWithAnEmptyFolder(int startsBefore, @TempDir Path empty)
            throws IOException {
        for (int start = 0; start < startsBefore; start++) {
            run(data, machine, 3);
        }
        copyFiles(data, copy);
        run(empty, newMachine, 1);
        requireDamagedUntilRecorded(newMachine, false);
    }

    @Test
    void aPowerCutAtAnyStepOfAStartLeavesTheFolderSound() {
        for (int startsBefore = 0; startsBefore < 2; startsBefore++) {
            for (int steps = 0; steps < 60; steps++) {
                SimulatedDisk disk = new SimulatedDisk(steps);
                DataFolder.initialise(disk.subfolder("data"), TestNode.IDENTITY);
                for (int start = 0; start < startsBefore; start++) {
                    try (TestNode node = new TestNode(disk.subfolder("data"), SMALL, disk)) {
                        node.write(3);
                    }
                }
                disk.crashAfter(steps);
                var _ = catchThrowable(() -> new TestNode(disk.subfolder("data"), SMALL, disk));
                disk.losePower();
                try (TestNode node = new TestNode(disk.subfolder("data"), SMALL, disk)) {
                    assertThat(node.recovery.condition()).as("step %d", steps).isNotEqualTo(Condition.DAMAGED);
                }
            }
        }
    }

    @Test
    void anOldCopyIsKnownIfItsFirstStartThereWasCutShort() throws IOException {
        run(data, machine, 3);
        copyFiles(data, copy);
        try (DataFolder folder = DataFolder.open(FileDisk.open(copy), TestNode.IDENTITY, SMALL, _ -> {})) {
            folder.keepHighWaterIn(FileDisk.open(newMachine));
        }
        requireDamagedUntilRecorded(newMachine, false);
    }

    @Test
    @ExpectedToFail(
            value = "An old image of a whole machine has the same bytes as a machine that lost its power then",
            withExceptions = AssertionError.class)
    void anOldCopyThatComesWithItsNoteIsKnown() throws IOException {
        run(data, machine, 3);
        copyFiles(data, copy);
        copyFiles(machine, newMachine);
        run(data, machine, 3);
        assertThat(run(copy, newMachine, 0)).isEqualTo(Condition.DAMAGED);
    }

    private void requireDamagedUntilRecorded(Path host, boolean untraced) {
        assertThat(run(copy, host, 0)).isEqualTo(Condition.DAMAGED);
        try (TestNode node = start(copy, host)) {
            assertThat(node.recovery.condition()).isEqualTo(Condition.DAMAGED);
            assertThat(node.folder.isUntraced()).isEqualTo(untraced);
            node.saveState(1);
        }
        assertThat(run(copy, host, 1)).isEqualTo(Condition.CLEAN);
    }

    private static Condition run(Path folder, Path host, int groups) {
        try (TestNode node = start(folder, host)) {
            node.write(groups);
            return node.recovery.condition();
        }
    }

    private static TestNode start(Path folder, Path host) {
        return new TestNode(FileDisk.open(folder), SMALL, FileDisk.open(host));
    }

    private static void copyFiles(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.list(from)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.copy(file, to.resolve(file.getFileName()));
            }
        }
    }
}
