package org.shortfall.replica.files;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.ChunkRead;
import org.shortfall.consensus.SiteMode;
import org.shortfall.consensus.Snapshot;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.SnapshotReceiver;
import org.shortfall.storage.SnapshotSource;
import org.shortfall.storage.Snapshots;

/** The files behind snapshots that go to or come from a peer. Confined to the snapshots' executor. */
public final class SnapshotTransfers {
    private final DataFolder folder;
    private final Consumer<String> events;
    // An open file stays readable even if newer snapshots push it out of the folder.
    private final Map<SnapshotId, SnapshotSource> held = new HashMap<>();
    private @Nullable SnapshotReceiver incoming;

    public SnapshotTransfers(DataFolder folder, Consumer<String> events) {
        this.events = events;
        this.folder = folder;
    }

    public static SnapshotId id(Snapshot snapshot) {
        return new SnapshotId(snapshot.index(), snapshot.term(), snapshot.position());
    }

    static Snapshot describe(Snapshots snapshots, SnapshotId id) {
        try (SnapshotSource file = snapshots.send(id)) {
            return new Snapshot(
                    id.index(), id.term(), id.position(), file.size(), SiteMode.ofLabel(snapshots.labelOf(id)));
        }
    }

    /** Null if the snapshot is gone. A damaged one is discarded. */
    byte @Nullable [] read(ChunkRead read) {
        SnapshotId id = id(read.snapshot());
        if ((read.offset() == 0 || !held.containsKey(id))
                && folder.snapshots().list().contains(id)) {
            if (!folder.snapshots().isIntact(id)) {
                events.accept("discarding the damaged snapshot at position " + id.position());
                Optional.ofNullable(held.remove(id)).ifPresent(SnapshotSource::close);
                folder.snapshots().discard(id);
                return null;
            }
            hold(id);
        }
        SnapshotSource file = held.get(id);
        if (file == null) {
            return null;
        }
        byte[] chunk = new byte[read.length()];
        file.read(read.offset(), ByteBuffer.wrap(chunk));
        return chunk;
    }

    /** Drops old history, but keeps readable the snapshots from {@code oldestInUse} on, which may be on offer. */
    public void trim(long oldestInUse) {
        releaseOlderThan(oldestInUse);
        folder.snapshots().list().stream()
                .filter(id -> id.index() >= oldestInUse)
                .forEach(this::hold);
        folder.trim();
    }

    public void releaseOlderThan(long index) {
        for (SnapshotId id : List.copyOf(held.keySet())) {
            if (id.index() < index) {
                Objects.requireNonNull(held.remove(id)).close();
            }
        }
    }

    private void hold(SnapshotId id) {
        held.computeIfAbsent(id, folder.snapshots()::send);
    }

    void write(Snapshot snapshot, long offset, byte[] chunk) {
        if (offset == 0) {
            if (incoming != null) {
                incoming.close();
            }
            incoming = folder.snapshots().receive(id(snapshot), snapshot.mode().label());
        }
        Objects.requireNonNull(incoming).write(ByteBuffer.wrap(chunk));
    }

    /** Makes the incoming file durable. Returns false, having dropped it, if it is damaged. */
    boolean publish() {
        try (SnapshotReceiver finished = Objects.requireNonNull(incoming)) {
            finished.publish();
            return true;
        } catch (DamagedFileException e) {
            return false;
        } finally {
            incoming = null;
        }
    }
}
