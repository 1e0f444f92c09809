package org.shortfall.replica;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.ChunkRead;
import org.shortfall.consensus.Snapshot;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.SnapshotReceiver;
import org.shortfall.storage.SnapshotSource;
import org.shortfall.storage.Snapshots;

/** The files behind snapshots that go to or come from a peer. Confined to the snapshots' executor. */
final class SnapshotTransfers {
    private record Outgoing(Snapshot snapshot, SnapshotSource file) {}

    private final DataFolder folder;
    // An open file stays readable even if newer snapshots push it out of the folder.
    private final Map<Integer, Outgoing> outgoingByPeer = new HashMap<>();
    private @Nullable SnapshotReceiver incoming;

    SnapshotTransfers(DataFolder folder) {
        this.folder = folder;
    }

    static SnapshotId id(Snapshot snapshot) {
        return new SnapshotId(snapshot.index(), snapshot.term(), snapshot.position());
    }

    static Snapshot describe(Snapshots snapshots, SnapshotId id) {
        try (SnapshotSource file = snapshots.send(id)) {
            return new Snapshot(id.index(), id.term(), id.position(), file.size());
        }
    }

    /** Null if the snapshot is gone. A damaged one stops the node, whose next start discards it. */
    byte @Nullable [] read(ChunkRead read) {
        Outgoing outgoing = outgoingByPeer.get(read.peer());
        if (outgoing == null || !outgoing.snapshot().equals(read.snapshot())) {
            endOutgoing(read.peer());
            if (!folder.snapshots().list().contains(id(read.snapshot()))) {
                return null;
            }
            if (!folder.snapshots().isIntact(id(read.snapshot()))) {
                throw new IllegalStateException(
                        "the snapshot at position " + read.snapshot().position() + " is damaged");
            }
            outgoing = new Outgoing(read.snapshot(), folder.snapshots().send(id(read.snapshot())));
            outgoingByPeer.put(read.peer(), outgoing);
        }
        byte[] chunk = new byte[read.length()];
        outgoing.file().read(read.offset(), ByteBuffer.wrap(chunk));
        return chunk;
    }

    /** Lets go of the files that no transfer needs any more. */
    void closeOlderThan(long index) {
        for (int peer : List.copyOf(outgoingByPeer.keySet())) {
            if (Objects.requireNonNull(outgoingByPeer.get(peer)).snapshot().index() < index) {
                endOutgoing(peer);
            }
        }
    }

    private void endOutgoing(int peer) {
        Outgoing ended = outgoingByPeer.remove(peer);
        if (ended != null) {
            ended.file().close();
        }
    }

    void write(Snapshot snapshot, long offset, byte[] chunk) {
        if (offset == 0) {
            if (incoming != null) {
                incoming.close();
            }
            incoming = folder.snapshots().receive(id(snapshot));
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
