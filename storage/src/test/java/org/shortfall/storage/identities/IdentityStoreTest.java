package org.shortfall.storage.identities;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.DiskFile;
import org.shortfall.storage.PendingFile;
import org.shortfall.storage.SimulatedDisk;

/** A log equals a map, whatever its background thread has done and whatever became of its files. */
class IdentityStoreTest {
    private static final long LOG = 7;
    private static final int SOURCES = 8;

    @SuppressWarnings("ArrayRecordComponent")
    private record Put(byte[] key, byte[] value) {}

    private final Queue<Runnable> ledgerTasks = new ArrayDeque<>();
    private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
    private final List<Put> journal = new ArrayList<>();
    private final Map<ByteBuffer, byte[]> model = new HashMap<>();
    private final Random secrets = new Random(0);
    private Random random = new Random(1);
    private SimulatedDisk disk = new SimulatedDisk(1);
    private IdentityStore store = newStore();
    private KeyedLog log = store.create(LOG);
    private KeyedLog.Frozen snapshot = log.freeze();
    private int snapshotAt;
    private int nextId;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void answersLikeAMapThroughCrashesAndOtherHistories(int seed) {
        random = new Random(seed);
        disk = new SimulatedDisk(seed);
        restart();
        int crashes = 0;
        for (int round = 0; round < 400; round++) {
            try {
                addBatch(seed % 2 == 0);
                if (random.nextInt(20) == 0) {
                    takeSnapshot();
                } else if (random.nextInt(25) == 0) {
                    disk.crashAfter(random.nextInt(30));
                }
            } catch (SimulatedDisk.Crash _) {
                crashes++;
                disk.losePower();
                // A restored backup loses the journal's end, and other reports take those segments.
                if (random.nextInt(3) == 0) {
                    journal.subList(snapshotAt + random.nextInt(journal.size() - snapshotAt + 1), journal.size())
                            .clear();
                }
                restart();
            }
        }
        disk.crashAfter(Long.MAX_VALUE / 2);
        requireAll();
        assertThat(crashes).isPositive();
        assertThat(log.indexed().segments()).isGreaterThan(64);
        assertThat(log.indexed().covers).hasSizeLessThan(14);
    }

    @Test
    void noFlippedBitGivesAWrongAnswer() {
        fill(12, false);
        SimulatedDisk sound = disk.copy();
        int noticed = 0;
        for (int round = 0; round < 150; round++) {
            disk.restore(sound);
            String kind = round % 2 == 0 ? "lookup" : "reports";
            List<String> names =
                    disk.list().stream().filter(name -> name.startsWith(kind)).toList();
            String name = names.get(random.nextInt(names.size()));
            disk.flipBit(name, random.nextLong(Byte.SIZE * disk.sizeOf(name)));
            long operations = disk.operations();
            restart();
            // A run with a damaged header is made again at once.
            noticed += disk.operations() > operations ? 1 : 0;
            try {
                requireAll();
            } catch (DamagedFileException _) {
                noticed++;
                assertThat(disk.exists(name)).isFalse();
            }
        }
        assertThat(noticed).isGreaterThan(100);
    }

    @Test
    void waitsForAMissingSegmentAndIndexesItAgain() {
        fill(30, false);
        SimulatedDisk peer = disk.copy();
        String lost = SegmentFile.namesIn(disk).get(3);
        disk.list().stream()
                .filter(name -> name.equals(lost) || name.startsWith("lookup"))
                .forEach(disk::delete);
        AtomicBoolean whole = restore();
        assertThat(whole).isFalse();
        assertThat(store.missing()).containsExactly(lost);

        peer.share(lost, disk);
        store.recheck(SegmentFile.ofName(lost).orElseThrow());
        settle();
        assertThat(whole).isTrue();
        requireAll();
    }

    @Test
    void aRestartKeepsTheSecretOfItsRunsAndWritesNothing() {
        fill(30, false);
        KeyHash first = store.keyHash;
        long operations = disk.operations();
        restart();
        assertThat(store.keyHash).isEqualTo(first);
        assertThat(disk.operations()).isEqualTo(operations);
    }

    @Test
    void runsOfTheFirstFormatAreMadeAgain() {
        fill(30, false);
        KeyHash first = store.keyHash;
        for (String name : runNames()) {
            try (DiskFile file = disk.open(name)) {
                file.write(0, ByteBuffer.allocate(Integer.BYTES).putInt(0, 1));
            }
        }
        restart();
        assertThat(store.keyHash).isNotEqualTo(first);
        requireAll();
    }

    @Test
    void runsWithAnotherNodesSecretAreMadeAgain() {
        fill(30, false);
        store = new IdentityStore(disk, new KeyHash(1, 2), 1, ledgerTasks::add, backgroundTasks::add);
        log = restoreInto(store);
        requireAll();
        assertThat(runNames())
                .isNotEmpty()
                .allMatch(name -> Run.open(
                                new StoreFolder(disk), RunName.parse(name).orElseThrow())
                        .keyHash
                        .equals(store.keyHash));
    }

