package org.shortfall.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.shortfall.storage.identities.SegmentFile;

/**
 * Keeps the history that a data folder drops. Its files form runs: a new run begins whenever the folder's journal does
 * not continue the last one, as after the folder was emptied or restored, when segment numbers come round again.
 */
final class ArchiveFolder {
    private static final int MOST_REPORT_SEGMENTS_AT_ONCE = 64;

    /** An empty file, for a run that has no other yet. */
    private static final String BEGUN = "begun";

    /** A data folder has one such empty file for each place in which it has had an archive. */
    private static final String MARKER = "archived-in-";

    private final Disk disk;

    private ArchiveFolder(Disk disk) {
        this.disk = disk;
    }

    static ArchiveFolder open(Disk disk, FolderIdentity owner, Disk folder) {
        ArchiveFolder archive = new ArchiveFolder(disk);
        boolean isKnown = folder.exists(archive.marker());
        if (isKnown) {
            archive.requireMounted();
        }
        if (!isKnown && !disk.exists(IdentityFile.NAME)) {
            new IdentityFile(owner, Origin.ARCHIVE).write(disk);
        } else if (IdentityFile.readOwn(disk, owner).origin() != Origin.ARCHIVE) {
            throw new StorageException(disk + " is a data folder, so it can't be the archive");
        }
        disk.syncFolder();
        if (!isKnown) {
            folder.create(archive.marker()).close();
        }
        folder.syncFolder();
        List<ArchiveRun> runs = ArchiveRun.list(disk);
        runs.forEach(PendingFile::deleteLeftovers);
        if (!runs.isEmpty() && hasLeft(runs.getLast(), folder)) {
            // The folder's own snapshots may pass the run's before it has anything to archive.
            try (PendingFile file =
                    new PendingFile(new ArchiveRun(disk, runs.getLast().number() + 1), BEGUN)) {
                file.publish();
            }
        }
        return archive;
    }

    /** An empty mount point looks like a new archive, and what is copied there is hidden once the true one is back. */
    void requireMounted() {
        if (!disk.exists(IdentityFile.NAME)) {
            throw new StorageException(
                    "%s is not the archive that this node has used: mount it. If that is lost for good, delete %s from the data folder"
                            .formatted(disk, marker()));
        }
    }

    static boolean isMarker(String name) {
        return name.startsWith(MARKER);
    }

    private String marker() {
        return MARKER + Integer.toHexString(disk.toString().hashCode());
    }

    private static boolean hasLeft(Disk run, Disk folder) {
        List<Segment> own = Segment.list(folder);
        return own.isEmpty() ? isAhead(run, folder) : !continues(run, own.getFirst());
    }

    /** Whether a folder whose oldest segment is {@code first} goes on where the run ends. */
    static boolean continues(Disk run, Segment first) {
        if (isAhead(run, first.disk())) {
            return false;
        }
        List<Segment> archived = Segment.list(run);
        if (archived.isEmpty()) {
            return true;
        }
        Segment last = archived.getLast();
        // A segment is in both the archive and the folder from when it is copied until it is dropped, so the two may
        // overlap by one.
        return first.number() == last.number() + 1 || (first.number() == last.number() && sameBytes(first, last));
    }

    /** Snapshots are archived oldest first. So the folder has gone back, and a recovery may have given up what the run has since. */
    private static boolean isAhead(Disk run, Disk folder) {
        List<SnapshotFile> archived = SnapshotFile.list(run);
        List<SnapshotFile> own = SnapshotFile.list(folder);
        return !archived.isEmpty()
                && (own.isEmpty()
                        || archived.getLast().id().index() > own.getFirst().id().index());
    }

    /** Copies a data folder's oldest segment, as that view of the folder reads it. */
    void keep(Segment oldest, UnaryOperator<Disk> view) {
        PendingFile.copy(view.apply(oldest.disk()), oldest.name(), runFor(oldest), oldest.name());
    }

    /** Copies segments of reports as they appear, so that few are left to copy when a snapshot that names them comes. */
    void keepSomeReports(Disk folder) {
        keepReports(folder.exactView(), MOST_REPORT_SEGMENTS_AT_ONCE);
    }

    void keep(SnapshotFile snapshot, Segment oldest, UnaryOperator<Disk> view) {
        Disk folder = view.apply(snapshot.disk());
        keepReports(folder, Long.MAX_VALUE);
        PendingFile.copy(folder, snapshot.name(), runFor(oldest), snapshot.name());
    }

    /** All runs share them, since a name says what its segment holds. */
    private void keepReports(Disk folder, long most) {
        Disk from = folder.subfolder(DataFolder.FILL_INDEX);
        List<String> names = SegmentFile.namesIn(from);
        if (!names.isEmpty()) {
            Disk to = disk.subfolder(DataFolder.FILL_INDEX);
            PendingFile.deleteLeftovers(to);
            Set<String> archived = Set.copyOf(to.list());
            names.stream()
                    .filter(name -> !archived.contains(name))
                    .limit(most)
                    .forEach(name -> PendingFile.copyIfStillThere(from, name, to, Long.MAX_VALUE));
        }
    }

    private Disk runFor(Segment oldest) {
        List<ArchiveRun> runs = ArchiveRun.list(disk);
        if (runs.isEmpty()) {
            return new ArchiveRun(disk, 1);
        }
        ArchiveRun last = runs.getLast();
        return continues(last, oldest) ? last : new ArchiveRun(disk, last.number() + 1);
    }

    private static boolean sameBytes(Segment one, Segment other) {
        try (DiskFile left = one.open();
                DiskFile right = other.open()) {
            ByteBuffer leftChunk = ByteBuffer.allocate(16 * Block.BYTES);
            ByteBuffer rightChunk = ByteBuffer.allocate(leftChunk.capacity());
            for (long offset = 0; offset <= left.size(); offset += leftChunk.capacity()) {
                left.read(offset, leftChunk.clear());
                right.read(offset, rightChunk.clear());
                if (!leftChunk.flip().equals(rightChunk.flip())) {
                    return false;
                }
            }
            return true;
        }
    }
}
