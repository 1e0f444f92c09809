package org.shortfall.replica.witness;

import java.util.HashMap;
import java.util.Map;
import org.shortfall.consensus.EntryRead;
import org.shortfall.consensus.Snapshot;
import org.shortfall.replica.files.SnapshotTransfers;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.JournalRecord;
import org.shortfall.storage.Replay;
import org.shortfall.storage.SnapshotWriter;

/** A witness's folder, apart from the journal's end. In place of a snapshot it has a file with no state, whose name says where its log starts. Confined to one thread. */
final class WitnessFiles {
    /** A reader that has just passed this entry. */
    private record Cursor(Replay records, long index) {}

    private final DataFolder folder;

    /** By peer. Without them, each batch would read its segment from the beginning. */
    private final Map<Integer, Cursor> cursors = new HashMap<>();

    WitnessFiles(DataFolder folder) {
        this.folder = folder;
    }

    void startLogAt(Snapshot start) {
        try (SnapshotWriter file = folder.snapshots()
                .write(SnapshotTransfers.id(start), start.mode().label())) {
            file.publish();
        }
        closeCursors();
        folder.trimToNewestSnapshot();
    }

    /** It leaves the read incomplete if the entries have been dropped since it was asked for. */
    void fill(EntryRead read) {
        Cursor cursor = cursors.remove(read.peer());
        if (cursor != null && cursor.index() == read.afterIndex()) {
            fillFrom(cursor.records(), read);
        } else if (cursor != null) {
            cursor.records().close();
        }
        if (!read.isComplete()) {
            folder.recordsAfter(read.afterIndex()).ifPresent(records -> fillFrom(records, read));
        }
    }

    void closeCursors() {
        cursors.values().forEach(cursor -> cursor.records().close());
        cursors.clear();
    }

    private void fillFrom(Replay records, EntryRead read) {
        for (JournalRecord next; !read.isComplete() && (next = records.next()) != null; ) {
            if (next.type() == JournalRecord.Type.ENTRY && next.index() > read.afterIndex()) {
                read.accept(next.bytes());
            }
        }
        if (read.isComplete()) {
            cursors.put(read.peer(), new Cursor(records, read.lastIndex()));
        } else {
            records.close();
        }
    }
}
