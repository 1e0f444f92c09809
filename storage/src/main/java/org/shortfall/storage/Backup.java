package org.shortfall.storage;

import java.nio.file.Path;
import java.util.List;
import org.shortfall.storage.Recovery.Condition;

/**
 * Copies a data folder that a node may be writing. The copy is what a crash would have left at one moment: the journal up to
 * a whole write, and the snapshots from before it. Its identity file comes last, so half a backup is no data folder.
 */
public final class Backup {
    private final Disk from;
    private final Disk to;

    private Backup(Disk from, Disk to) {
        this.from = from;
        this.to = to;
    }

    public static void copy(Path folder, Path target) {
        Disk from = FileDisk.readOnly(folder);
        if (!from.exists(IdentityFile.NAME)) {
            throw new StorageException(from + " is not a node's data folder: it has no identity file");
        }
        Backup backup = new Backup(from, FileDisk.open(target));
        // A snapshot is published only once the journal and the fill index have reached it, so it is listed first.
        List<SnapshotFile> snapshots = SnapshotFile.list(from);
        backup.copyJournal();
        backup.copySnapshots(snapshots);
        if (from.exists(DataFolder.FILL_INDEX)) {
            new Backup(
                            FileDisk.readOnly(folder.resolve(DataFolder.FILL_INDEX)),
                            backup.to.subfolder(DataFolder.FILL_INDEX))
                    .copyIndex();
        }
        SkipMarkers.in(from).forEach(backup::copyIfStillThere);
        backup.copyIfStillThere(IdentityFile.NAME);
    }

    /** The newest segment goes first, as the node may drop the oldest meanwhile, and write over them. */
    private void copyJournal() {
        JournalReader.End end = endOfJournal();
        for (Segment segment : Segment.list(from).reversed()) {
            if (segment.number() > end.segment().number()) {
                continue;
            }
            long bytes = segment.equals(end.segment()) ? Block.offsetOf(end.place()) : Long.MAX_VALUE;
            if (!PendingFile.copyIfStillThere(from, segment.name(), to, bytes)) {
                return;
            } else if (!segment.exists()) {
                to.delete(segment.name());
                return;
            }
        }
    }

    private JournalReader.End endOfJournal() {
        List<Segment> newest = Segment.holdingAllAfter(Long.MAX_VALUE, Segment.list(from));
        if (newest.isEmpty()) {
            throw new DamagedFileException("The journal in " + from + " is missing or damaged");
        }
        try (JournalReader reader = new JournalReader(newest)) {
            while (reader.next() != null) {}
            if (reader.end().condition() == Condition.DAMAGED) {
                throw new DamagedFileException(reader.end().detail());
            }
            return reader.end();
        }
    }

    private void copySnapshots(List<SnapshotFile> snapshots) {
        List<Segment> journal = Segment.list(to);
        boolean canStart = !Segment.holdingAllAfter(0, journal).isEmpty();
        for (SnapshotFile snapshot : snapshots.reversed()) {
            if (!Segment.holdingAllAfter(snapshot.id().index(), journal).isEmpty()
                    && copyIfStillThere(snapshot.name())) {
                if (!new SnapshotFile(to, snapshot.id(), snapshot.received()).isIntact()) {
                    throw new DamagedFileException(snapshot + " is damaged");
                }
                canStart = true;
            }
        }
        if (!canStart) {
            throw new StorageException(
                    "The node dropped its history faster than it could be copied: give it a larger history_mib");
        }
    }

    /** Files are replaced by longer ones, so a listing that has lost a file is taken again. */
    private void copyIndex() {
        boolean whole;
        do {
            whole = from.list().stream()
                    .filter(name -> PendingFile.isPublished(name) && !to.exists(name))
                    .allMatch(this::copyIfStillThere);
        } while (!whole);
    }

    private boolean copyIfStillThere(String name) {
        return PendingFile.copyIfStillThere(from, name, to, Long.MAX_VALUE);
    }
}
