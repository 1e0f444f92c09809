package org.shortfall.audit;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.ledger.Inputs.account;
import static org.shortfall.ledger.Inputs.cash;
import static org.shortfall.ledger.Inputs.epoch;
import static org.shortfall.ledger.Inputs.fill;
import static org.shortfall.ledger.Inputs.instrument;
import static org.shortfall.ledger.Inputs.longRate;
import static org.shortfall.ledger.Inputs.stock;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.ledger.Census;
import org.shortfall.ledger.Executions;
import org.shortfall.ledger.PlainShard;
import org.shortfall.ledger.RandomJournal;
import org.shortfall.ledger.TaggedValuation;
import org.shortfall.model.Input;
import org.shortfall.model.Kind;
import org.shortfall.model.Margin;
import org.shortfall.model.Movement;
import org.shortfall.model.Stated;
import org.shortfall.model.Tag;
import org.shortfall.protocol.EntryTime;
import org.shortfall.protocol.Records;
import org.shortfall.protocol.service.AccountAt;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.StorageException;
import org.shortfall.storage.StorageOptions;

class AuditTest {
    @TempDir
    Path data;

    @TempDir
    Path archive;

    private long requests;

    private Records records(Input... inputs) {
        return new Records(++requests, Stream.of(inputs).map(Stated::asEdit).toList());
    }

    /** Writes a random journal with a snapshot every 40 bodies, and returns what it should come to. */
    private PlainShard write(long seed, StorageOptions options) {
        List<RandomJournal.Item> journal = RandomJournal.of(seed, 200);
        try (NodeFiles files = new NodeFiles(data, options)) {
            for (int i = 0; i < journal.size(); i++) {
                if (i % 17 == 3) {
                    files.abandon(records(account("A", 1_000_000)));
                }
                files.commit(journal.get(i).body());
                if (i % 40 == 30) {
                    files.snapshot();
                }
            }
        }
        return new PlainShard(journal);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyAccountAtEveryPositionEqualsThePlainModel(long seed) {
        PlainShard model = write(seed, StorageOptions.DEFAULTS);
        List<AccountAt> wanted = new ArrayList<>();
        for (int position = 0; position < model.marginsAt.size(); position++) {
            for (String account : RandomJournal.ACCOUNTS.subList(0, 6)) {
                wanted.add(new AccountAt(account, position));
            }
        }
        Collections.shuffle(wanted, new Random(seed));
        Audit audit = Audit.of(data, null);

        List<TaggedValuation> answers = audit.asOf(wanted);

        for (int i = 0; i < wanted.size(); i++) {
            Margin expected = model.marginsAt
                    .get((int) wanted.get(i).position())
                    .get(wanted.get(i).account());
            assertThat(answers.get(i) == null ? null : answers.get(i).margin()).isEqualTo(expected);
        }
        assertThat(margins(audit.recompute())).isEqualTo(model.marginsAt.getLast());
        for (int epoch = 0; epoch < model.epochPositions.size(); epoch += 7) {
            int position = model.epochPositions.get(epoch);
            Census census = audit.recompute(position);
            assertThat(census.tag()).isEqualTo(new Tag(1, position, epoch));
            assertThat(margins(census)).isEqualTo(model.marginsAt.get(position));
        }
    }

    @Test
    void aCorrectionOfAFillInTheSnapshotIsRecomputedAndCountsAsATrade() {
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            files.commit(records(stock("ACME", 50), account("A", 0), Executions.execution("T", "ACME", 100, 49)));
            files.snapshot();
            files.commit(records(Executions.correction("C", "T", 80, 47, 9), Executions.bust("B", "C")));
        }
        Audit audit = Audit.of(data, null);

        assertThat(margins(audit.recompute(4)).get("A").equity()).isEqualByComparingTo("240");
        assertThat(margins(audit.recompute()).get("A").requirement()).isZero();
        assertThat(audit.why("A", 3, 4).trades().equity()).isEqualByComparingTo("140");
        assertThat(audit.why("A", 3, 5).trades().equity()).isEqualByComparingTo("-100");
    }

    @Test
    void aJournalThatGrowsDenserStillLeavesAWaypointNearTheQuestion() {
        long position = 0;
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            files.commit(records(account("A", 0)));
            files.snapshot();
            for (int sequence = 1; sequence <= 200; sequence++) {
                for (int entry = 0; sequence > 180 && entry < 100; entry++) {
                    files.commit(new EntryTime(SECONDS.toNanos(sequence)));
                }
                position = files.commit(records(cash(sequence, "A", 1, "USD")));
            }
        }
        Audit plain = Audit.of(data, null);
        KeptReplay kept = new KeptReplay(() -> true, 5000);
        List<AccountAt> wanted = List.of(new AccountAt("A", position));

