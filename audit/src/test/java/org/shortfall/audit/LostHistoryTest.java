package org.shortfall.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.cash;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.model.GapDismissal;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.Restoration;
import org.shortfall.protocol.service.AccountAt;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.StorageException;
import org.shortfall.storage.StorageOptions;

/** An archive has a run in which each input paid in 1. The node's present folder is a later one. */
class LostHistoryTest {
    private static final Body OPENING = new Records(0, List.of(account("A", 0)));
    private static final int INPUTS = 100;

    @TempDir
    Path archive;

    @TempDir
    Path data;

    @BeforeEach
    void fillArchive(@TempDir Path old) {
        try (NodeFiles files = new NodeFiles(
                old, StorageOptions.DEFAULTS.withHistoryBytes(0).withArchive(() -> FileDisk.open(archive)))) {
            files.commit(OPENING);
            for (int number = 1; number <= INPUTS; number++) {
                files.commit(payment(number, 1));
                if (number % 10 == 0) {
                    files.snapshot();
                }
            }
        }
    }

    @Test
    void theNodesOwnFolderSpeaksForItsPositions() {
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            files.commit(OPENING);
            for (int number = 1; number <= 30; number++) {
                files.commit(payment(number, 2));
            }
        }
        requireEquity(26, "50");
    }

    @Test
    void aNodeThatWasRebuiltInARecoveryDoesNotAnswerFromItsOldRun() {
        rebuild(true);
        assertThatThrownBy(() -> requireEquity(26, "50"))
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("ask another site");
    }

    @Test
    void aNodeThatWasOnlyReplacedStillDoes() {
        rebuild(false);
        requireEquity(26, "25");
    }

    @Test
    void positionsBetweenItsOldRunAndItsNewFolderAreLeftToAnotherSite() {
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            files.miss(OPENING);
            for (int number = 1; number <= 2 * INPUTS; number++) {
                files.miss(payment(number, 1));
            }
            files.catchUpFromPeer();
        }
        assertThatThrownBy(() -> requireEquity(INPUTS + 51, "150"))
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("ask another site");
    }

    @Test
    void snapshotsThatARecoveryLostAreNotTakenForTheNewJournals(@TempDir Path early, @TempDir Path old) {
        StorageOptions options = StorageOptions.DEFAULTS.withHistoryBytes(0).withArchive(() -> FileDisk.open(early));
        try (NodeFiles files = new NodeFiles(old, options)) {
            files.commit(OPENING);
            for (int number = 1; number <= 3; number++) {
                files.commit(payment(number, 1));
                files.snapshot();
            }
        }
        try (NodeFiles files = new NodeFiles(data, options)) {
            files.openArchive();
            files.commit(OPENING);
            for (int number = 1; number <= 5; number++) {
                files.commit(payment(number, 2));
            }
            files.snapshot();
        }
        archive = early;
        requireEquity(2, "2");
        requireEquity(4, "6");
    }

    @Test
    void anArchiveByItselfDoesNotAnswerFromARunThatItsNodeHasLeft() {
        assertThat(Audit.of(archive, null).recompute(26).accounts()).hasSize(1);
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS.withArchive(() -> FileDisk.open(archive)))) {
            files.openArchive();
        }
        assertThatThrownBy(() -> Audit.of(archive, null).recompute(26))
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("a recovery may have lost");
    }

    @Test
    void theLastPositionThatARecoveryKeptIsFromBeforeIt() {
        long dismissed;
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            files.commit(OPENING);
            files.commit(payment(1, 2));
            files.commit(new Restoration(1_800_000_000));
            dismissed = files.commit(new Records(9, List.of(new GapDismissal(GapDismissal.RECOVERY, "kim", "done"))));
        }
        List<String> marks = new ArrayList<>();
        Audit audit = Audit.of(data, null).whenRecovering(() -> marks.add("recovered"));
        String account = audit.recompute(1).accounts().getFirst().account();

        var _ = audit.asOf(List.of(new AccountAt(account, 2), new AccountAt(account, dismissed)));
        assertThat(marks).isEmpty();
        var _ = audit.asOf(List.of(new AccountAt(account, dismissed - 1)));
        assertThat(marks).isNotEmpty();
    }

    @Test
    void aPositionThatARecoveryLostIsRefusedAndItsNeighboursAreAnswered() {
        long after;
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            files.commit(OPENING);
            files.commit(payment(1, 2));
            files.commit(new Restoration(1_800_000_000));
            after = files.commit(payment(2, 2));
        }

        requireEquity(2, "2");
        requireEquity(after - 1, "2");
        requireEquity(after, "4");
        assertThatThrownBy(() -> requireEquity(3, "2"))
                .isInstanceOf(StorageException.class)
                .hasMessage("a recovery lost position 3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsDroppedWhileTheArchiveIsNotMounted(boolean leavesFolder, @TempDir Path mounts) throws IOException {
        archive = mounts.resolve("archive");
        Path away = mounts.resolve("away");
        StorageOptions options = StorageOptions.DEFAULTS.withHistoryBytes(0).withArchive(() -> FileDisk.open(archive));
        List<StorageException> failures = new ArrayList<>();
        try (NodeFiles files = new NodeFiles(data, options)) {
            files.openArchive(failures::add);
            files.commit(OPENING);
            Files.move(archive, away);
            if (leavesFolder) {
                Files.createDirectory(archive);
            }
            for (int number = 1; number <= INPUTS; number++) {
                files.commit(payment(number, 2));
                if (number == 75) {
                    Files.move(archive, mounts.resolve("hidden"));
                    Files.move(away, archive);
                } else if (number % 10 == 0) {
                    files.snapshot();
                }
            }
        }

        requireEquity(2, "2");
        assertThat(failures).isNotEmpty().allMatch(failure -> failure.toString().contains("mount it"));
    }

    @Test
    @ExpectedToFail(
            value = "Nothing tells a folder that has never opened its archive from one whose archive is new",
            withExceptions = AssertionError.class)
    void norIfItWasNotMountedAtTheFoldersFirstStart(@TempDir Path mountPoint) {
        try (NodeFiles files = new NodeFiles(
                data, StorageOptions.DEFAULTS.withHistoryBytes(0).withArchive(() -> FileDisk.open(mountPoint)))) {
            List<StorageException> failures = new ArrayList<>();
            files.openArchive(failures::add);
            files.commit(OPENING);
            files.snapshot();

            assertThat(failures).isNotEmpty();
        }
    }

    private void rebuild(boolean inRecovery) {
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            files.miss(OPENING);
            if (inRecovery) {
                files.miss(new Restoration(7));
            }
            for (int number = 1; number <= 50; number++) {
                files.miss(payment(number, inRecovery ? 2 : 1));
            }
            files.catchUpFromPeer();
        }
    }

    private void requireEquity(long position, String expected) {
        assertThat(Audit.of(data, archive)
                        .recompute(position)
                        .accounts()
                        .getFirst()
                        .margin()
                        .equity())
                .isEqualByComparingTo(expected);
    }

    private static Body payment(int number, int amount) {
        return new Records(number, List.of(cash(number, "A", amount, "USD")));
    }
}
