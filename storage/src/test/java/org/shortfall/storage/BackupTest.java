package org.shortfall.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.storage.TestNode.SMALL;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.shortfall.storage.Recovery.Condition;
import org.shortfall.storage.identities.IdentityStore;
import org.shortfall.storage.identities.KeyHash;
import org.shortfall.storage.identities.KeyedLog;
import org.shortfall.storage.identities.SegmentFile;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackupTest {
    @TempDir
    Path data;

    @TempDir
    Path copy;

    private TestNode node;

    @BeforeEach
    void start() {
        node = new TestNode(FileDisk.open(data), SMALL);
        node.write(10);
        node.snapshot();
        node.write(10);
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void aRestoredFolderIsDamagedUntilItsNodeHasRecordedThat() {
        backUp();
        for (int start = 0; start < 3; start++) {
            try (TestNode restored = new TestNode(FileDisk.open(copy), SMALL)) {
                assertThat(restored.lastIndex).isEqualTo(40);
                assertThat(restored.recovery.condition()).isEqualTo(start < 2 ? Condition.DAMAGED : Condition.CLEAN);
                if (start == 1) {
                    restored.saveState(1);
                    restored.journal.sync();
                }
            }
        }
    }

    @Test
    void theForksFilesAreCopied() {
        ForkFiles fork = node.folder.forkFiles();
        fork.begin();
        try (SnapshotWriter writer = fork.writeSnapshot(2, 400)) {
            writer.write(new byte[100]);
            writer.publish();
        }
        backUp();
        try (TestNode restored = new TestNode(FileDisk.open(copy), SMALL)) {
            assertThat(restored.folder.forkFiles().names(2)).isNotEmpty().isEqualTo(fork.names(2));
        }
    }

    @Test
    void aDamagedFileOfReportsIsNamed() throws IOException {
        Queue<Runnable> tasks = new ArrayDeque<>();
        IdentityStore store = new IdentityStore(node.folder.fillIndex(), new KeyHash(1, 2), 1, tasks::add, tasks::add);
        KeyedLog log = store.create(7);
        for (byte key = 1; key < 50; key++) {
            log.put(new byte[] {key}, new byte[1000]);
        }
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        store.closeNow();
        String name = SegmentFile.namesIn(node.folder.fillIndex()).getFirst();
        flipBit(data.resolve(DataFolder.FILL_INDEX).resolve(name));
        requireRefusalNaming(name);
    }

    @Test
    void damageInAnOldSegmentOfTheJournalIsNamed() throws IOException {
        String name = Segment.list(FileDisk.open(data)).getFirst().name();
        flipBit(data.resolve(name));
        requireRefusalNaming(name);
    }

    @Test
    void aLinkToNothingIsNamed() throws IOException {
        Path index = Files.createDirectories(data.resolve(DataFolder.FILL_INDEX));
        Files.createSymbolicLink(index.resolve("originals-0-4096"), data.resolve("unmounted"));
        requireRefusalNaming("originals-0-4096");
    }

    private void requireRefusalNaming(String name) {
        assertThatThrownBy(this::backUp).hasMessageContaining(name);
        assertThat(copy.resolve(IdentityFile.NAME)).doesNotExist();
    }

    private static void flipBit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[Block.BYTES + 40] ^= 1;
        Files.write(file, bytes);
    }

    private void backUp() {
        Backup.copy(data, copy, history -> history);
    }
}
