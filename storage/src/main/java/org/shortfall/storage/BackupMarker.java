package org.shortfall.storage;

/**
 * An empty file in a backup. A folder that has it lacks all that its node has acknowledged since, so it starts as a damaged one.
 * The node records that in its journal, and the marker then goes.
 */
final class BackupMarker {
    private static final String NAME = "backup";

    private BackupMarker() {}

    static void write(Disk disk) {
        try (PendingFile file = new PendingFile(disk, NAME)) {
            file.publish();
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
                        disk + " was restored from a backup, so it counts as damaged until it has caught up");
    }
}
