package org.shortfall.storage;

import java.util.Comparator;
import java.util.List;

/** The {@link ForkFiles} of a parent's node that did not see the fork, as it fetches them from a peer. */
public final class ForkCopy implements ForkReceiver {
    private final Disk disk;

    public ForkCopy(Disk dataFolder) {
        disk = dataFolder.subfolder(ForkFiles.FOLDER);
    }

    /** The snapshot comes last, since it says that the rest is there. */
    @Override
    public List<String> keepOnly(List<String> names) {
        dropSnapshots();
        disk.list().stream().filter(name -> !names.contains(name)).forEach(disk::delete);
        disk.syncFolder();
        return names.stream()
                .filter(name -> !disk.exists(name))
                .sorted(Comparator.comparing(SnapshotFile::isName))
                .toList();
    }

    @Override
    public PendingFile receive(String name) {
        if (name.contains("/")) {
            throw new StorageException(name + " is not the name of a file");
        }
        return new PendingFile(disk, name);
    }

    @Override
    public void finish() {
        List<SnapshotFile> snapshots = SnapshotFile.list(disk);
        if (snapshots.size() != 1 || !snapshots.getFirst().isIntact()) {
            dropSnapshots();
            throw new DamagedFileException("The snapshot that " + disk + " fetched is damaged");
        }
    }

    private void dropSnapshots() {
        SnapshotFile.list(disk).forEach(file -> disk.delete(file.name()));
        disk.syncFolder();
    }
}