        assertThat(plain.keeping(kept).asOf(wanted)).isEqualTo(plain.asOf(wanted));
        assertThat(kept.waypoint().orElseThrow().tag().position()).isGreaterThan(position - 10);
        assertThat(plain.keeping(kept).asOf(wanted)).isEqualTo(plain.asOf(wanted));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextQuestionNearbyReplaysOnlyALittle(boolean isSnapshotDamaged) throws IOException {
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            files.commit(new EntryTime(SECONDS.toNanos(1)));
            files.commit(records(account("A", 0), account("B", 0)));
            files.snapshot();
            for (int position = 3; position <= 400; position++) {
                files.commit(new EntryTime(SECONDS.toNanos(position)));
                files.commit(records(cash(position, position % 2 == 0 ? "A" : "B", 1, "USD")));
                if (isSnapshotDamaged && position == 100) {
                    files.snapshot();
                }
            }
        }
        if (isSnapshotDamaged) {
            Files.writeString(
                    data.resolve(
                            firstWith("position-100", FileDisk.readOnly(data).list())),
                    "x".repeat(100));
        }
        Audit plain = Audit.of(data, null);
        KeptReplay kept = new KeptReplay(() -> true, 3000);
        Audit audit = plain.keeping(kept);

        assertThat(audit.positionAt(SECONDS.toNanos(380), 0).position()).isEqualTo(380);
        Waypoint first = kept.waypoint().orElseThrow();
        assertThat(first.tag().position()).isBetween(300L, 375L);
        for (int position : new int[] {380, 376, 383, (int) first.tag().position()}) {
            List<AccountAt> wanted = List.of(new AccountAt(position % 2 == 0 ? "A" : "B", position));
            assertThat(audit.asOf(wanted)).isEqualTo(plain.asOf(wanted));
            assertThat(audit.positionAt(SECONDS.toNanos(position), 0))
                    .isEqualTo(plain.positionAt(SECONDS.toNanos(position)));
            assertThat(kept.waypoint())
                    .as("a replay from the snapshot would have replaced it")
                    .containsSame(first);
        }
    }

    @Test
    void droppedHistoryIsReadFromTheArchive() {
        PlainShard model =
                write(4, StorageOptions.DEFAULTS.withHistoryBytes(0).withArchive(() -> FileDisk.open(archive)));

        assertThatThrownBy(() -> Audit.of(data, null).recompute(40))
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("no longer kept");
        assertThat(margins(Audit.of(data, archive).recompute(40))).isEqualTo(model.marginsAt.get(40));
        assertThat(margins(Audit.of(archive, null).recompute(40))).isEqualTo(model.marginsAt.get(40));
    }

    @Test
    void historyReachesBackOnlyToItsNewestGap() {
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            files.commit(new EntryTime(SECONDS.toNanos(1)));
            files.commit(records(cash(1, "A", 1, "USD")));
            assertThat(Audit.of(data, null).isWhole()).isTrue();
            files.miss(new EntryTime(SECONDS.toNanos(9)));
            files.miss(records(cash(2, "A", 1, "USD")));
            files.catchUpFromPeer();
        }
        assertThat(Audit.of(data, null).isWhole()).isFalse();
        assertThat(Audit.of(data, null).earliestTimeNs()).isEqualTo(SECONDS.toNanos(9));
    }

    @Test
    void aTimeFindsTheLastPositionJournaledByThenFromWhicheverSnapshot() {
        long second = 1_000_000_000;
        try (NodeFiles files = new NodeFiles(
                data, StorageOptions.DEFAULTS.withHistoryBytes(0).withArchive(() -> FileDisk.open(archive)))) {
            for (int i = 1; i <= 90; i++) {
                // Position 62 comes from a new leader, whose clock is five seconds slow.
                files.commit(new EntryTime((i == 62 ? 57 : i) * second));
                files.commit(records(cash(i, "A", 1, "USD")));
                if (i % 20 == 0) {
                    files.snapshot();
                }
            }
        }
        Audit audit = Audit.of(data, archive);
        assertThat(Stream.of(0, 1, 19, 20, 21, 59, 61, 62, 63, 89)
                        .map(at -> audit.positionAt(at * second).position()))
                .containsExactly(0L, 1L, 19L, 20L, 21L, 59L, 62L, 62L, 63L, 89L);
        assertThat(audit.recompute(62).tag().timeNs()).isEqualTo(61 * second);
        assertThat(audit.earliestTimeNs()).isEqualTo(second);

        Audit recent = Audit.of(data, null);
        assertThat(recent.earliestTimeNs()).isEqualTo(60 * second);
        assertThatThrownBy(() -> recent.positionAt(59 * second))
                .hasMessageContaining("starts at 1970-01-01T00:01:00.000000Z");
    }

    /** The wrong stretch lies between two snapshots, or holds one. */
    @ParameterizedTest
    @CsvSource({"28800,25,27", "28800,38,43", "-28800,25,27", "-28800,38,43", "200,5,6", "-200,78,78", "-200,79,81"})
    void aTimeOnEitherSideOfAWrongClockFindsItsPositionOrNamesItAsOneOfTwo(long errorS, int firstWrong, int lastWrong) {
        Audit audit = journalDated(i -> 100_000 + i + (i >= firstWrong && i <= lastWrong ? errorS : 0));
        for (int i = 1; i < 90; i++) {
            long timeNs = SECONDS.toNanos(100_000 + i);
            if (errorS > 0 ? i < firstWrong - 1 : i > lastWrong) {
                assertThat(audit.positionAt(timeNs).position()).isEqualTo(i);
            } else if (i < firstWrong - 1 || i > lastWrong) {
                assertThatThrownBy(() -> audit.positionAt(timeNs))
                        .hasMessageContaining(
                                "positions " + (errorS > 0 ? List.of(firstWrong - 1, i) : List.of(i, lastWrong)));
            }
        }
    }

    /** No snapshot is earlier than the one before it, so their times don't show the step. */
    @Test
    void aStepBackIsFoundBetweenAnyTwoSnapshots() {
        Audit audit = journalDated(i -> 10L * i - (i > 38 ? 100 : 0));
        assertThatThrownBy(() -> audit.positionAt(SECONDS.toNanos(350))).hasMessageContaining("positions [35, 45]");
        assertThat(audit.positionAt(SECONDS.toNanos(250)).position()).isEqualTo(25);
    }

    @Test
    void anIdleTimeLongAfterAStepBackFindsItsPosition() {
        Audit audit = journalDated(i -> 10L * i - (i > 18 ? 100 : 0) + (i > 70 ? 3_600 : 0));
        assertThat(audit.positionAt(SECONDS.toNanos(2_000)).position()).isEqualTo(70);
    }

    @Test
    void aTimeThatTheJournalPassesTwiceIsRefused() {
        Audit audit = journalDated(i -> 10L * i - (i > 50 ? 300 : 0));
        assertThat(audit.positionAt(SECONDS.toNanos(100)).position()).isEqualTo(10);
        assertThat(audit.positionAt(SECONDS.toNanos(550)).position()).isEqualTo(85);
        assertThatThrownBy(() -> audit.positionAt(SECONDS.toNanos(450))).hasMessageContaining("positions [45, 75]");
    }

    @ParameterizedTest
    @CsvSource({"28800,25,27", "28800,38,43", "-28800,25,27", "-28800,38,43"})
    void aTimeThatWrongClocksPassedOverIsRefused(long errorS, int firstWrong, int lastWrong) {
        Audit audit = journalDated(i -> 100_000 + i + (i >= firstWrong && i <= lastWrong ? errorS : 0));
        assertThatThrownBy(() -> audit.positionAt(SECONDS.toNanos(100_001 + firstWrong)))
                .hasMessageContaining("ask by position");
    }

    /** The same dates come of slow clocks from position 28 on that are put right at 30, and then 26 is right. */
    @Test
    void anIdleTimeThatFastClocksHadShownIsRefused() {
        Audit audit = journalDated(i -> 100_000 + i + (i >= 25 && i <= 27 ? 600 : i >= 30 ? 3_600 : 0));
        assertThatThrownBy(() -> audit.positionAt(SECONDS.toNanos(100_626))).hasMessageContaining("positions [26, 29]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedSnapshotBarsNoQuestionByTime(boolean isPruned) throws IOException {
        var _ = journalDated(i -> i);
        List<String> names = FileDisk.readOnly(archive).list();
        Files.writeString(archive.resolve(firstWith("position-20", names)), "x".repeat(100));
        if (isPruned) {
            Files.delete(archive.resolve(firstWith("journal", names)));
        }
        Audit audit = Audit.of(data, archive);
        assertThat(audit.positionAt(SECONDS.toNanos(85)).position()).isEqualTo(85);
        assertThat(audit.earliestTimeNs()).isEqualTo(SECONDS.toNanos(isPruned ? 40 : 1));
        if (isPruned) {
            assertThatThrownBy(() -> audit.positionAt(SECONDS.toNanos(25))).hasMessageContaining("no longer kept");
        } else {
            assertThat(audit.positionAt(SECONDS.toNanos(25)).position()).isEqualTo(25);
        }
    }

    private static String firstWith(String part, List<String> names) {
        return names.stream().filter(name -> name.contains(part)).findFirst().orElseThrow();
    }

    private Audit journalDated(IntToLongFunction secondsAtPosition) {
        try (NodeFiles files = new NodeFiles(
                data, StorageOptions.DEFAULTS.withHistoryBytes(0).withArchive(() -> FileDisk.open(archive)))) {
            for (int i = 1; i <= 90; i++) {
                files.commit(new EntryTime(SECONDS.toNanos(secondsAtPosition.applyAsLong(i))));
                files.commit(records(cash(i, "A", 1, "USD")));
                if (i % 20 == 0) {
                    files.snapshot();
                }
            }
        }
        return Audit.of(data, archive);
    }

    @Test
    void whatIsNotCommittedIsNotSeen() {
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            files.commit(records(account("A", 5)));
            files.abandon(records(cash(1, "A", 100, "USD")));
            Audit audit = Audit.of(data, null);

            assertThat(margins(audit.recompute()).get("A").equity()).isEqualByComparingTo("5");
            assertThatThrownBy(() -> audit.recompute(2))
                    .isInstanceOf(NotRecordedException.class)
                    .hasMessageContaining("break off at 1");
        }
    }

    @Test
    void bothSidesOfACatchUpAreAnsweredButNotWhatWasMissed() {
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            files.commit(records(account("A", 5)));
            files.miss(records(cash(1, "A", 10, "USD"), cash(2, "A", 20, "USD")));
            files.catchUpFromPeer();
            files.commit(records(cash(3, "A", 40, "USD")));
        }
        Audit audit = Audit.of(data, null);

        assertThat(audit.asOf(List.of(new AccountAt("A", 4), new AccountAt("A", 1))))
                .map(answer -> answer.margin().equity().intValueExact())
                .containsExactly(75, 5);
        assertThatThrownBy(() -> audit.recompute(2))
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("ask another site");
        assertThatThrownBy(() -> audit.why("A", 1, 4)).isInstanceOf(StorageException.class);
    }

    @Test
    void aMoveIsSplitByCause() {
        long from;
        long to;
        try (NodeFiles files = new NodeFiles(data, StorageOptions.DEFAULTS)) {
            from = files.commit(records(stock("ACME", 10), account("A", 2000), fill(1, "A", "ACME", 100, 10)));
            files.commit(records(fill(2, "A", "ACME", 50, 11), cash(3, "A", -300, "USD")));
            files.snapshot();
            files.commit(epoch(0, 12, 1));
            to = files.commit(records(instrument("ACME", Kind.STOCK, 10, longRate(50), "USD", "main")));
        }
        Audit audit = Audit.of(data, null);

        Movement moved = audit.why("A", from, to);

        assertThat(moved.prices()).isEqualTo(change(200, 50));
        assertThat(moved.terms()).isEqualTo(change(0, 300));
        assertThat(moved.cash()).isEqualTo(change(-300, 0));
        assertThat(moved.trades()).isEqualTo(change(50, 300));
        assertThat(Movement.Change.between(moved.before(), moved.after())).isEqualTo(change(-50, 650));
        assertThat(audit.why("A", 0, from).cash()).isEqualTo(change(2000, 0));
        assertThat(audit.why("B", from, to)).isNull();
    }

    private static Movement.Change change(long equity, long requirement) {
        return new Movement.Change(BigDecimal.valueOf(100 * equity, 2), BigDecimal.valueOf(100 * requirement, 2));
    }

    private static Map<String, Margin> margins(Census census) {
        return census.accounts().stream().collect(Collectors.toMap(TaggedValuation::account, TaggedValuation::margin));
    }
}
