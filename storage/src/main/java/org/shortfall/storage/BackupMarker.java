package org.shortfall.storage;

/**
 * An empty file in a backup, or in a folder that was found to be an old copy. A folder that has it lacks all that its node has acknowledged since, so it starts as a damaged one.
 * The node records that in its journal, and the marker then goes.
 */
final class BackupMarker {
    private static final String NAME = "backup";

    /** Beside it, for a copy from release 0.4.0 or earlier, whose recoveries left no trace. It stays until the folder is repaired. */
    private static final String UNTRACED = "backup-untraced";

    private BackupMarker() {}

    static void write(Disk disk) {
        try (PendingFile file = new PendingFile(disk, NAME)) {
            file.publish();
        }
    }

    /** Release 0.4.0 wrote no marker. But its backups lack the lock's file, and the blank space after their journal's end. */
    static boolean isMissingFrom(Disk disk) {
        try {
            if (!disk.isKnownToBeUnused() || HighWater.wasStarted(disk) || disk.exists(NAME)) {
                return false;
            }
            JournalReader.End end = Backup.endOfJournal(disk);
            return end.segment().size() == Block.offsetOf(end.place());
        } catch (DamagedFileException _) {
            return false;
        }
    }

    /** For a folder that turns out to be a copy. */
    static void add(Disk disk) {
        if (!disk.exists(NAME)) {
            if (!HighWater.wasStarted(disk) && !isUntraced(disk)) {
                disk.create(UNTRACED).close();
            }
            write(disk);
        }
    }

    static boolean isIn(Disk disk) {
        return disk.exists(NAME);
    }

    static boolean isUntraced(Disk disk) {
        return disk.exists(UNTRACED);
    }

    static void forgetUntraced(Disk disk) {
        if (isUntraced(disk)) {
            disk.delete(UNTRACED);
        }
    }

    static Recovery applyTo(Recovery found, Disk disk) {
        if (!disk.exists(NAME)) {
            return found;
        }
        found.journal().onceStateIsSaved(() -> {
            disk.delete(NAME);
            disk.syncFolder();
        });
        return found.condition() == Recovery.Condition.DAMAGED
                ? found
                : new Recovery(
                        found.journal(),
                        Recovery.Condition.DAMAGED,
                        disk
                                + " is a backup or an older copy, or has lost its high-water file, so it counts as damaged until it has caught up");
    }
}
