package org.shortfall.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.storage.TestNode.SMALL;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** If these fail, the format has changed: it needs a new version, and a new golden folder beside the old. */
class GoldenFilesTest {
    private static final Path GOLDEN = Path.of("src/test/resources/format-1");

    @Test
    void goldenFolderIsRead() {
        History history = History.open(FileDisk.readOnly(GOLDEN), null);
        assertThat(history.identity()).isEqualTo(TestNode.IDENTITY);
        assertThat(TestNode.entriesOf(history.from(0))).containsExactly(1L, 2L);
        assertThat(TestNode.entriesOf(history.from(Long.MAX_VALUE))).containsExactly(6L, 7L);
        assertThat(TestNode.readAll(history.from(50).readSnapshot())).isEqualTo(TestNode.snapshotBytes(5));
    }

    @Test
    void sameStepsWriteTheSameBytes(@TempDir Path folder) {
        try (TestNode node = new TestNode(FileDisk.open(folder), SMALL.withSegmentBytes(4 * Block.BYTES))) {
            node.saveState(3);
            node.write(1);
            node.installFromPeer(5);
            node.journal.appendNote();
            node.write(1);
        }
        List<String> names = FileDisk.readOnly(GOLDEN).list();
        assertThat(FileDisk.readOnly(folder).list()).isEqualTo(names);
        for (String name : names) {
            assertThat(folder.resolve(name)).hasSameBinaryContentAs(GOLDEN.resolve(name));
        }
    }
}
