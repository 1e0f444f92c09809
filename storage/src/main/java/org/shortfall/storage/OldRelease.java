package org.shortfall.storage;

import java.util.List;

/**
 * Recognises a data folder that release 0.4.0 or an earlier one last ran. Those releases kept no high-water file, so nothing shows
 * whether such a folder is current, and only an operator can say that it is.
 */
public final class OldRelease {
    /** An empty file in a folder that an operator has upgraded from before version 7, together with every other node's. */
    private static final String UPGRADED = "upgraded-together";

    private OldRelease() {}

    /** It writes nothing, so the old release can still run a folder that is refused. */
    public static boolean lastRan(Disk disk) {
        return disk.exists(IdentityFile.NAME)
                && !HighWater.wasStarted(disk)
                && !BackupMarker.isIn(disk)
                && hasRecords(disk);
    }

    /** Every start writes a record, so only a folder that has never been started has none. */
    private static boolean hasRecords(Disk disk) {
        List<Segment> segments = Segment.list(disk);
        if (segments.isEmpty()) {
            return false;
        }
        try (JournalReader reader = new JournalReader(segments)) {
            return reader.next() != null || segments.getFirst().number() > 1;
        }
    }

    static void markUpgraded(Disk disk) {
        if (!isUpgraded(disk)) {
            disk.create(UPGRADED).close();
            disk.syncFolder();
        }
    }

    public static boolean isUpgraded(Disk disk) {
        return disk.exists(UPGRADED);
    }
}
