package org.shortfall.audit;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.shortfall.consensus.LogRecords;
import org.shortfall.ledger.Rig;
import org.shortfall.model.Version;
import org.shortfall.protocol.Activation;
import org.shortfall.protocol.Body;
import org.shortfall.protocol.InputBatch;
import org.shortfall.protocol.SnapshotChunks;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.Disk;
import org.shortfall.storage.FileDisk;
import org.shortfall.storage.FolderIdentity;
import org.shortfall.storage.Journal;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.SnapshotWriter;
import org.shortfall.storage.StorageException;
import org.shortfall.storage.StorageOptions;

/** Writes a data folder as a node would, with one body to an entry. It stays open, as a running node's does. */
final class NodeFiles implements AutoCloseable {
    private static final FolderIdentity IDENTITY = new FolderIdentity("cluster", 1, "a1");

    private final Rig rig;
    private final Disk disk;
    private final DataFolder folder;
    private final Journal journal;
    private long index;
    private long term = 1;

    NodeFiles(Path path, StorageOptions options) {
        this(path, options, Version.CURRENT);
    }

    NodeFiles(Path path, StorageOptions options, Version version) {
        rig = new Rig(2, 1, version);
        disk = FileDisk.open(path);
        DataFolder.initialise(disk, IDENTITY);
        folder = DataFolder.open(disk, IDENTITY, options.withSegmentBytes(64 * 1024), _ -> {});
        journal = folder.recoverJournal(0, Runnable::run, _ -> {}).journal();
        commit(new Activation(version));
    }

    void openArchive() {
        openArchive(failure -> {
            throw failure;
        });
    }

    void openArchive(Consumer<StorageException> onFailure) {
        folder.archiveOn(Runnable::run, _ -> {}, onFailure);
    }

    /** Returns the position after the body. */
    long commit(Body body) {
        propose(body);
        journal.appendNote(LogRecords.commit(++index));
        journal.sync();
        return rig.apply(body).tag().position();
    }

    /** Writes an entry that is never committed. The next one replaces it. */
    void abandon(Body body) {
        propose(body);
        journal.sync();
        term++;
    }

    /** The other replicas commit a body that never reaches this journal. */
    long miss(Body body) {
        index++;
        return rig.apply(body).tag().position();
    }

    void catchUpFromPeer() {
        snapshot();
        // A received snapshot is the same file, under a name that says so.
        String name = disk.list().stream()
                .filter(each -> each.startsWith("snapshot-" + index + "-"))
                .findFirst()
                .orElseThrow();
        disk.rename(name, name + "-received");
        journal.markGap(index);
        journal.appendNote(LogRecords.reset(index));
        journal.sync();
    }

    void snapshot() {
        Rig.Saved saved = rig.snapshot();
        try (SnapshotWriter file = folder.snapshots().write(new SnapshotId(index, term, saved.tag.position()))) {
            saved.chunks.forEach(chunk -> SnapshotChunks.write(file, chunk));
            SnapshotChunks.end(file);
            file.publish();
        }
        folder.trim();
    }

    private void propose(Body body) {
        byte[] payload =
                InputBatch.pack(List.of(new InputBatch(InputBatch.NO_ORIGIN, 0, ByteBuffer.wrap(body.encode()))));
        journal.appendEntry(index + 1, LogRecords.entry(index + 1, term, payload, index));
    }

    @Override
    public void close() {
        journal.close();
        folder.close();
    }
}
