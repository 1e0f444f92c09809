package org.shortfall.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.storage.Recovery.Condition;

/** One start-up's pass over the journal: streams it, cuts off what can't be trusted, and reopens it. */
final class JournalRecovery {
    /** What damage cut off stays for an operator, under this suffix, until the next damage. */
    private static final String SET_ASIDE = ".damaged";

    private final Disk disk;
    private final SegmentSupply supply;
    private final Executor background;
    private final Consumer<JournalRecord> consumer;
    private SegmentHeader summary = SegmentHeader.FIRST;
    private @Nullable ByteBuffer state;

    JournalRecovery(Disk disk, SegmentSupply supply, Executor background, Consumer<JournalRecord> consumer) {
        this.disk = disk;
        this.supply = supply;
        this.background = background;
        this.consumer = consumer;
    }

    /** Writes a new journal's first segment. */
    static void create(Segment first, SegmentHeader header, SegmentSupply supply) {
        supply.prepare(first, 0);
        new Journal(new Journal.Start(first, 0, header, null), supply, task -> {}).close();
    }

    Recovery recover(long snapshotIndex, boolean snapshotWasReceived) {
        List<Segment> needed = Segment.holdingAllAfter(snapshotIndex, Segment.list(disk));
        if (needed.isEmpty()) {
            return startAgain(snapshotIndex);
        }
        JournalReader.End end = stream(needed, snapshotIndex);
        if (end.condition() == Condition.DAMAGED) {
            setAsideFrom(end.segment());
            supply.prepare(end.segment(), 0);
        }
        cutAt(end);
        Journal journal =
                new Journal(new Journal.Start(end.segment(), end.place(), summary, state), supply, background);
        // A crash can come between publishing a snapshot and journaling what led to it.
        if (summary.highestIndex() < snapshotIndex || (snapshotWasReceived && summary.lastGapIndex() < snapshotIndex)) {
            journal.markGap(snapshotIndex);
            journal.sync();
            consumer.accept(new JournalRecord(JournalRecord.Type.GAP, snapshotIndex, ByteBuffer.allocate(0)));
        }
        return new Recovery(journal, end.condition(), end.detail());
    }

    private JournalReader.End stream(List<Segment> segments, long snapshotIndex) {
        try (JournalReader reader = new JournalReader(segments)) {
            JournalRecord record = reader.next();
            summary = reader.header();
            for (; record != null; record = reader.next()) {
                if (record.type() == JournalRecord.Type.GAP && record.index() > snapshotIndex) {
                    return reader.endBeforeGroup(
                            "The journal in %s goes on from a snapshot at entry %d, which is missing or damaged"
                                    .formatted(disk, record.index()));
                }
                summary = summary.after(record.type(), record.index());
                if (record.type() == JournalRecord.Type.STATE) {
                    state = ByteBuffer.allocate(record.bytes().remaining())
                            .put(record.bytes().duplicate())
                            .flip();
                }
                consumer.accept(record);
            }
            return reader.end();
        }
    }

    private Recovery startAgain(long snapshotIndex) {
        List<Segment> old = Segment.list(disk);
        // The hole in the numbers keeps an archive from joining the new journal to the old.
        Segment first = new Segment(disk, old.isEmpty() ? 1 : old.getLast().number() + 2);
        setAsideFrom(new Segment(disk, 0));
        create(first, new SegmentHeader(snapshotIndex, snapshotIndex), supply);
        return new Recovery(
                recover(snapshotIndex, false).journal(),
                Condition.DAMAGED,
                "The journal in %s after entry %d is missing or damaged".formatted(disk, snapshotIndex));
    }

    private void setAsideFrom(Segment damaged) {
        disk.list().stream().filter(name -> name.endsWith(SET_ASIDE)).forEach(disk::delete);
        supply.deleteSpares();
        for (Segment segment : Segment.list(disk).reversed()) {
            if (segment.number() > damaged.number()) {
                disk.rename(segment.name(), segment.name() + SET_ASIDE);
                disk.syncFolder();
            }
        }
        if (damaged.exists()) {
            PendingFile.copy(disk, damaged.name(), disk, damaged.name() + SET_ASIDE);
        }
    }

    /** Erases blocks past the end, which could otherwise blend with the next group written there. */
    private static void cutAt(JournalReader.End end) {
        try (DiskFile file = end.segment().open();
                SegmentReader reader = new SegmentReader(end.segment())) {
            if (end.condition() != Condition.CLEAN) {
                int remainsEnd = reader.remainsFrom(end.place()).end();
                ByteBuffer zeros = ByteBuffer.allocate(Block.BYTES);
                for (int place = end.place(); place < remainsEnd; place++) {
                    file.write(Block.offsetOf(place), zeros.clear());
                }
            }
            file.sync();
        }
        // A killed process can leave its last group readable but not durable, even the one that ended a segment.
        Segment previous = new Segment(end.segment().disk(), end.segment().number() - 1);
        if (end.place() == 0 && previous.exists()) {
            try (DiskFile file = previous.open()) {
                file.sync();
            }
        }
    }
}