    private List<String> runNames() {
        return disk.list().stream().filter(name -> name.startsWith("lookup")).toList();
    }

    @Test
    void aDroppedLogsFilesStayUntilNoSnapshotNamesThem() {
        fill(10, true);
        List<String> files = disk.list();
        store.sweep(100, 1000);
        log.drop();
        settle();
        store.sweep(200, 100);
        store.sweep(300, 200);
        assertThat(disk.list()).containsAll(files);
        store.sweep(400, 300);
        store.sweep(500, 400);
        assertThat(disk.list()).isEmpty();
    }

    @Test
    void aSlowDiskHoldsTheLedgerBack() {
        while (!store.isBehind()) {
            log.put(newKey(true), new byte[1000]);
        }
        AtomicBoolean resumed = new AtomicBoolean();
        store.whenNotBehind(() -> resumed.set(true));
        ledgerTasks.remove().run();
        assertThat(resumed).isFalse();
        settle();
        assertThat(resumed).isTrue();
    }

    @Test
    void newIdsHardlyEverReadTheDisk() {
        fill(60, false);
        long before = store.blocksRead();
        for (int i = 0; i < 100_000; i++) {
            assertThat(log.get(newKey(false))).isNull();
        }
        assertThat(store.blocksRead() - before).isLessThan(50);
    }

    @Test
    void theSharedFilterMissesNoKeyAsRunsOutgrowIt() {
        List<byte[]> keys = new ArrayList<>();
        KeyBatch batch = new KeyBatch(store);
        while (log.sizeBytes() < 600L * Page.BYTES) {
            batch.clear();
            for (int row = 0; row < 5000; row++) {
                byte[] key = row % 50 == 0 && !keys.isEmpty() ? keys.get(random.nextInt(keys.size())) : newKey(false);
                batch.add(LOG, key, key.length);
            }
            batch.readAhead(log);
            for (int row = 0; row < 5000; row++) {
                assertThat(batch.get(log, row) != null).isEqualTo(row % 50 == 0 && !keys.isEmpty());
            }
            settle();
            Stream.generate(() -> newKey(false)).limit(600).peek(keys::add).forEach(key -> log.put(key, new byte[100]));
            settle();
        }
        assertThat(log.indexed().shared.from).isGreaterThan(256);
        assertThat(log.indexed().sharing).isPositive();
    }

    @Test
    void aReplayOfWhatARunAlreadyHasReadsItAboutOnceAPage() {
        fill(10, true);
        List<byte[]> keys = Stream.generate(() -> newKey(true)).limit(40_000).toList();
        for (byte[] key : keys) {
            log.put(key, new byte[20]);
            settle();
        }
        restart();
        assertThat(log.indexed().ahead).isNotNull();
        for (byte[] key : keys) {
            assertThat(log.get(key)).isNull();
            log.put(key, new byte[20]);
            settle();
        }
        assertThat(store.blocksRead()).isLessThan(200);
        assertThat(keys).allMatch(key -> log.get(key) != null);
    }

    @Test
    void resentHistoryReadsTheIndexAboutOnceAPage() {
        List<byte[]> keys = Stream.generate(() -> newKey(false)).limit(20_000).toList();
        keys.forEach(key -> log.put(key, new byte[20]));
        settle();
        assertThat(keys).allMatch(key -> log.get(key) != null);
        assertThat(store.blocksRead()).isLessThan(50);
    }

    @Test
    void aReplayBorrowsFilesOrSaysWhichItLacks() {
        fill(30, false);
        disk.list().stream().filter(name -> name.startsWith("lookup")).limit(1).forEach(disk::delete);
        List<String> files = disk.list();
        try (IdentityStore replay = IdentityStore.forReplay(List.of(disk))) {
            log = restoreInto(replay);
            requireAll();
        }
        assertThat(disk.list()).isEqualTo(files);

        String lost = SegmentFile.namesIn(disk).getFirst();
        disk.delete(lost);
        try (IdentityStore replay = IdentityStore.forReplay(List.of(disk))) {
            assertThatThrownBy(() -> restoreInto(replay)).hasMessageContaining("lacks " + lost);
        }
    }

    private IdentityStore newStore() {
        return new IdentityStore(
                disk, KeyHash.ofRunsIn(List.of(disk), secrets), 1, ledgerTasks::add, backgroundTasks::add);
    }

    private byte[] newKey(boolean rising) {
        byte[] key = new byte[19];
        StoreBench.makeKey(nextId++, rising, key);
        return key;
    }

    private static byte[] underSource(int source, byte[] key) {
        byte[] namesake = key.clone();
        namesake[0] = (byte) source;
        return namesake;
    }

    private int[] sourcesOfNamesakes(byte[] key) {
        return IntStream.range(0, SOURCES)
                .filter(source -> source != key[0] && model.containsKey(ByteBuffer.wrap(underSource(source, key))))
                .toArray();
    }

