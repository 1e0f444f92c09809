package org.shortfall.storage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One pass that drops old history, in an order that leaves a usable folder after every step. It ends early at a file that the archive does not have
 * yet.
 */
final class Retention {
    /** Old snapshots are thinned to about this many, evenly spaced over the retained journal. */
    static final int SNAPSHOTS_IN_HISTORY = 8;

    /** In a long history they stay closer, as a question about the past replays the journal from the one before. */
    private static final long MOST_SPACING_BYTES = 256 << 20;

    /** The newest, and one to fall back on if that proves damaged. */
    private static final int ALWAYS_KEPT = 2;

    private final Disk disk;
    private final long budgetBytes;
    private final SegmentSupply supply;
    private final @Nullable Archiver archive;
    private final List<SnapshotFile> snapshots;
    private final List<Segment> segments;
    // A day's history has thousands of segments and hundreds of snapshots, so a pass reads each file only once.
    private final Map<Segment, @Nullable SegmentHeader> headers = new HashMap<>();
    private final Map<Segment, Long> sizes = new HashMap<>();

    Retention(Disk disk, long budgetBytes, SegmentSupply supply, @Nullable Archiver archive) {
        this.disk = disk;
        this.budgetBytes = budgetBytes;
        this.supply = supply;
        this.archive = archive;
        this.snapshots = new ArrayList<>(SnapshotFile.list(disk));
        this.segments = new ArrayList<>(Segment.list(disk));
    }

    void trim() {
        if (snapshots.size() < ALWAYS_KEPT || segments.isEmpty()) {
            return;
        }
        thinSnapshots();
        while (usedBytes() > budgetBytes
                && dropSegmentsBefore(snapshots.getFirst())
                && usedBytes() > budgetBytes
                && snapshots.size() > ALWAYS_KEPT
                && (archive == null || archive.has(snapshots.getFirst(), segments.getFirst()))) {
            delete(snapshots.getFirst());
            if (!dropSegmentsBefore(snapshots.getFirst())) {
                return;
            }
        }
    }

    void keepOnlyNewest() {
        while (snapshots.size() > 1) {
            delete(snapshots.getFirst());
        }
        if (!snapshots.isEmpty()) {
            var _ = dropSegmentsBefore(snapshots.getFirst());
        }
    }

    /** Keeps the oldest, where the journal starts, and each received one, as nothing else leads to its state. */
    private void thinSnapshots() {
        long keptAtBytes = journalBytesAfter(snapshots.getFirst());
        for (int i = 1; i < snapshots.size() - ALWAYS_KEPT; ) {
            SnapshotFile snapshot = snapshots.get(i);
            long atBytes = journalBytesAfter(snapshot);
            long spacingBytes =
                    Math.min(budgetBytes / SNAPSHOTS_IN_HISTORY, Math.max(MOST_SPACING_BYTES, 2 * snapshot.size()));
            boolean spaced = Math.abs(keptAtBytes - atBytes) >= Math.max(1, spacingBytes);
            if (spaced || snapshot.received()) {
                keptAtBytes = atBytes;
                i++;
            } else {
                delete(snapshot);
            }
        }
    }

    /** Returns false if some must wait for the archive. */
    private boolean dropSegmentsBefore(SnapshotFile oldest) {
        // The newest segment's header may not be durable yet, so the segment before it must be kept too.
        int begun = Segment.holdingAllAfter(Long.MAX_VALUE, segments).size();
        int needed = holdingAllAfter(oldest).size();
        while (needed > 0 && segments.size() > Math.max(needed, begun + 1)) {
            if (archive != null && !archive.has(segments.getFirst())) {
                return false;
            }
            supply.recycle(segments.removeFirst());
        }
        return true;
    }

    private void delete(SnapshotFile snapshot) {
        disk.delete(snapshot.name());
        disk.syncFolder();
        snapshots.remove(snapshot);
    }

    private long journalBytesAfter(SnapshotFile snapshot) {
        return sizeOf(holdingAllAfter(snapshot));
    }

    private List<Segment> holdingAllAfter(SnapshotFile snapshot) {
        return Segment.holdingAllAfter(
                snapshot.id().index(), segments, segment -> headers.computeIfAbsent(segment, Segment::header));
    }

    long usedBytes() {
        return sizeOf(segments)
                + snapshots.stream().mapToLong(SnapshotFile::size).sum();
    }

    private long sizeOf(List<Segment> some) {
        return some.stream()
                .mapToLong(segment -> sizes.computeIfAbsent(segment, Segment::size))
                .sum();
    }
}
