package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.cluster.FixSession;
import quickfix.FileStore;
import quickfix.FileStoreFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;

class SequenceStoreTest {
    private static final FixSession SESSION = FixSession.of("venue", "4.4", "V");
    private static final SessionID ID = EngineSettings.idOf(SESSION);
    private static final Bookmark BOOKMARK = new Bookmark(5, 9, new Bookmark.Landmark(7, -77), true);

    @TempDir
    Path folder;

    private final AtomicInteger faults = new AtomicInteger();

    private SequenceStore open() {
        return new SequenceStore(new NumbersFile(folder, ID), faults::incrementAndGet);
    }

    private Path file() {
        return new NumbersFile(folder, ID).path();
    }

    @Test
    void anyDamageMeansAskingForEverything() throws IOException {
        SequenceStore store = open();
        store.setSaved(BOOKMARK);
        store.setNextSenderMsgSeqNum(40);
        assertThat(open().saved()).isEqualTo(BOOKMARK);
        assertThat(open().getNextSenderMsgSeqNum()).isEqualTo(40);
        byte[] whole = Files.readAllBytes(file());
        for (int i = 0; i < whole.length; i++) {
            byte[] flipped = whole.clone();
            flipped[i] ^= 4;
            for (byte[] damaged : new byte[][] {flipped, Arrays.copyOf(whole, i), new byte[i + 1]}) {
                Files.write(file(), damaged);
                assertThat(open().saved()).isEqualTo(Bookmark.UNKNOWN);
            }
        }
        assertThat(faults).hasValue(3 * whole.length);
    }

    @Test
    void aBusySessionSeldomWritesAndStillUsesNoNumberTwice() {
        SequenceStore store = open();
        Set<Integer> written = new HashSet<>();
        for (int sent = 0; sent < 3000; sent++) {
            store.incrNextSenderMsgSeqNum();
            int afterCrash = open().getNextSenderMsgSeqNum();
            assertThat(afterCrash).isGreaterThanOrEqualTo(store.getNextSenderMsgSeqNum());
            written.add(afterCrash);
        }
        store.tick(false);
        store.tick(false);

        assertThat(written).hasSizeLessThan(10);
        assertThat(open().getNextSenderMsgSeqNum()).isEqualTo(3001);
    }

    @Test
    void noReplyOfABusySessionWaitsForTheDiskEvenAfterAStall() {
        SequenceStore store = open();
        IntStream.range(0, 10).forEach(_ -> store.incrNextSenderMsgSeqNum());
        for (int tick = 0; tick < 100; tick++) {
            store.tick(true);
            int onDisk = open().getNextSenderMsgSeqNum();
            IntStream.range(0, tick % 10 < 3 ? 0 : 50).forEach(_ -> store.incrNextSenderMsgSeqNum());
            assertThat(open().getNextSenderMsgSeqNum())
                    .isEqualTo(onDisk)
                    .isGreaterThanOrEqualTo(store.getNextSenderMsgSeqNum());
        }
    }

    @Test
    void aFailedWriteIsCountedAndMadeAgain() throws IOException {
        SequenceStore store = open();
        Files.createDirectory(file());
        store.setSaved(BOOKMARK);
        store.incrNextSenderMsgSeqNum();
        assertThat(faults).hasValue(1);
        Files.delete(file());
        store.flush();
        assertThat(open().saved()).isEqualTo(BOOKMARK);
        assertThat(open().getNextSenderMsgSeqNum()).isEqualTo(2);
    }

    @Test
    void theNumbersOfTheEnginesOwnFilesAreTakenOver() throws IOException {
        SessionSettings settings = new SessionSettings();
        settings.setString(FileStoreFactory.SETTING_FILE_STORE_PATH, folder.toString());
        try (FileStore old = (FileStore) new FileStoreFactory(settings).create(ID)) {
            old.setNextSenderMsgSeqNum(12);
            old.setNextTargetMsgSeqNum(345);
        }
        open().flush();
        assertThat(folder.toFile().list()).containsExactly("V@SHORTFALL.numbers");
        assertThat(open().saved().firstMissing()).isEqualTo(345);
        assertThat(open().getNextSenderMsgSeqNum()).isEqualTo(12);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "58=MsgSeqNum too low, expecting 31 but received 2|; 31",
                "58=Sequence number received lower than expected|789=44|; 44",
                "58=Bad sequence number. Expected: 1, received 9|; 1",
                "58=Seq No too low|; 1000009",
                "58=Logon expected between 8 and 17|; 0"
            })
    void aComplaintAboutTheClustersNumberIsHeeded(String body, int next) {
        FixEnvelope logout = FixEnvelope.of(RawVenue.frame(SESSION, 1, "5", body));
        assertThat(NumberComplaint.remedy(logout, 9).orElse(0)).isEqualTo(next);
    }
}
