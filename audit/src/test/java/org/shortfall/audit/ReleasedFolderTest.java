package org.shortfall.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.consensus.LogFold;
import org.shortfall.model.Tag;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.History;
import org.shortfall.storage.Recovery;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.StorageOptions;

/** Today's code makes of a released version's files what that version did. See the README beside them. */
@ParameterizedClass
@ValueSource(
        strings = {
            "src/test/resources/released/0.1.0",
            "src/test/resources/released/0.2.0",
            "src/test/resources/released/0.3.0",
            "src/test/resources/released/0.4.0",
            "src/test/resources/released/0.5.0",
            "src/test/resources/released/0.5.0-new",
            "src/test/resources/released/version-6",
            "src/test/resources/released/version-6-new",
            "src/test/resources/released/0.6.0",
            "src/test/resources/released/0.6.0-new"
        })
class ReleasedFolderTest {
    private static final int RECOMPUTED_TAGS = 150;

    @Parameter
    Path release;

    @TempDir
    Path data;

    private History history;

    @BeforeEach
    void unpack() throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(release.resolve("data.zip"));
                Stream<Path> files = Files.list(zip.getPath("/"))) {
            for (Path file : files.toList()) {
                Files.copy(file, data.resolve(file.getFileName().toString()));
            }
        }
        history = History.open(FileDisk.readOnly(data), null);
    }

    @Test
    void theJournalGivesTheSameOutcomesAnswersAndStateHashes() throws IOException {
        requireSameLines(Transcript.of(data, 0, 3), released("transcript.txt"));
    }

    @Test
    void eachSnapshotLeadsOnToTheSame() throws IOException {
        List<String> released = released("transcript.txt");
        assertThat(history.snapshots()).hasSizeGreaterThan(1);
        for (SnapshotId snapshot : history.snapshots()) {
            List<String> after = released.stream()
                    .dropWhile(line -> !line.startsWith(snapshot.position() + " "))
                    .skip(1)
                    .dropWhile(line -> line.startsWith(" "))
                    .toList();
            assertThat(after).isNotEmpty();
            requireSameLines(Transcript.of(data, snapshot.position(), 2), after);
        }
    }

    @Test
    void aNodeRecoversAllOfItAndTheRecomputationEqualsTheReleasedExport() throws IOException {
        try (DataFolder folder =
                DataFolder.open(FileDisk.open(data), history.identity(), StorageOptions.DEFAULTS, _ -> {})) {
            SnapshotId newest = folder.snapshots().list().getLast();
            assertThat(folder.snapshots().isIntact(newest)).isTrue();
            LogFold log = new LogFold(newest.index(), newest.term(), _ -> {});
            Recovery recovery =
                    folder.recoverJournal(newest.index(), Runnable::run, record -> log.accept(record.bytes()));
            recovery.journal().close();
            assertThat(recovery.condition()).isEqualTo(Recovery.Condition.CLEAN);
            assertThat(log.hasGap()).isFalse();
        }
        List<String> exported = released("export.csv");
        assertThat(Audit.of(data, null).recompute().accounts())
                .map(it -> it.account() + "," + it.margin().equity() + ","
                        + it.margin().requirement())
                .containsExactlyInAnyOrderElementsOf(exported.subList(1, exported.size()));
    }

    /** A recomputation shares no running totals with a ledger, so it could differ from the release on its own. */
    @Test
    void oldTagsRecomputeToTheReleasedFigures() throws IOException {
        Audit audit = Audit.of(data, null);
        List<String> released = released("transcript.txt");
        int step = released.size() / RECOMPUTED_TAGS;
        for (int line = step; line < released.size(); line += step) {
            String[] words = released.get(line).strip().split(" ", -1);
            if (released.get(line).startsWith(" ")) {
                String body = released.subList(0, line).reversed().stream()
                        .filter(each -> !each.startsWith(" "))
                        .findFirst()
                        .orElseThrow();
                assertThat(audit.recompute(Long.parseLong(body.split(" ", -1)[0]))
                                .accounts())
                        .as(body)
                        .map(it -> List.of(
                                it.account(),
                                it.margin().equity().toString(),
                                it.margin().requirement().toString()))
                        .contains(List.of(words[0], words[1], words[2]));
            }
        }
    }

    @Test
    void positionsHaveTheirEpochsTimesAlsoFromASnapshot() {
        Audit audit = Audit.of(data, null);
        Tag inSnapshot =
                audit.recompute(history.snapshots().getFirst().position()).tag();
        assertThat(inSnapshot.timeNs()).isPositive();
        Tag last = audit.positionAt(inSnapshot.timeNs());
        assertThat(last.epoch()).isEqualTo(inSnapshot.epoch());
        assertThat(audit.recompute(last.position() + 1).tag().epoch()).isEqualTo(inSnapshot.epoch() + 1);
        assertThat(audit.positionAt(inSnapshot.timeNs() - 1).epoch()).isEqualTo(inSnapshot.epoch() - 1);
    }

    private List<String> released(String file) throws IOException {
        return Files.readAllLines(release.resolve(file));
    }

    private static void requireSameLines(List<String> today, List<String> released) {
        for (int line = 0; line < Math.min(today.size(), released.size()); line++) {
            assertThat(today.get(line))
                    .as("after %s", released.subList(Math.max(0, line - 3), line))
                    .isEqualTo(released.get(line));
        }
        assertThat(today).hasSameSizeAs(released);
    }
}
