package org.shortfall.storage;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.shortfall.storage.identities.SegmentFile;

/** The data folder of a forked shard's node, while it fetches its parent's {@link ForkFiles}. It is locked meanwhile. */
public final class ChildFolder implements ForkReceiver, AutoCloseable {
    private final Disk disk;
    private final Disk.Lock lock;
    private final FolderIdentity identity;
    private final Origin outcome;

    private ChildFolder(Disk disk, FolderIdentity identity, Origin outcome) {
        this.outcome = outcome;
        this.disk = disk;
        this.lock = disk.lock();
        this.identity = identity;
    }

    /** Makes such a folder, unless an earlier try has. That takes one write, so a try that is killed leaves nothing in the way. */
    public static void initialise(Disk disk, FolderIdentity identity) {
        if (!awaitsParent(disk, identity)) {
            try (Disk.Lock _ = disk.lock()) {
                DataFolder.requireUnused(disk);
                new IdentityFile(identity, Origin.FORKING).write(disk);
            }
        }
    }

    /** Empty for any other folder. */
    public static Optional<ChildFolder> open(Disk disk, FolderIdentity identity) {
        return awaitsParent(disk, identity)
                ? Optional.of(new ChildFolder(disk, identity, Origin.INITIALISED))
                : Optional.empty();
    }

    /** For a folder that was lost, unless it has had a peer's snapshot since. It still counts as lost once it has fetched. */
    public static Optional<ChildFolder> ofEmpty(Disk disk, FolderIdentity identity) {
        return SnapshotFile.list(disk).isEmpty()
                ? Optional.of(new ChildFolder(disk, identity, Origin.REBUILT))
                : Optional.empty();
    }

    private static boolean awaitsParent(Disk disk, FolderIdentity identity) {
        try {
            return disk.exists(IdentityFile.NAME)
                    && IdentityFile.readOwn(disk, identity).origin() == Origin.FORKING;
        } catch (DamagedFileException _) {
            return false;
        }
    }

    /**
     * Drops all but these files of the fill index, whose names say what they hold, and returns the names that are still to
     * fetch. An earlier try's snapshot goes too, as it may have come from another node.
     */
    @Override
    public List<String> keepOnly(List<String> names) {
        PendingFile.deleteLeftovers(disk);
        SnapshotFile.list(disk).forEach(file -> disk.delete(file.name()));
        Disk index = disk.subfolder(DataFolder.FILL_INDEX);
        Set<String> kept = Set.copyOf(names);
        index.list().stream().filter(name -> !kept.contains(name)).forEach(index::delete);
        index.syncFolder();
        return names.stream()
                .filter(name -> !index.exists(name) && !ForkFiles.isStateHash(name))
                .toList();
    }

    @Override
    public PendingFile receive(String name) {
        if (name.contains("/")) {
            throw new StorageException(name + " is not the name of a file");
        }
        return new PendingFile(SnapshotFile.isName(name) ? disk : disk.subfolder(DataFolder.FILL_INDEX), name);
    }

    /** From here on it is a data folder whose journal starts after the snapshot. */
    @Override
    public void finish() {
        List<SnapshotFile> snapshots = SnapshotFile.list(disk);
        if (snapshots.size() != 1 || !snapshots.getFirst().isIntact()) {
            throw new DamagedFileException("The snapshot that " + disk + " fetched is damaged");
        }
        startJournalAs(outcome);
    }

    /**
     * Gives up the fetch, because the shard is already running and this must be an old disk. The folder counts as empty
     * from now on, so the node rebuilds from its peers. The fill index's segments stay: each is named by its content, and is used
     * only if a peer's snapshot names it.
     */
    public void abandon() {
        var _ = keepOnly(SegmentFile.namesIn(disk.subfolder(DataFolder.FILL_INDEX)));
        startJournalAs(Origin.REBUILT);
    }

    @Override
    public void close() {
        lock.close();
    }

    private void startJournalAs(Origin origin) {
        Segment.list(disk).forEach(segment -> disk.delete(segment.name()));
        DataFolder.createJournal(disk, new SegmentSupply(disk, StorageOptions.DEFAULTS));
        new IdentityFile(identity, origin).write(disk);
    }
}
