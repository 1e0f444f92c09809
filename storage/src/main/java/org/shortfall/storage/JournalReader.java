package org.shortfall.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.storage.Recovery.Condition;

/**
 * Streams records from a run of segments and says how they end. It changes nothing, and a node may be appending
 * meanwhile. A group is written only after the one before it is synced, so an unreadable group is a torn write if
 * nothing was written after it, and damage if anything was.
 */
final class JournalReader implements AutoCloseable {
    private final List<Segment> segments;
    private int current;
    private SegmentReader reader;
    private int groupStart;
    private SegmentReader.Group group = new SegmentReader.Group(ByteBuffer.allocate(0), 0, false);
    private SegmentHeader header = SegmentHeader.FIRST;
    private @Nullable End end;

    /** Where the next group belongs. After damage its segment may be missing. */
    record End(Segment segment, int place, Condition condition, String detail) {}

    JournalReader(List<Segment> segments) {
        this.segments = segments;
        this.reader = new SegmentReader(segments.getFirst());
    }

    @Nullable
    JournalRecord next() {
        while (end == null && !group.bytes().hasRemaining()) {
            advance();
        }
        return end == null ? JournalRecord.read(group.bytes()) : null;
    }

    /** The header of the latest segment that a group was read from. */
    SegmentHeader header() {
        return header;
    }

    End end() {
        return Objects.requireNonNull(end, "Records are left to read");
    }

    /** The end that leaves out the whole group of the latest record. */
    End endBeforeGroup(String detail) {
        return new End(segment(), groupStart, Condition.DAMAGED, detail);
    }

    @Override
    public void close() {
        reader.close();
    }

    private Segment segment() {
        return segments.get(current);
    }

    private void advance() {
        groupStart += group.blocks();
        if (group.endsSegment() && !openNextSegment()) {
            return;
        }
        SegmentReader.Group next = reader.groupAt(groupStart);
        if (next == null) {
            End found = examineTail();
            // A running node may have finished the group while the tail was examined.
            next = found.condition() == Condition.DAMAGED ? reader.groupAt(groupStart) : null;
            if (next == null) {
                end = found;
                return;
            }
        }
        group = next;
        if (groupStart == 0) {
            header = SegmentHeader.read(group.bytes());
        }
    }

    private boolean openNextSegment() {
        Segment wanted = segment().next();
        boolean isLastListed = current + 1 == segments.size();
        if (isLastListed || segments.get(current + 1).number() != wanted.number()) {
            end = isLastListed && wanted.exists()
                    ? new End(wanted, 0, Condition.CLEAN, "")
                    : new End(wanted, 0, Condition.DAMAGED, wanted + " is missing");
            return false;
        }
        reader.close();
        current++;
        requireRetained();
        reader = new SegmentReader(segment());
        groupStart = 0;
        return true;
    }

    private End examineTail() {
        SegmentReader.Remains remains = reader.remainsFrom(groupStart);
        boolean damaged = remains.hasLaterGroup() || laterSegmentIsUsed();
        requireRetained();
        String where = "%s at byte %d".formatted(segment(), Block.offsetOf(groupStart));
        if (damaged) {
            return new End(segment(), groupStart, Condition.DAMAGED, where + " is damaged");
        }
        return remains.end() > groupStart
                ? new End(segment(), groupStart, Condition.TORN_TAIL, where + " ends with an incomplete write")
                : new End(segment(), groupStart, Condition.CLEAN, "");
    }

    /** Only the very next segment is ever prepared ahead of its use. */
    private boolean laterSegmentIsUsed() {
        Segment last = segments.getLast();
        if (last.number() != segment().number() + 1) {
            return last.number() > segment().number();
        }
        try (SegmentReader next = new SegmentReader(last)) {
            return next.remainsFrom(0).end() > 0;
        }
    }

    private void requireRetained() {
        if (!segment().exists()) {
            throw new StorageException("The running node dropped " + segment() + " while it was being read");
        }
    }
}
