package org.shortfall.audit;

import java.util.List;
import java.util.Optional;
import org.shortfall.consensus.Entry;
import org.shortfall.consensus.LogFold;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.InputBatch;
import org.shortfall.storage.Disk;
import org.shortfall.storage.History;
import org.shortfall.storage.JournalRecord;
import org.shortfall.storage.Replay;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.StorageException;

/** Recognises a data folder whose shard has yet to activate {@link Version#OLDEST_PEER}. It applies no input, and writes nothing. */
public final class OldRules {
    private Version active = Version.V1;
    private boolean hasData;

    private OldRules() {}

    /**
     * The folder's version, if it is such an old one. A folder that is empty or can't be read has none: it is rebuilt from its
     * peers, and a replica serves under no old rules however it came by them.
     */
    public static Optional<Version> activeIn(Disk folder) {
        OldRules found = new OldRules();
        try {
            found.read(History.open(folder, null));
        } catch (StorageException _) {
            return Optional.empty();
        }
        return found.hasData && found.isOld() ? Optional.of(found.active) : Optional.empty();
    }

    private boolean isOld() {
        return !active.has(Version.OLDEST_PEER);
    }

    private void read(History history) {
        // Nearly every start ends here, having read only the head of one snapshot.
        List<SnapshotId> snapshots = history.snapshots();
        if (!snapshots.isEmpty()) {
            hasData = true;
            active = Audit.fromHead(
                    history, history.read(snapshots.getLast()), state -> state.sections.versions.active());
        }
        if (isOld()) {
            readJournal(history);
        }
    }

    private void readJournal(History history) {
        try (Replay replay = history.from(Long.MAX_VALUE)) {
            SnapshotId snapshot = replay.snapshot();
            LogFold fold = new LogFold(
                    snapshot == null ? 0 : snapshot.index(), snapshot == null ? 0 : snapshot.term(), this::onCommitted);
            for (JournalRecord record; isOld() && (record = replay.next()) != null; ) {
                if (record.type() != JournalRecord.Type.GAP) {
                    fold.accept(record.bytes());
                }
            }
        }
    }

    private void onCommitted(Entry entry) {
        for (InputBatch batch : InputBatch.unpack(entry.payload())) {
            hasData = true;
            Activation.in(batch.body())
                    .filter(activation -> activation.version().has(active))
                    .ifPresent(activation -> active = activation.version());
        }
    }
}
