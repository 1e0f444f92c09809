package org.shortfall.replica.files;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.shortfall.consensus.DiskState;
import org.shortfall.consensus.Settings;
import org.shortfall.consensus.Snapshot;
import org.shortfall.consensus.StartState;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.Journal;
import org.shortfall.storage.JournalRecord;
import org.shortfall.storage.Origin;
import org.shortfall.storage.Recovery;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.Snapshots;
import org.shortfall.storage.StorageException;

/** What a replica or a witness finds in its data folder when it starts. */
public record Recovered(Snapshot snapshot, StartState log, DiskState disk, Journal journal) {
    public static Recovered from(DataFolder folder, Executor background, Consumer<String> events) {
        return from(folder, background, events, StartState::new);
    }

    public static Recovered ofWitness(
            DataFolder folder, Settings settings, Executor background, Consumer<String> events) {
        return from(folder, background, events, start -> new StartState(start, settings));
    }

    /** Three voters take two for a majority, and nine need witnesses that began with this journal. So a folder must not change sides unseen. */
    public void requireSuits(Settings settings) {
        String problem = null;
        if (!settings.hasWitnesses() && log.isOfNineVoters()) {
            problem =
                    "This node's data folder belongs to a shard of nine voters, but cluster.toml lists no witnesses. Give it the cluster's current cluster.toml";
        } else if (settings.hasWitnesses() && log.isOfThreeVoters() && disk == DiskState.INTACT && !log.isDamaged()) {
            problem = "cluster.toml lists witnesses, but this node's journal has not been copied to its site's two."
                    + " Run 'shortfall seed-witnesses' for this node. If the folder is an old copy from before that, empty it";
        }
        if (problem != null) {
            journal.close();
            throw new StorageException(problem);
        }
    }

    private static Recovered from(
            DataFolder folder, Executor background, Consumer<String> events, Function<Snapshot, StartState> startAt) {
        Snapshot snapshot = newestIntactSnapshot(folder.snapshots(), events);
        StartState log = startAt.apply(snapshot);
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
