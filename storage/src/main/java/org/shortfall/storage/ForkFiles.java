package org.shortfall.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a node keeps for its shard's children until they have fetched it: a snapshot of the state at the fork, and the fill
 * index as it was then. It is no part of the history, so nothing trims it. The snapshot's index is the version of the slot
 * table, and it is published last, so it says that the rest is there.
 */
public final class ForkFiles {
    /** In place of a version: the fill index as it is now, of which a child fetches most before the fork. */
    public static final int BEFORE_THE_FORK = 0;

    static final String FOLDER = "fork";

    private static final String HASH_PREFIX = "hash-";
    private static final Pattern NAME = Pattern.compile("[a-z0-9-]+");

    private final Disk dataFolder;
    private final Disk fillIndex;

    ForkFiles(Disk dataFolder, Disk fillIndex) {
        this.dataFolder = dataFolder;
        this.fillIndex = fillIndex;
    }

    /** The version of the table whose files are here, or 0. */
    public long version() {
        return !dataFolder.exists(FOLDER)
                ? 0
                : SnapshotFile.list(disk()).stream()
                        .mapToLong(file -> file.id().index())
                        .max()
                        .orElse(0);
    }

    /** Replaces whatever is here with the fill index's files. Call it while nothing changes them. */
    public void begin() {
        clear();
        Disk disk = disk();
        fillIndex.list().stream().filter(PendingFile::isPublished).forEach(name -> fillIndex.share(name, disk));
        disk.syncFolder();
    }

    /** A child's journal starts after this snapshot, and does not lead up to it. */
    public SnapshotWriter writeSnapshot(int version, long position) {
        return new SnapshotWriter(new SnapshotFile(disk(), new SnapshotId(version, 0, position), true));
    }

    /** Call before the snapshot is published. The name of an empty file tells a child whether two parents have one state. */
    public void noteStateHash(long hash) {
        disk().create(HASH_PREFIX + Long.toHexString(hash)).close();
        disk().syncFolder();
    }

    public static boolean isStateHash(String name) {
        return name.startsWith(HASH_PREFIX);
    }

    /** Empty unless this version's files are all here. */
    public List<String> names(int version) {
        Disk disk = diskOf(version);
        return disk == null
                ? List.of()
                : disk.list().stream().filter(PendingFile::isPublished).toList();
    }

    /** Up to so many bytes of one of the {@link #names}, and none at its end. */
    public byte[] read(int version, String name, long offset, int mostBytes) {
        Disk disk = diskOf(version);
        if (disk == null || offset < 0 || !NAME.matcher(name).matches() || !disk.exists(name)) {
            throw new StorageException("The fork's files in " + dataFolder + " have no " + name);
        }
        try (DiskFile file = disk.open(name)) {
            ByteBuffer bytes = ByteBuffer.allocate(mostBytes);
            file.read(offset, bytes);
            return Arrays.copyOf(bytes.array(), bytes.position());
        }
    }

    /** The snapshot goes first, so that what a crash leaves does not look whole. */
    public void clear() {
        if (dataFolder.exists(FOLDER)) {
            Disk disk = disk();
            SnapshotFile.list(disk).forEach(file -> disk.delete(file.name()));
            disk.syncFolder();
            disk.list().forEach(disk::delete);
        }
    }

    private @Nullable Disk diskOf(int version) {
        return version == BEFORE_THE_FORK ? fillIndex : version() == version ? disk() : null;
    }

    private Disk disk() {
        return dataFolder.subfolder(FOLDER);
    }
}
