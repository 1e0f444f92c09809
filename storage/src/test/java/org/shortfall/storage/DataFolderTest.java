package org.shortfall.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.storage.TestNode.IDENTITY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    @TempDir
    Path root;

    @Test
    void missingFolderStaysRebuiltAcrossRestarts() {
        for (int start = 0; start < 2; start++) {
            try (DataFolder folder = open(IDENTITY)) {
                assertThat(folder.origin()).isEqualTo(Origin.REBUILT);
            }
        }
    }

    @Test
    void initialisedFolderIsSmallAndIsNotInitialisedTwice() throws IOException {
        DataFolder.initialise(disk(), IDENTITY);
        assertThatThrownBy(() -> DataFolder.initialise(disk(), IDENTITY)).hasMessageContaining("already holds");
        try (DataFolder folder = open(IDENTITY)) {
            assertThat(folder.origin()).isEqualTo(Origin.INITIALISED);
        }
        assertThat(Files.size(root.resolve("data/a1/journal-000000000001"))).isEqualTo(256 * 1024);
    }

    @Test
    void anotherNodesFolderIsRefused() {
        DataFolder.initialise(disk(), IDENTITY);
        assertThatThrownBy(() -> open(new FolderIdentity("other", 1, "a1"))).hasMessageContaining("cluster-1");
        assertThatThrownBy(() -> open(new FolderIdentity("cluster-1", 1, "b1")))
                .hasMessageContaining("belongs to node a1");
        open(IDENTITY).close();
    }

    @Test
    void aChildsFolderCanBeMadeAgainAfterAKillAtAnyStep() {
        for (int steps = 0; ; steps++) {
            SimulatedDisk disk = new SimulatedDisk(steps);
            disk.crashAfter(steps);
            try {
                makeAndAbandonChild(disk);
                assertThat(steps).isPositive();
                return;
            } catch (SimulatedDisk.Crash _) {
                disk.killProcess();
            }
            if (!disk.exists(IdentityFile.NAME) || IdentityFile.read(disk).origin() == Origin.FORKING) {
                makeAndAbandonChild(disk);
            }
            try (DataFolder folder = DataFolder.open(disk, IDENTITY, StorageOptions.DEFAULTS, _ -> {})) {
                assertThat(folder.origin()).isEqualTo(Origin.REBUILT);
                assertThat(Segment.list(disk)).hasSize(1);
            }
        }
    }

    private static void makeAndAbandonChild(Disk disk) {
        ChildFolder.initialise(disk, IDENTITY);
        try (ChildFolder child = ChildFolder.open(disk, IDENTITY).orElseThrow()) {
            child.abandon();
        }
    }

    @Test
    void folderInUseIsRefused() {
        try (DataFolder _ = open(IDENTITY)) {
            assertThatThrownBy(() -> open(IDENTITY)).hasMessageContaining("in use");
        }
    }

    @Test
    void dataWithADamagedOrMissingIdentityIsNeverInitialised() throws IOException {
        DataFolder.initialise(disk(), IDENTITY);
        Path identity = root.resolve("data/a1/identity");
        Files.writeString(identity, Files.readString(identity).replace("a1", "a3"));
        assertThatThrownBy(() -> DataFolder.initialise(disk(), IDENTITY)).hasMessageContaining("is damaged");
        Files.delete(identity);
        assertThatThrownBy(() -> DataFolder.initialise(disk(), IDENTITY)).hasMessageContaining("no identity file");
    }

    @Test
    void aFolderStaysLockedWhileItIsSetAsideAndItsSubfoldersStay() throws IOException {
        Path fix = Files.createDirectories(root.resolve("data/a1/fix"));
        try (DataFolder folder = open(IDENTITY)) {
            folder.condemnAsDiverged();
            assertThatThrownBy(() -> open(IDENTITY)).hasMessageContaining("in use");
        }
        open(IDENTITY).close();
        assertThat(fix).isDirectory();
        assertThat(root.resolve("data/a1/lock")).exists();
        assertThat(disk().subfolder("diverged").list()).containsExactly("identity", "journal-000000000001");
    }

    private DataFolder open(FolderIdentity identity) {
        return DataFolder.open(disk(), identity, StorageOptions.DEFAULTS, _ -> {});
    }

    private Disk disk() {
        return FileDisk.open(root.resolve("data/a1"));
    }
}
