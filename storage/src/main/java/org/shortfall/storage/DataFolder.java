package org.shortfall.storage;

import java.nio.ByteBuffer;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's files, locked for its use. Recover the journal first. After that the journal belongs to one thread, and
 * the snapshots, {@link #trim()} and the journal's background work to one other.
 */
public final class DataFolder implements AutoCloseable {
    private final Disk disk;
    private final Disk.Lock lock;
    private final Origin origin;
    private final StorageOptions options;
    private final SegmentSupply supply;
    private final @Nullable Archive archive;

    private DataFolder(Disk disk, Disk.Lock lock, FolderIdentity identity, StorageOptions options) {
        this.disk = disk;
        this.lock = lock;
        this.options = options;
        this.supply = new SegmentSupply(disk, options);
        if (!disk.exists(IdentityFile.NAME)) {
            create(disk, identity, supply);
        }
        this.origin = readOrigin(disk, identity);
        if (origin == Origin.ARCHIVE) {
            throw new StorageException(disk + " is an archive, not a data folder");
        }
        PendingFile.deleteLeftovers(disk);
        // A killed process may have left names that can be seen but are not yet durable.
        disk.syncFolder();
        Disk archiveDisk = options.archive();
        this.archive = archiveDisk == null ? null : Archive.open(archiveDisk, identity);
    }

    /** Makes a data folder for a node of a new cluster. */
    public static void initialise(Disk disk, FolderIdentity identity) {
        try (Disk.Lock _ = disk.lock()) {
            if (disk.exists(IdentityFile.NAME)) {
                throw new StorageException(disk + " already holds the data of "
                        + IdentityFile.read(disk).identity());
            }
            create(disk, identity, new SegmentSupply(disk, StorageOptions.DEFAULTS));
            new IdentityFile(identity, Origin.INITIALISED).write(disk);
        }
    }

    /** Opens a node's folder. An empty one becomes {@link Origin#REBUILT}; anyone else's is refused. */
    public static DataFolder open(Disk disk, FolderIdentity identity, StorageOptions options) {
        Disk.Lock lock = disk.lock();
        try {
            return new DataFolder(disk, lock, identity, options);
        } catch (RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    public Origin origin() {
        return origin;
    }

    /** See {@link Disk#scratch}. Any thread may call it. */
    public ByteBuffer scratch(int sizeBytes) {
        return disk.scratch(sizeBytes);
    }

    public Snapshots snapshots() {
        return new Snapshots(disk);
    }

    /**
     * Streams, in the order written, the latest state and every record since the first entry above {@code
     * snapshotIndex}, usually with some older ones first. All that is streamed is durable once this returns.
     *
     * @param snapshotIndex of the snapshot that the caller starts from, or 0 for none
     * @param background prepares segments; it must be the executor that runs {@link #trim()}
     */
    public Recovery recoverJournal(long snapshotIndex, Executor background, Consumer<JournalRecord> consumer) {
        boolean received = SnapshotFile.list(disk).stream()
                .anyMatch(file -> file.received() && file.id().index() == snapshotIndex);
        return new JournalRecovery(disk, supply, background, consumer).recover(snapshotIndex, received);
    }

    /** Drops, after archiving it, the history that no longer fits. Call it after publishing a snapshot. */
    public void trim() {
        new Retention(disk, options.historyBytes(), supply, archive).trim();
    }

    /** Unlocks the folder. Close the journal first. */
    @Override
    public void close() {
        lock.close();
    }

    private static Origin readOrigin(Disk disk, FolderIdentity identity) {
        try {
            return IdentityFile.readOwn(disk, identity).origin();
        } catch (DamagedFileException e) {
            throw new LostIdentityException(String.valueOf(e.getMessage()));
        }
    }

    private static void create(Disk disk, FolderIdentity identity, SegmentSupply supply) {
        if (!Segment.list(disk).isEmpty() || !SnapshotFile.list(disk).isEmpty()) {
            throw new LostIdentityException(disk + " holds data but no identity file, so it could be anyone's");
        }
        new IdentityFile(identity, Origin.REBUILT).write(disk);
        supply.deleteSpares();
        JournalRecovery.create(new Segment(disk, 1), SegmentHeader.FIRST, supply);
    }
}
