package org.shortfall.storage;

import java.nio.ByteBuffer;

/**
 * Opens each segment's first group, and sums up all earlier segments.
 *
 * @param highestIndex no earlier segment has an entry above this
 * @param lastGapIndex the latest gap, or 0
 */
record SegmentHeader(long highestIndex, long lastGapIndex) {
    static final SegmentHeader FIRST = new SegmentHeader(0, 0);

    static SegmentHeader read(ByteBuffer from) {
        return new SegmentHeader(from.getLong(), from.getLong());
    }

    void write(ByteBuffer to) {
        to.putLong(highestIndex).putLong(lastGapIndex);
    }

    /** The summary once one more record is included. */
    SegmentHeader after(JournalRecord.Type type, long index) {
        return new SegmentHeader(Math.max(highestIndex, index), type == JournalRecord.Type.GAP ? index : lastGapIndex);
    }
}