    /** New keys, old ones with new values or under other sources, and repeats within the batch. Runs come and go between its rows. */
    private void addBatch(boolean rising) {
        KeyBatch batch = new KeyBatch(store);
        List<byte[]> keys = new ArrayList<>();
        for (int row = 0; row < 200; row++) {
            int kind = journal.isEmpty() || keys.isEmpty() ? 2 : random.nextInt(10);
            byte[] key = switch (kind) {
                case 0 -> journal.get(random.nextInt(journal.size())).key;
                case 1 -> keys.get(random.nextInt(row));
                case 3 -> underSource(random.nextInt(SOURCES), journal.get(random.nextInt(journal.size())).key);
                default -> newKey(rising);
            };
            keys.add(key);
            batch.add(LOG, key, key.length);
            if (row % 2 == 0) {
                batch.probeForAnySource(row);
            }
        }
        batch.readAhead(log);
        for (int row = 0; row < keys.size(); row++) {
            byte[] expected = model.get(ByteBuffer.wrap(keys.get(row)));
            assertThat(batch.get(log, row)).isEqualTo(expected);
            assertThat(log.get(keys.get(row))).isEqualTo(expected);
            assertThat(batch.sourcesOfNamesakes(log, row)).isEqualTo(sourcesOfNamesakes(keys.get(row)));
            byte[] value = new byte[1 + random.nextInt(100)];
            random.nextBytes(value);
            journal.add(new Put(keys.get(row), value));
            model.put(ByteBuffer.wrap(keys.get(row)), value);
            batch.put(log, row, value, value.length);
            Runnable task =
                    random.nextInt(60) > 0 ? null : (random.nextBoolean() ? ledgerTasks : backgroundTasks).poll();
            if (task != null) {
                task.run();
            }
        }
    }

    private void fill(int batches, boolean rising) {
        for (int i = 0; i < batches; i++) {
            addBatch(rising);
        }
        takeSnapshot();
        settle();
    }

    private void takeSnapshot() {
        KeyedLog.Frozen frozen = log.freeze();
        int at = journal.size();
        backgroundTasks.add(() -> {
            snapshot = frozen;
            snapshotAt = at;
        });
    }

    private void restart() {
        assertThat(restore()).isTrue();
        model.clear();
        for (int at = 0; at < journal.size(); at++) {
            Put put = journal.get(at);
            int[] namesakes = sourcesOfNamesakes(put.key);
            byte[] before = model.put(ByteBuffer.wrap(put.key), put.value);
            if (at >= snapshotAt) {
                assertThat(log.get(put.key)).isEqualTo(before);
                assertThat(log.sourcesOfNamesakes(put.key)).isEqualTo(namesakes);
                log.put(put.key, put.value);
                if (at % 500 == 0) {
                    settle();
                }
            }
        }
    }

    @Test
    void aLogGivesUpItsSpareRoomWhenALaterOneBeginsAndStillAnswers() {
        try (IdentityStore fullSize = IdentityStore.temporary()) {
            KeyedLog earlier = fullSize.create(LOG);
            byte[] value = new byte[24];
            int count = 250_000;
            for (int id = 0; id < count; id++) {
                earlier.put(ByteBuffer.allocate(16).putInt(id).array(), value);
            }
            long busyBytes = earlier.heapBytes();

            var _ = fullSize.create(LOG + 1);
            earlier.put(ByteBuffer.allocate(16).putInt(count).array(), value);

            assertThat(earlier.heapBytes()).isLessThan(busyBytes / 2);
            for (int id = 0; id <= count; id += 50) {
                assertThat(earlier.get(ByteBuffer.allocate(16).putInt(id).array()))
                        .isEqualTo(value);
            }
        }
    }

    private AtomicBoolean restore() {
        ledgerTasks.clear();
        backgroundTasks.clear();
        PendingFile.deleteLeftovers(disk);
        store = newStore();
        log = restoreInto(store);
        AtomicBoolean whole = new AtomicBoolean();
        store.whenWhole(() -> whole.set(true));
        settle();
        return whole;
    }

    private KeyedLog restoreInto(IdentityStore into) {
        KeyedLog restored = into.restore(LOG, snapshot.segmentPages(), snapshot.digests());
        for (int page = 0; page < snapshot.openPages(); page++) {
            restored.restore(snapshot.openPage(page), _ -> {});
        }
        return restored;
    }

    private void settle() {
        while (!ledgerTasks.isEmpty() || !backgroundTasks.isEmpty()) {
            (backgroundTasks.isEmpty() ? ledgerTasks : backgroundTasks).remove().run();
        }
    }

    private void requireAll() {
        settle();
        // In their order, so that each is first sought just past the last, where an outdated record may lie.
        journal.forEach(put -> assertThat(Arrays.equals(log.get(put.key), model.get(ByteBuffer.wrap(put.key))))
                .isTrue());
    }
}
