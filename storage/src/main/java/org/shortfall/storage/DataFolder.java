package org.shortfall.storage;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.shortfall.storage.identities.SegmentFile;

/**
 * One node's files, locked for its use. Recover the journal first. After that the journal belongs to one thread, and
 * the snapshots, {@link #trim()} and the journal's background work to one other.
 */
public final class DataFolder implements AutoCloseable {
    static final String FILL_INDEX = "fill-index";

    private final Disk disk;
    private final Disk.Lock lock;
    private final Origin origin;
    private final StorageOptions options;
    private final SegmentSupply supply;
    private final @Nullable Archiver archive;
    private @Nullable HighWater highWater;

    private DataFolder(
            Disk disk,
            Disk.Lock lock,
            boolean isUnmarkedBackup,
            FolderIdentity identity,
            StorageOptions options,
            Consumer<String> events) {
        this.disk = disk;
        this.lock = lock;
        this.options = options;
        this.supply = new SegmentSupply(disk, options);
        // A folder that has lost its identity file is treated like any other damaged disk, and rebuilt. Waiting for an
        // operator instead could stop the shard.
        if (!SetAside.isCondemned(disk) && hasLostIdentity(disk)) {
            SetAside.DAMAGED.condemn(disk);
        }
        SetAside.finish(disk, events);
        boolean isNew = !disk.exists(IdentityFile.NAME);
        if (isNew) {
            create(disk, identity, supply);
        }
        this.origin = IdentityFile.readOwn(disk, identity).origin();
        if (origin == Origin.ARCHIVE) {
            throw new StorageException(disk + " is an archive, not a data folder");
        } else if (origin == Origin.FORKING) {
            throw new StorageException(disk + " has not fetched its parent shard's state yet");
        }
        PendingFile.deleteLeftovers(disk);
        if (isUnmarkedBackup && !isNew) {
            BackupMarker.add(disk);
        }
        // A killed process may have left names that can be seen but are not yet durable.
        disk.syncFolder();
        Supplier<Disk> archiveDisk = options.archive();
        this.archive =
                archiveDisk == null ? null : new Archiver(() -> ArchiveFolder.open(archiveDisk.get(), identity, disk));
    }

    /** Makes a data folder for a node of a new cluster. */
    public static void initialise(Disk disk, FolderIdentity identity) {
        try (Disk.Lock _ = disk.lock()) {
            requireUnused(disk);
            create(disk, identity, new SegmentSupply(disk, StorageOptions.DEFAULTS));
            new IdentityFile(identity, Origin.INITIALISED).write(disk);
        }
    }

    static void requireUnused(Disk disk) {
        if (disk.exists(IdentityFile.NAME)) {
            throw new StorageException(disk + " already holds the data of "
                    + IdentityFile.read(disk).identity());
        }
        if (holdsData(disk)) {
            throw new StorageException(disk + " holds data but no identity file, so it could be anyone's");
        }
    }

