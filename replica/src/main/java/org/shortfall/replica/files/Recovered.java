package org.shortfall.replica.files;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.shortfall.consensus.DiskState;
import org.shortfall.consensus.Snapshot;
import org.shortfall.consensus.StartState;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.Journal;
import org.shortfall.storage.JournalRecord;
import org.shortfall.storage.Origin;
import org.shortfall.storage.Recovery;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.Snapshots;

/** What a replica finds in its data folder when it starts. */
public record Recovered(Snapshot snapshot, StartState log, DiskState disk, Journal journal) {
    public static Recovered from(DataFolder folder, Executor background, Consumer<String> events) {
        Snapshot snapshot = newestIntactSnapshot(folder.snapshots(), events);
        StartState log = new StartState(snapshot);
        boolean[] hasState = {false};
        Recovery recovery = folder.recoverJournal(snapshot.index(), background, record -> {
            hasState[0] |= record.type() == JournalRecord.Type.STATE;
            if (record.type() != JournalRecord.Type.GAP) {
                log.accept(record.bytes());
            }
        });
        if (!recovery.detail().isEmpty()) {
            events.accept(recovery.detail());
        }
        DiskState disk = DiskState.INTACT;
        if (recovery.condition() == Recovery.Condition.DAMAGED) {
            disk = DiskState.DAMAGED;
        } else if (folder.origin() == Origin.REBUILT && !hasState[0]) {
            disk = DiskState.EMPTY;
        }
        if (disk == DiskState.INTACT && !log.isDamaged()) {
            folder.onFoundSound();
        } else if (folder.isUntraced()) {
            disk = DiskState.UNTRACED;
        }
        return new Recovered(snapshot, log, disk, recovery.journal());
    }

    private static Snapshot newestIntactSnapshot(Snapshots snapshots, Consumer<String> events) {
        for (SnapshotId id : snapshots.list().reversed()) {
            if (snapshots.isIntact(id)) {
                return SnapshotTransfers.describe(snapshots, id);
            }
            events.accept("discarding the damaged snapshot at position " + id.position());
            snapshots.discard(id);
        }
        return Snapshot.NONE;
    }
}
