package org.shortfall.storage;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.shortfall.storage.identities.SegmentFile;

/**
 * Empties a data folder that can't be trusted, and keeps its files in a subfolder as evidence. One rename, of the
 * identity file, condemns the folder. That file leaves last, so any start in between finishes the job.
 */
enum SetAside {
    DAMAGED("its identity file was damaged or gone"),
    DIVERGED("its state differed from its peers'"),
    ABANDONED("its journal was from before a recovery, or was a copy from release 0.4.0 or earlier");

    private final String cause;

    SetAside(String cause) {
        this.cause = cause;
    }

    /** Once this returns, no start will use the folder's files. It writes no data, so it works on a full disk. */
    void condemn(Disk disk) {
        if (disk.exists(IdentityFile.NAME)) {
            disk.rename(IdentityFile.NAME, marker());
        } else if (!disk.exists(marker())) {
            disk.create(marker()).close();
        }
        disk.syncFolder();
    }

    static boolean isCondemned(Disk disk) {
        return Arrays.stream(values()).anyMatch(kind -> disk.exists(kind.marker()));
    }

    /** Call at every start, with the folder locked. */
    static void finish(Disk disk, Consumer<String> events) {
        for (SetAside kind : values()) {
            if (disk.exists(kind.marker())) {
                kind.moveFiles(disk, events);
            }
            if (disk.exists(kind.folderName())) {
                makeRoom(disk.subfolder(kind.folderName()), events);
            }
        }
    }

    private void moveFiles(Disk disk, Consumer<String> events) {
        // A killed process may have left the marker visible but not durable.
        disk.syncFolder();
        PendingFile.deleteLeftovers(disk);
        new SegmentSupply(disk, StorageOptions.DEFAULTS).deleteSpares();
        makeRoom(disk, events);
        Disk evidence = disk.subfolder(folderName());
        // The identity file is moved last, so a subfolder that has one holds the evidence of an earlier failure. It is
        // cleared to make way for this one's.
        if (evidence.exists(IdentityFile.NAME)) {
            filesBut(IdentityFile.NAME, evidence).forEach(evidence::delete);
            evidence.syncFolder();
            evidence.delete(IdentityFile.NAME);
        }
        evidence.syncFolder();
        shareReports(disk, evidence);
        filesBut(marker(), disk).stream()
                .filter(name -> !ArchiveFolder.isMarker(name))
                .forEach(name -> disk.rename(name, folderName() + "/" + name));
        evidence.syncFolder();
        disk.syncFolder();
        disk.rename(marker(), folderName() + "/" + IdentityFile.NAME);
        evidence.syncFolder();
        disk.syncFolder();
        events.accept("rebuilds from its peers, because %s. Its old files are in %s".formatted(cause, evidence));
    }

    /** The old snapshots name segments of reports, which the rebuilt folder keeps too. */
    private static void shareReports(Disk disk, Disk evidence) {
        Disk from = disk.subfolder(DataFolder.FILL_INDEX);
        Disk to = evidence.subfolder(DataFolder.FILL_INDEX);
        to.list().forEach(to::delete);
        SegmentFile.namesIn(from).forEach(name -> from.share(name, to));
        to.syncFolder();
    }

    /**
     * The rebuilt folder will grow as large as the old one, so where both don't fit, the old history goes. Its latest
     * state stays whatever happens: after a mistake at every site, it could be the last copy.
     */
    private static void makeRoom(Disk old, Consumer<String> events) {
        long bytes = sizeOf(old);
        if (old.freeBytes() < bytes) {
            SegmentSupply supply = new SegmentSupply(old, StorageOptions.DEFAULTS);
            new Retention(old, 0, supply, null).trim();
            supply.deleteSpares();
            if (sizeOf(old) < bytes) {
                events.accept("is short of space, so %s keeps only its two newest snapshots and the journal since"
                        .formatted(old));
            }
        }
    }

    private static long sizeOf(Disk disk) {
        return Segment.list(disk).stream().mapToLong(Segment::size).sum()
                + SnapshotFile.list(disk).stream().mapToLong(SnapshotFile::size).sum();
    }

    private static List<String> filesBut(String kept, Disk disk) {
        return disk.list().stream().filter(name -> !name.equals(kept)).toList();
    }

    private String folderName() {
        return name().toLowerCase(Locale.ROOT);
    }

    private String marker() {
        return folderName() + "-" + IdentityFile.NAME;
    }
}
