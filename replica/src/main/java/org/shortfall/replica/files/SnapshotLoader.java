package org.shortfall.replica.files;

import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.snapshot.Chunk;
import org.shortfall.protocol.SnapshotChunks;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.SnapshotReader;
import org.shortfall.storage.Snapshots;
import org.shortfall.storage.identities.IdentityStore;

/** Reads a snapshot file into a new ledger, some chunks ahead of it. Confined to the snapshots' executor. */
public final class SnapshotLoader {
    /** Enough to keep the ledger busy while this executor prepares a segment for the journal that is arriving. */
    private static final int CHUNKS_AHEAD = 128;

    private final SnapshotReader file;
    private final Ledger ledger;
    private final IdentityStore store;
    private final Executor disk;
    private final LongConsumer done;
    private byte[] lastChunk = {};
    private boolean ended;

    private SnapshotLoader(SnapshotReader file, Ledger ledger, IdentityStore store, Executor disk, LongConsumer done) {
        this.file = file;
        this.ledger = ledger;
        this.store = store;
        this.disk = disk;
        this.done = done;
    }

    /** {@code done} gets the state hash. */
    public static void load(
            Snapshots snapshots, SnapshotId id, Ledger ledger, IdentityStore store, Executor disk, LongConsumer done) {
        disk.execute(() -> {
            SnapshotLoader loader = new SnapshotLoader(snapshots.read(id), ledger, store, disk, done);
            for (int i = 0; i < CHUNKS_AHEAD; i++) {
                loader.passChunk();
            }
        });
    }

    private void passChunk() {
        if (ended) {
            return;
        }
        byte[] chunk = SnapshotChunks.read(file);
        if (chunk != null) {
            lastChunk = chunk;
            // An earlier release's snapshot holds every report, and they must not pile up on the heap.
            ledger.restore(chunk, () -> store.whenNotBehind(() -> disk.execute(this::passChunk)));
        } else {
            ended = true;
            file.close();
            byte[] last = lastChunk;
            ledger.finishRestore(_ -> done.accept(Chunk.stateHash(last)));
        }
    }
}
