package org.shortfall.storage;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.shortfall.storage.Recovery.Condition;
import org.shortfall.storage.identities.SegmentFile;

/**
 * Copies a data folder that a node may be writing, and reads the copy back. It is what a crash would have left at one moment: the
 * journal up to a whole write, and nothing from after it. Its identity file comes last, so half a backup is no data folder.
 */
public final class Backup {
    private final Disk from;
    private final Disk to;

    private Backup(Disk from, Disk to) {
        this.from = from;
        this.to = to;
    }

    /** Returns the result of {@code check}, which judges what the copy holds, and throws to leave it unfinished. */
    public static <T> T copy(Path folder, Path target, Function<History, T> check) {
        Disk from = FileDisk.readOnly(folder);
        IdentityFile identity = identityOf(from);
        Backup backup = new Backup(from, FileDisk.open(target));
        // A snapshot is published only once the fill index has reached it, and the journal is ahead of both, so they
        // are copied
        // in that order. The first round may outlast the node's history, and the second adds little.
        backup.copySnapshotsAndIndex();
        backup.copySnapshotsAndIndex();
        backup.copyFork();
        backup.copyJournal();
        SkipMarkers.in(from).forEach(backup::copyIfStillThere);
        if (!identityOf(from).equals(identity)) {
            throw new StorageException("The node began to rebuild " + from + " while it was being copied");
        }
        backup.dropUnusableSnapshots();
        backup.verifyFiles();
        T result = check.apply(History.ofCopy(backup.to, identity.identity()));
        BackupMarker.write(backup.to);
        identity.write(backup.to);
        return result;
    }

    private static IdentityFile identityOf(Disk folder) {
        if (!folder.exists(IdentityFile.NAME)) {
            throw new StorageException(folder + " is not a node's data folder: it has no identity file");
        }
        IdentityFile identity = IdentityFile.read(folder);
        if (identity.origin() == Origin.FORKING) {
            throw new StorageException(folder + " has not fetched its parent shard's state yet: back up the parent");
        }
        return identity;
    }

    private void copySnapshotsAndIndex() {
        SnapshotFile.list(from).reversed().stream()
                .map(SnapshotFile::name)
                .filter(name -> !to.exists(name))
                .forEach(this::copyIfStillThere);
        if (from.exists(DataFolder.FILL_INDEX)) {
            within(DataFolder.FILL_INDEX).copyAll();
        }
    }

    /** The node deletes these once the new shards have them, and they are then of no use here either. */
    private void copyFork() {
        ForkFiles fork = new ForkFiles(from, from);
        long version = fork.version();
        if (version != 0) {
            within(ForkFiles.FOLDER).copyAll();
            if (fork.version() != version) {
                new ForkFiles(to, to).clear();
            }
        }
    }

    /** The newest segment goes first, as the node may drop the oldest meanwhile, and write over them. */
    private void copyJournal() {
        JournalReader.End end = endOfJournal(from);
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

    static JournalReader.End endOfJournal(Disk disk) {
        List<Segment> newest = Segment.holdingAllAfter(Long.MAX_VALUE, Segment.list(disk));
        if (newest.isEmpty()) {
            throw new DamagedFileException("The journal in " + disk + " is missing or damaged");
        }
        return readThrough(newest);
    }

    private static JournalReader.End readThrough(List<Segment> segments) {
        try (JournalReader reader = new JournalReader(segments)) {
            while (reader.next() != null) {}
            if (reader.end().condition() == Condition.DAMAGED) {
                throw new DamagedFileException(reader.end().detail());
            }
            return reader.end();
        }
    }

    private void dropUnusableSnapshots() {
        List<Segment> journal = Segment.list(to);
        SnapshotFile.list(to).stream()
                .filter(snapshot ->
                        Segment.holdingAllAfter(snapshot.id().index(), journal).isEmpty())
                .forEach(snapshot -> to.delete(snapshot.name()));
        if (SnapshotFile.list(to).isEmpty()
                && Segment.holdingAllAfter(0, journal).isEmpty()) {
            throw new StorageException(
                    "The node dropped its history faster than it could be copied: give it a larger history_mib");
        }
    }

    private void verifyFiles() {
        var _ = readThrough(Segment.list(to));
        verifyFolder(to);
        Stream.of(DataFolder.FILL_INDEX, ForkFiles.FOLDER)
                .filter(to::exists)
                .map(to::subfolder)
                .forEach(Backup::verifyFolder);
    }

    private static void verifyFolder(Disk disk) {
        for (SnapshotFile snapshot : SnapshotFile.list(disk)) {
            if (!snapshot.isIntact()) {
                throw new DamagedFileException(snapshot + " is damaged");
            }
        }
        for (String name : SegmentFile.namesIn(disk)) {
            try (DiskFile file = disk.open(name)) {
                SegmentFile.ofName(name).orElseThrow().verify(file);
            }
        }
    }

    /** Files are replaced by longer ones, so a listing that has lost a file is taken again. */
    private void copyAll() {
        for (List<String> gone = List.of(); ; ) {
            List<String> names = from.list().stream()
                    .filter(name -> PendingFile.isPublished(name) && !to.exists(name))
                    .toList();
            gone.stream()
                    .filter(name -> names.contains(name) && !from.exists(name))
                    .findFirst()
                    .ifPresent(name -> {
                        throw new StorageException("Can't read " + name + " in " + from + ": it is a link to nothing");
                    });
            gone = names.stream().filter(name -> !copyIfStillThere(name)).toList();
            if (gone.isEmpty()) {
                return;
            }
        }
    }

    private Backup within(String folder) {
        return new Backup(from.subfolder(folder), to.subfolder(folder));
    }

    private boolean copyIfStillThere(String name) {
        return PendingFile.copyIfStillThere(from, name, to, Long.MAX_VALUE);
    }
}
