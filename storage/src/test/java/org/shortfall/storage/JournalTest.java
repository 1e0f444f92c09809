package org.shortfall.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.storage.TestNode.SMALL;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.shortfall.storage.Recovery.Condition;

class JournalTest {
    private final SimulatedDisk disk = TestNode.initialisedDisk(1);

    @Test
    void groupTakesOneWriteAndOneSyncEvenWhenItEndsASegment() {
        TestNode node = new TestNode(disk, SMALL);
        for (int group = 0; group < 50; group++) {
            long before = disk.operations();
            node.append(3);
            node.journal.sync();
            node.journal.sync();
            assertThat(disk.operations() - before).isEqualTo(2);
            node.runBackground();
        }
        assertThat(Segment.list(disk)).hasSizeGreaterThan(5);
    }

    @Test
    void recordsOfEverySizeComeBack() {
        List<ByteBuffer> written = new ArrayList<>();
        try (TestNode node = new TestNode(disk, SMALL)) {
            int fitting = Block.PAYLOAD_BYTES - JournalRecord.HEADER_BYTES;
            for (int size : List.of(0, 1, fitting - 1, fitting, fitting + 1, Journal.MAX_GROUP_BYTES + 1)) {
                byte[] bytes = new byte[size];
                new Random(size).nextBytes(bytes);
                written.add(ByteBuffer.wrap(bytes));
                node.journal.appendNote(
                        ByteBuffer.wrap(bytes, 0, size / 2), ByteBuffer.wrap(bytes, size / 2, size - size / 2));
                node.journal.sync();
            }
        }
        List<ByteBuffer> read = new ArrayList<>();
        DataFolder.open(disk, TestNode.IDENTITY, SMALL, _ -> {})
                .recoverJournal(0, Runnable::run, r -> read.add(r.bytes()));
        assertThat(read).isEqualTo(written);
    }

    @Test
    void onlyTheLaterOfTwoUnsyncedPagesIsATornTail() {
        TestNode node = new TestNode(disk, SMALL);
        node.write(2);
        long groupOffset = firstFreeOffset();
        node.journal.appendNote(ByteBuffer.allocate(6000));
        node.journal.sync();
        disk.killProcess();
        new Segment(disk, 1).open().write(groupOffset, ByteBuffer.allocate(Block.BYTES));

        assertRecovers(Condition.TORN_TAIL, 4);
    }

    @Test
    void anyFlippedBitInSyncedDataIsDamage() {
        try (TestNode node = new TestNode(disk, SMALL)) {
            node.write(40);
        }
        SimulatedDisk intact = disk.copy();
        Random random = new Random(1);
        List<Segment> segments = Segment.list(disk);
        for (int trial = 0; trial < 400; trial++) {
            disk.restore(intact);
            Segment segment = segments.get(random.nextInt(segments.size() - 1));
            int blocks = new SegmentReader(segment).remainsFrom(0).end() - 1;
            int withinBlock = random.nextInt(8 * (random.nextBoolean() ? Block.HEADER_BYTES : Block.BYTES));
            disk.flipBit(segment.name(), 8 * Block.offsetOf(random.nextInt(blocks)) + withinBlock);

            assertThat(lastIndexAfterRecovering(Condition.DAMAGED)).isLessThan(80);
            assertThat(disk.list()).contains(segment.name() + ".damaged");
        }
    }

    @Test
    void anyMissingSegmentIsDamage() {
        try (TestNode node = new TestNode(disk, SMALL)) {
            node.write(40);
        }
        SimulatedDisk intact = disk.copy();
        List<Segment> used =
                Segment.list(disk).stream().filter(s -> s.header() != null).toList();
        assertThat(used).hasSizeGreaterThan(3);
        for (Segment segment : used) {
            disk.restore(intact);
            disk.delete(segment.name());
            lastIndexAfterRecovering(Condition.DAMAGED);
        }
        disk.restore(intact);
        Segment.list(disk).forEach(segment -> disk.delete(segment.name()));
        assertRecovers(Condition.DAMAGED, 0);
    }

    @Test
    void failedSyncIsFinalAndItsGroupIsNotTakenForDurable() {
        TestNode node = new TestNode(disk, SMALL);
        node.write(1);
        node.append(5);
        disk.failNextSync();
        assertThatThrownBy(node.journal::sync).hasMessageContaining("Input/output error");
        assertThatThrownBy(node.journal::sync).hasMessageContaining("The journal has failed");
        disk.killProcess();

        assertRecovers(Condition.TORN_TAIL, 2);
    }

    @Test
    void fullDiskStopsTheJournalUntilThereIsSpaceAndARestart() {
        TestNode node = new TestNode(disk, SMALL);
        disk.setCapacityBytes(disk.usedBytes() + 100);
        assertThatThrownBy(() -> node.write(100)).hasMessageContaining("No space left");
        disk.losePower();
        disk.setCapacityBytes(Long.MAX_VALUE);

        assertRecovers(Condition.CLEAN, node.lastIndex - 1);
    }

    @Test
    void journalDoesNotWaitForALateSegment() {
        try (TestNode node = new TestNode(disk, SMALL)) {
            for (int group = 0; group < 100; group++) {
                node.append(2);
                node.journal.sync();
            }
        }
        assertThat(Segment.list(disk)).hasSize(1);
        assertRecovers(Condition.CLEAN, 200);
    }

    @Test
    void fallingBackAcrossAGapIsDamage() {
        try (TestNode node = new TestNode(disk, SMALL)) {
            node.write(3);
            node.snapshot();
            node.write(1);
            node.installFromPeer(50);
            node.write(3);
            node.folder.snapshots().discard(TestNode.idOf(50));
        }
        assertRecovers(Condition.DAMAGED, 8);
    }

    private long firstFreeOffset() {
        return Block.offsetOf(
                new SegmentReader(new Segment(disk, 1)).remainsFrom(0).end());
    }

    private void assertRecovers(Condition condition, long lastIndex) {
        assertThat(lastIndexAfterRecovering(condition)).isEqualTo(lastIndex);
    }

    /** Also checks that the journal takes new records, and keeps them. */
    private long lastIndexAfterRecovering(Condition condition) {
        TestNode node = new TestNode(disk, SMALL);
        assertThat(node.recovery.condition()).isEqualTo(condition);
        long recovered = node.lastIndex;
        node.write(10);
        disk.losePower();
        try (TestNode next = new TestNode(disk, SMALL)) {
            assertThat(next.recovery.condition()).isEqualTo(Condition.CLEAN);
            assertThat(next.lastIndex).isEqualTo(recovered + 20);
        }
        return recovered;
    }
}
