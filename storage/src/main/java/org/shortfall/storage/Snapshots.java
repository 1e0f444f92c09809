package org.shortfall.storage;

import java.util.List;

/** A data folder's snapshots. One thread at a time may use them, and it need not be the journal's. */
public final class Snapshots {
    private final Disk disk;

    Snapshots(Disk disk) {
        this.disk = disk;
    }

    /** The published snapshots, oldest first. */
    public List<SnapshotId> list() {
        return SnapshotFile.list(disk).stream().map(SnapshotFile::id).distinct().toList();
    }

    /** Starts a snapshot. Publish it only once the journal has synced its last entry. */
    public SnapshotWriter write(SnapshotId id) {
        return write(id, "");
    }

    public SnapshotWriter write(SnapshotId id, String label) {
        return new SnapshotWriter(new SnapshotFile(disk, id, false, label));
    }

    /** Which sites counted among nine voters, in the sequencer's form. It is part of the file's name, and is usually empty. */
    public String labelOf(SnapshotId id) {
        return find(id).label();
    }

    public SnapshotReader read(SnapshotId id) {
        return find(id).read();
    }

    /** Reads the whole file. */
    public boolean isIntact(SnapshotId id) {
        return find(id).isIntact();
    }

    /** Deletes a damaged snapshot. Recovery from an older one says whether the journal makes up for it. */
    public void discard(SnapshotId id) {
        files(id).forEach(file -> disk.delete(file.name()));
        disk.syncFolder();
    }

    public SnapshotSource send(SnapshotId id) {
        return new SnapshotSource(disk.open(find(id).name()));
    }

    /** Starts to take a peer's snapshot. Once it is published, call {@link Journal#markGap}. */
    public SnapshotReceiver receive(SnapshotId id) {
        return receive(id, "");
    }

    public SnapshotReceiver receive(SnapshotId id, String label) {
        return new SnapshotReceiver(new SnapshotFile(disk, id, true, label));
    }

    private SnapshotFile find(SnapshotId id) {
        List<SnapshotFile> files = files(id);
        if (files.isEmpty()) {
            throw new DamagedFileException(new SnapshotFile(disk, id, false) + " is missing");
        }
        return files.getLast();
    }

    private List<SnapshotFile> files(SnapshotId id) {
        return SnapshotFile.list(disk).stream().filter(f -> f.id().equals(id)).toList();
    }
}
