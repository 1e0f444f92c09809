package org.shortfall.storage;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Makes segment files ahead of their use. Syncing over blocks that were written before needs no file system journal
 * commit, so a new file is filled with zeros first, and a dropped one is kept as a spare to save that work.
 */
record SegmentSupply(Disk disk, StorageOptions options) {
    private static final String SPARE_PREFIX = "spare-";
    private static final int SMALLEST_BYTES = 256 * 1024;
    private static final int GROWTH = 4;

    int maxSegmentBytes() {
        return options.segmentBytes();
    }

    /** Makes the segment exist, durably. Segments start small and grow, so that a tiny cluster stays tiny. */
    void prepare(Segment segment, long previousBytes) {
        if (segment.exists()) {
            return;
        }
        List<String> spares = spares();
        if (!spares.isEmpty()) {
            disk.rename(spares.getFirst(), segment.name());
            disk.syncFolder();
            return;
        }
        int size = Math.clamp(
                GROWTH * previousBytes, Math.min(SMALLEST_BYTES, options.segmentBytes()), options.segmentBytes());
        try (PendingFile file = new PendingFile(disk, segment.name())) {
            ByteBuffer zeros = ByteBuffer.allocate(Math.min(size, SMALLEST_BYTES));
            while (file.size() < size) {
                file.append(zeros.clear());
            }
            file.publish();
        }
    }

    /** Durably takes a segment out of the journal. */
    void recycle(Segment segment) {
        long maxSpares =
                Math.max(1, options.leastHistoryBytes() / Retention.SNAPSHOTS_IN_HISTORY / options.segmentBytes());
        if (segment.size() >= options.segmentBytes() && spares().size() < maxSpares) {
            disk.rename(segment.name(), SPARE_PREFIX + segment.number());
        } else {
            disk.delete(segment.name());
        }
        disk.syncFolder();
    }

    /**
     * Call this when segment numbers may be used again. A spare still holds blocks with its old number, which would
     * pass as valid if it were given that number again.
     */
    void deleteSpares() {
        spares().forEach(disk::delete);
        disk.syncFolder();
    }

    boolean hasSpares() {
        return !spares().isEmpty();
    }

    private List<String> spares() {
        return disk.list().stream().filter(n -> n.startsWith(SPARE_PREFIX)).toList();
    }
}
