package org.shortfall.replica.files;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.SnapshotSink;
import org.shortfall.ledger.StateDigest;
import org.shortfall.model.Tag;
import org.shortfall.protocol.SnapshotChunks;
import org.shortfall.replica.Stages;
import org.shortfall.replica.index.FillIndex;
import org.shortfall.storage.ForkFiles;
import org.shortfall.storage.SnapshotWriter;

/** Writes what a shard's children start from. It uses the fill index's executor, whose files must stand still meanwhile. */
final class ForkSink implements SnapshotSink {
    private final ForkFiles files;
    private final int version;
    private final FillIndex fillIndex;
    private final Stages stages;
    private final Runnable done;

    /** The sink that has the folder. A replay can reach the next fork while this one's snapshot is being written. */
    private final AtomicReference<@Nullable ForkSink> owner;

    private Optional<SnapshotWriter> file = Optional.empty();

    ForkSink(
            ForkFiles files,
            int version,
            FillIndex fillIndex,
            Stages stages,
            AtomicReference<@Nullable ForkSink> owner,
            Runnable done) {
        this.owner = owner;
        this.files = files;
        this.version = version;
        this.fillIndex = fillIndex;
        this.stages = stages;
        this.done = done;
    }

    /**
     * Begins the files, unless this version's exist already. A replay of the journal must keep those from the first
     * pass, because the fill index has moved past the fork since.
     */
    @Override
    public void begin(Tag tag) {
        fillIndex.whenDurable(() -> {
            if (files.version() < version) {
                Optional.ofNullable(owner.getAndSet(this)).ifPresent(ForkSink::abandon);
                files.begin();
                file = Optional.of(files.writeSnapshot(version, tag.position()));
            }
        });
    }

    private void abandon() {
        file.ifPresent(SnapshotWriter::close);
        file = Optional.empty();
    }

    @Override
    public void write(byte[] chunk, Runnable written) {
        stages.index().execute(() -> {
            file.ifPresent(out -> SnapshotChunks.write(out, chunk));
            written.run();
        });
    }

    @Override
    public void offload(Runnable work) {
        stages.snapshots().execute(work);
    }

    @Override
    public void finish(Tag tag, StateDigest digest) {
        stages.index().execute(() -> {
            file.ifPresent(out -> {
                try (out) {
                    SnapshotChunks.end(out);
                    files.noteStateHash(digest.facts());
                    out.publish();
                }
            });
            file = Optional.empty();
            done.run();
        });
    }
}
