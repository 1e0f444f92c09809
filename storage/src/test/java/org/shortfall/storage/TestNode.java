package org.shortfall.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/** Uses a data folder as a replica would. An entry's or snapshot's bytes follow from its index, so all is checked. */
final class TestNode implements AutoCloseable {
    static final FolderIdentity IDENTITY = new FolderIdentity("cluster-1", 1, "a1");
    static final StorageOptions SMALL = new StorageOptions(400_000, 8 * Block.BYTES, null);

    /** Drawing the same bytes again for every check would take half of the crash tests' time. */
    private static final Map<Draw, byte[]> DRAWN = new ConcurrentHashMap<>();

    private record Draw(long seed, int maxLength) {
        byte[] bytes() {
            Random random = new Random(seed * 0x9E3779B97F4A7C15L);
            byte[] bytes = new byte[random.nextInt(maxLength)];
            random.nextBytes(bytes);
            return bytes;
        }
    }

    final DataFolder folder;
    final Recovery recovery;
    final Journal journal;
    final Queue<Runnable> background = new ArrayDeque<>();
    final List<String> events = new ArrayList<>();
    long lastIndex;
    long state;

    TestNode(Disk disk, StorageOptions options) {
        this(disk, options, null);
    }

    /** @param outside where it keeps its high-water mark, or null for nowhere */
    TestNode(Disk disk, StorageOptions options, Disk outside) {
        folder = DataFolder.open(disk, IDENTITY, options, events::add);
        if (outside != null) {
            folder.keepHighWaterIn(outside);
        }
        folder.archiveOn(Runnable::run, _ -> {}, failure -> {
            throw failure;
        });
        List<SnapshotId> snapshots = folder.snapshots().list();
        long snapshotIndex = snapshots.isEmpty() ? 0 : snapshots.getLast().index();
        if (snapshotIndex > 0) {
            assertThat(readAll(folder.snapshots().read(idOf(snapshotIndex)))).isEqualTo(snapshotBytes(snapshotIndex));
        }
        lastIndex = snapshotIndex;
        recovery = folder.recoverJournal(snapshotIndex, background::add, record -> {
            if (record.type() == JournalRecord.Type.STATE) {
                state = record.bytes().getLong();
            } else if (record.type() == JournalRecord.Type.ENTRY && record.index() > snapshotIndex) {
                check(record, ++lastIndex);
            }
        });
        journal = recovery.journal();
    }

    static SimulatedDisk initialisedDisk(long seed) {
        SimulatedDisk disk = new SimulatedDisk(seed);
        DataFolder.initialise(disk, IDENTITY);
        return disk;
    }

    static SnapshotId idOf(long index) {
        return new SnapshotId(index, 1, 10 * index);
    }

    static byte[] snapshotBytes(long index) {
        return bytes(-index, index % 7 == 0 ? 150_000 : 20_000);
    }

    static byte[] bytes(long seed, int maxLength) {
        return DRAWN.computeIfAbsent(new Draw(seed, maxLength), Draw::bytes).clone();
    }

    static byte[] readAll(InputStream stream) {
        try (stream) {
            return stream.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The indexes of a replay's entries after its snapshot, which must follow one another. */
    static List<Long> entriesOf(Replay replay) {
        try (replay) {
            long start = replay.snapshot() == null ? 0 : replay.snapshot().index();
            List<Long> indexes = new ArrayList<>();
            for (JournalRecord record = replay.next(); record != null; record = replay.next()) {
                if (record.type() == JournalRecord.Type.ENTRY && record.index() > start) {
                    check(record, start + indexes.size() + 1);
                    indexes.add(record.index());
                }
            }
            return indexes;
        }
    }

    void append(int count) {
        for (int i = 0; i < count; i++) {
            journal.appendEntry(++lastIndex, ByteBuffer.wrap(bytes(lastIndex, 6000)));
        }
    }

    /** Writes groups of two entries. */
    void write(int groups) {
        for (int i = 0; i < groups; i++) {
            append(2);
            journal.sync();
            runBackground();
        }
    }

    void saveState(long value) {
        journal.saveState(ByteBuffer.allocate(Long.BYTES).putLong(0, value));
        state = value;
    }

    void runBackground() {
        while (!background.isEmpty()) {
            background.remove().run();
        }
    }

    void snapshot() {
        try (SnapshotWriter writer = folder.snapshots().write(idOf(lastIndex))) {
            writer.write(snapshotBytes(lastIndex));
            writer.publish();
        }
        folder.trim();
    }

    void installFromPeer(long index) {
        try (SnapshotSource source = peerWithSnapshot(index).send(idOf(index));
                SnapshotReceiver receiver = folder.snapshots().receive(idOf(index))) {
            ByteBuffer chunk = ByteBuffer.allocate(50_000);
            while (receiver.receivedBytes() < source.size()) {
                source.read(receiver.receivedBytes(), chunk.clear());
                receiver.write(chunk.flip());
            }
            receiver.publish();
        }
        lastIndex = index;
        journal.markGap(index);
        journal.sync();
        folder.trim();
    }

    static Snapshots peerWithSnapshot(long index) {
        Snapshots peer = new Snapshots(new SimulatedDisk(0));
        try (SnapshotWriter writer = peer.write(idOf(index))) {
            writer.write(snapshotBytes(index));
            writer.publish();
        }
        return peer;
    }

    @Override
    public void close() {
        try (folder) {
            journal.close();
        }
    }

    private static void check(JournalRecord record, long index) {
        assertThat(record.index()).isEqualTo(index);
        assertThat(record.bytes()).isEqualTo(ByteBuffer.wrap(bytes(index, 6000)));
    }
}
