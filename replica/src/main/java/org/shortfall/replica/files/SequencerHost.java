package org.shortfall.replica.files;

import java.util.List;
import org.shortfall.consensus.ChunkRead;
import org.shortfall.consensus.Host;
import org.shortfall.consensus.KnownBoots;
import org.shortfall.consensus.Sequencer;
import org.shortfall.consensus.Snapshot;
import org.shortfall.replica.Environment;
import org.shortfall.replica.Stages;
import org.shortfall.replica.peers.Topic;

/** Carries out the sequencer's effects on the network and the disk, and brings it the results. */
public abstract class SequencerHost implements Host {
    private final Environment environment;
    private final JournalWriter journal;
    private final SnapshotTransfers transfers;
    private final Stages stages;

    public SequencerHost(Environment environment, JournalWriter journal, SnapshotTransfers transfers, Stages stages) {
        this.environment = environment;
        this.journal = journal;
        this.transfers = transfers;
        this.stages = stages;
    }

    public abstract Sequencer sequencer();

    /** A peer's snapshot is durable here, and the ledger must start again from it. */
    public abstract void onSnapshotReceived(Snapshot snapshot);

    /** A peer has asked for a snapshot whose file is gone. */
    public abstract void onSnapshotLost(Snapshot snapshot);

    @Override
    public void send(int to, List<byte[]> parts, boolean urgent) {
        environment.send(to, Topic.SEQUENCER.wrap(parts), urgent);
    }

    @Override
    public void write(long writeNumber, byte[] record, long entryIndex) {
        journal.append(writeNumber, record, entryIndex);
    }

    @Override
    public void readChunk(ChunkRead read) {
        stages.snapshots().execute(() -> {
            byte[] chunk = transfers.read(read);
            stages.sequencer().execute(() -> {
                if (chunk == null) {
                    onSnapshotLost(read.snapshot());
                }
                sequencer().onChunkRead(read, chunk);
            });
        });
    }

    @Override
    public void writeChunk(Snapshot snapshot, long offset, byte[] bytes) {
        stages.snapshots().execute(() -> {
            transfers.write(snapshot, offset, bytes);
            stages.sequencer().execute(() -> sequencer().onChunkWritten(snapshot, offset + bytes.length));
        });
    }

    @Override
    public void installSnapshot(Snapshot snapshot) {
        stages.snapshots().execute(() -> {
            boolean intact = transfers.publish();
            stages.sequencer().execute(() -> {
                if (intact) {
                    journal.markGap(snapshot.index());
                    onSnapshotReceived(snapshot);
                    // Else the heap would grow to hold the old ledger beside the new, in pauses of up to a second.
                    stages.applyThread().execute(environment.heap()::collectSoon);
                    sequencer().onSnapshotInstalled(snapshot);
                } else {
                    sequencer().onSnapshotRejected(snapshot);
                }
            });
        });
    }

    @Override
    public KnownBoots knownBoots() {
        return environment.knownBoots();
    }

    @Override
    public void keep(KnownBoots boots) {
        environment.keep(boots);
    }

    @Override
    public void onReplaced() {
        environment.standDown();
    }

    @Override
    public void onEvent(String description) {
        environment.log(description);
    }
}
