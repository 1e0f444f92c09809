package org.shortfall.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotsTest {
    private static final SnapshotId ID = new SnapshotId(7, 2, 900);
    private static final int BLOCK_PAYLOAD = SnapshotFormat.MAX_BLOCK_BYTES - SnapshotFormat.HEADER_BYTES;

    private final SimulatedDisk disk = new SimulatedDisk(1);
    private final Snapshots snapshots = new Snapshots(disk);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, BLOCK_PAYLOAD - 1, BLOCK_PAYLOAD, BLOCK_PAYLOAD + 1, 3_000_000})
    void publishedSnapshotSurvivesPowerLoss(int size) {
        byte[] bytes = publish(size);
        disk.losePower();
        assertThat(snapshots.list()).containsExactly(ID);
        assertThat(TestNode.readAll(snapshots.read(ID))).isEqualTo(bytes);
    }

    @Test
    void aSnapshotIsListedWhoseTermIsOfARecovery() {
        SnapshotId late = new SnapshotId(7, 4_000_000_000L << 31, 900);
        try (SnapshotWriter writer = snapshots.write(late)) {
            writer.publish();
        }
        assertThat(snapshots.list()).containsExactly(late);
    }

    @Test
    void abandonedSnapshotLeavesNothing() {
        try (SnapshotWriter writer = snapshots.write(ID)) {
            writer.write(new byte[200_000]);
            assertThat(snapshots.list()).isEmpty();
        }
        assertThat(disk.list()).isEmpty();
    }

    @Test
    void everyFlippedBitIsFound() {
        publish(40);
        String name = disk.list().getFirst();
        for (long bit = 0; bit < 8 * disk.sizeOf(name); bit++) {
            disk.flipBit(name, bit);
            assertThat(snapshots.isIntact(ID)).isFalse();
            assertThatThrownBy(() -> TestNode.readAll(snapshots.read(ID))).isInstanceOf(DamagedFileException.class);
            disk.flipBit(name, bit);
        }
        assertThat(snapshots.isIntact(ID)).isTrue();
    }

    @Test
    void receiverRefusesAFileThatIsCutShortOrAnotherSnapshot() {
        publish(100_000);
        ByteBuffer file = ByteBuffer.allocate(200_000);
        snapshots.send(ID).read(0, file);
        file.flip();
        for (int length : new int[] {0, 5, SnapshotFormat.MAX_BLOCK_BYTES, file.limit() - 1}) {
            assertRefused(ID, file.slice(0, length));
        }
        assertRefused(new SnapshotId(8, 2, 900), file);
    }

    @Test
    void fileBeingSentOutlivesItsDeletion() {
        byte[] bytes = publish(100_000);
        Snapshots peer = new Snapshots(new SimulatedDisk(2));
        try (SnapshotSource source = snapshots.send(ID);
                SnapshotReceiver receiver = peer.receive(ID)) {
            snapshots.discard(ID);
            ByteBuffer file = ByteBuffer.allocate((int) source.size());
            source.read(0, file);
            receiver.write(file.flip());
            receiver.publish();
        }
        assertThat(TestNode.readAll(peer.read(ID))).isEqualTo(bytes);
    }

    private static void assertRefused(SnapshotId id, ByteBuffer file) {
        SimulatedDisk peer = new SimulatedDisk(2);
        SnapshotReceiver receiver = new Snapshots(peer).receive(id);
        receiver.write(file);
        assertThatThrownBy(receiver::publish).isInstanceOf(DamagedFileException.class);
        assertThat(peer.list()).isEmpty();
    }

    private byte[] publish(int size) {
        byte[] bytes = new byte[size];
        new Random(size).nextBytes(bytes);
        try (SnapshotWriter writer = snapshots.write(ID)) {
            writer.write(bytes);
            writer.publish();
        }
        return bytes;
    }
}