    /**
     * Opens a node's folder, and refuses anyone else's. One that is empty becomes {@link Origin#REBUILT}. So does one
     * that was condemned or has lost its identity file, once its files are set aside.
     *
     * @param events hears what was set aside, for the operator's log
     */
    public static DataFolder open(Disk disk, FolderIdentity identity, StorageOptions options, Consumer<String> events) {
        boolean isUnmarkedBackup = BackupMarker.isMissingFrom(disk);
        Disk.Lock lock = disk.lock();
        try {
            return new DataFolder(disk, lock, isUnmarkedBackup, identity, options, events);
        } catch (RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Call before the journal is recovered. A file in that other folder then shows if this one is ever replaced by an older copy. */
    public void keepHighWaterIn(Disk outside) {
        highWater = new HighWater(disk, outside, IdentityFile.read(disk).identity());
    }

    /** Records that an operator has opened this folder with {@code --upgrade}. */
    public void markUpgraded() {
        OldRelease.markUpgraded(disk);
    }

    public boolean isUpgraded() {
        return OldRelease.isUpgraded(disk);
    }

    /** Whether it is a copy from a release whose recoveries left no trace, and has not been repaired since. */
    public boolean isUntraced() {
        return BackupMarker.isUntraced(disk);
    }

    /** See {@link Disk#oldestRead}. Any thread may ask. */
    public OptionalLong oldestRead() {
        return disk.oldestRead();
    }

    /** For reading its {@link History}, on any thread. {@link #oldestRead} knows of those reads. */
    public Disk readOnlyView() {
        return disk.readOnlyView();
    }

    /** Call when a start finds the folder sound. */
    public void onFoundSound() {
        BackupMarker.forgetUntraced(disk);
    }

    public Origin origin() {
        return origin;
    }

    /** The folder of the fill index. */
    public Disk fillIndex() {
        return disk.subfolder(FILL_INDEX);
    }

    public List<String> skipMarkers() {
        return SkipMarkers.in(disk);
    }

    public ForkFiles forkFiles() {
        return new ForkFiles(disk, fillIndex());
    }

    public Rewind rewind() {
        return new Rewind(disk);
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
        Recovery found = new JournalRecovery(disk, supply, background, consumer).recover(snapshotIndex, received);
        if (highWater != null) {
            Journal.Start end = found.journal().start();
            boolean isKnownToBeEmpty = origin == Origin.REBUILT && end.state() == null;
            if (highWater.mayBePast(end) && !isKnownToBeEmpty) {
                BackupMarker.add(disk);
            }
            highWater.begin();
            found.journal().reportSyncsTo(highWater);
        }
        return BackupMarker.applyTo(found, disk);
    }

    /**
     * From now on {@link #trim()} does not wait for the archive. Files are copied on {@code copying}, and the trimming then goes on, on {@code
     * trimming}. A failure of the archive is reported on {@code copying}, and the history stays here until a later try works.
     */
    public void archiveOn(Executor copying, Executor trimming, Consumer<StorageException> onFailure) {
        if (archive != null) {
            archive.copyOn(copying, () -> trimming.execute(this::trim), onFailure);
        }
    }

    /** Drops, after archiving it, the history that no longer fits. Call it after publishing a snapshot. */
    public void trim() {
        retention(options.budgetBytes(retention(0).usedBytes(), disk.freeBytes()))
                .trim();
        if (archive != null) {
            archive.keepSomeReports(disk);
        }
    }

    /**
     * Drops spare segments or, if there are none, about this much history, though it would fit the configured size. The
     * two newest snapshots and the journal since stay. Returns whether any history went.
     */
    public boolean dropHistory(long bytes) {
        if (supply.hasSpares()) {
            supply.deleteSpares();
            return false;
        }
        long usedBytes = retention(0).usedBytes();
        Retention smaller = retention(Math.max(0, usedBytes - bytes));
        if (archive == null) {
            smaller.trim();
        } else {
            archive.pastBadSectors(smaller::trim);
        }
        return smaller.usedBytes() < usedBytes;
    }

    /** Frees the room of the dropped segments that were kept for reuse. */
    public void dropSpares() {
        if (supply.hasSpares()) {
            supply.deleteSpares();
        }
    }

    /** For a witness, which keeps no history: drops all before the newest snapshot. */
    public void trimToNewestSnapshot() {
        retention(0).keepOnlyNewest();
    }

    /** Reads the journal from the segment that holds the entry after this one. Close it before any trimming. */
    public Optional<Replay> recordsAfter(long index) {
        List<Segment> segments = Segment.holdingAllAfter(index, Segment.list(disk));
        return segments.isEmpty() ? Optional.empty() : Optional.of(new Replay(null, index, segments, Long.MAX_VALUE));
    }

    /** Reads the journal since the newest intact snapshot, as a start would. Any thread may call it. */
    public boolean isRecentJournalDamaged() {
        try (Replay records = History.open(readOnlyView(), null).from(Long.MAX_VALUE)) {
            while (records.next() != null) {
                // Reading checks each record.
            }
            return false;
        } catch (DamagedFileException _) {
            return true;
        } catch (StorageException _) {
            // A later snapshot has taken the place of what was being read.
            return false;
        }
    }

    /** Any thread may call it. */
    public long freeBytes() {
        return disk.freeBytes();
    }

    /** Durably marks the folder's state as wrong, so that the next start sets it aside. Any thread may call it. */
    public void condemnAsDiverged() {
        SetAside.DIVERGED.condemn(disk);
    }

    /** Likewise, for a journal that a recovery has left behind. */
    public void condemnAsAbandoned() {
        SetAside.ABANDONED.condemn(disk);
    }

    /** Unlocks the folder. Close the journal first. */
    @Override
    public void close() {
        try (lock) {
            if (highWater != null) {
                highWater.close();
            }
        }
    }

    private Retention retention(long budgetBytes) {
        return new Retention(disk, budgetBytes, supply, archive);
    }

    private static boolean hasLostIdentity(Disk disk) {
        if (!disk.exists(IdentityFile.NAME)) {
            return holdsData(disk);
        }
        try {
            IdentityFile.read(disk);
            return false;
        } catch (DamagedFileException e) {
            return true;
        }
    }

    /** Whether the folder was made for a new cluster, shard or witness, or is that of an {@link OldRelease}. Neither has a high-water file. */
    public static boolean precedesHighWater(Disk disk) {
        return disk.exists(IdentityFile.NAME) && !HighWater.wasStarted(disk) && !BackupMarker.isIn(disk);
    }

    public static boolean holdsData(Disk disk) {
        return !Segment.list(disk).isEmpty() || !SnapshotFile.list(disk).isEmpty();
    }

    private static void create(Disk disk, FolderIdentity identity, SegmentSupply supply) {
        // What is left of an index may come from a state that was wrong, or from another cluster. Only segments
        // of reports stay: their names say what they hold, so they are either right or never used.
        if (disk.exists(FILL_INDEX)) {
            Disk index = disk.subfolder(FILL_INDEX);
            index.list().stream()
                    .filter(name -> SegmentFile.ofName(name).isEmpty())
                    .forEach(index::delete);
            index.syncFolder();
        }
        new IdentityFile(identity, Origin.REBUILT).write(disk);
        createJournal(disk, supply);
    }

    static void createJournal(Disk disk, SegmentSupply supply) {
        supply.deleteSpares();
        JournalRecovery.create(new Segment(disk, 1), SegmentHeader.FIRST, supply);
    }
}
