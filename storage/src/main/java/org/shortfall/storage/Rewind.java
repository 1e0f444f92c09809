package org.shortfall.storage;

import java.util.List;
import java.util.OptionalLong;

/** Takes a data folder back to an earlier snapshot, so that its next start applies the journal since then again. */
public final class Rewind {
    private final Disk disk;

    Rewind(Disk disk) {
        this.disk = disk;
    }

    /**
     * The entry of the newest snapshot before this one, or 0 for the start of the journal. It is empty unless the journal leads
     * from there to the present.
     */
    public OptionalLong baseBefore(long index) {
        List<SnapshotFile> snapshots = SnapshotFile.list(disk);
        long base = snapshots.stream()
                .mapToLong(file -> file.id().index())
                .filter(each -> each < index)
                .max()
                .orElse(0);
        boolean hasGap =
                snapshots.stream().anyMatch(file -> file.received() && file.id().index() > base);
        return hasGap || Segment.holdingAllAfter(base, Segment.list(disk)).isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(base);
    }

    /** Whether the snapshot at this entry came from another node. */
    public boolean isCopy(long index) {
        return SnapshotFile.list(disk).stream()
                .anyMatch(file -> file.received() && file.id().index() == index);
    }

    /** Call before the journal is recovered. It does nothing if the folder has lost that way back since it was found. */
    public void to(long base) {
        if (baseBefore(base + 1).equals(OptionalLong.of(base))) {
            SnapshotFile.list(disk).reversed().stream()
                    .filter(file -> file.id().index() > base)
                    .forEach(file -> disk.delete(file.name()));
            disk.syncFolder();
        }
    }
}
