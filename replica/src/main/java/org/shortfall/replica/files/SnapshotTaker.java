package org.shortfall.replica.files;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.shortfall.consensus.Entry;
import org.shortfall.consensus.SiteMode;
import org.shortfall.consensus.Snapshot;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.SnapshotSink;
import org.shortfall.ledger.StateDigest;
import org.shortfall.model.Tag;
import org.shortfall.protocol.SnapshotChunks;
import org.shortfall.replica.Stages;
import org.shortfall.replica.index.FillIndex;
import org.shortfall.replica.room.Footprint;
import org.shortfall.storage.DataFolder;
import org.shortfall.storage.SnapshotId;
import org.shortfall.storage.SnapshotWriter;
import org.shortfall.storage.identities.IdentityStore;

/** Writes a snapshot at each of the journal's {@link Checkpoints}, and between them while room is short. */
public final class SnapshotTaker {
    private static final int JOURNAL_BYTES_PER_OPEN_BYTE = 16;

    /** The most that an entry takes on disk beyond its payload, when it has a sync to itself. */
    private static final int SYNC_BYTES = 4096;

    /** Hears, on the sequencer's thread, of each snapshot that has become durable. */
    public interface Listener {
        void onTaken(Snapshot snapshot, StateDigest digest);
    }

    private final DataFolder folder;
    private final JournalWriter journal;
    private final FillIndex fillIndex;
    private final Stages stages;
    private final Checkpoints checkpoints;
    private final Listener listener;
    private long appliedIndex;
    private long appliedTerm;
    private SiteMode appliedMode = SiteMode.INITIAL;
    private boolean busy;

    /** The last entry was a checkpoint, and its snapshot has not begun. */
    private boolean atCheckpoint;

    /** While children's snapshots are being written no later one may be, or a restart would never come to the fork again. */
    private final AtomicReference<@Nullable ForkSink> forkOwner = new AtomicReference<>();

    private int unwrittenForks;

    private Snapshot latest = Snapshot.NONE;
    private long previousSnapshotBytes;
    private boolean early;
    private boolean rehearsed;

    // Since the latest snapshot was begun, and since the latest that is durable.
    private final Growth sinceBegun = new Growth();
    private final Growth sinceDurable = new Growth();
    private volatile Footprint footprint;

    /** How much has been journaled. */
    private static final class Growth {
        long payloadBytes;
        long inputBytes;
        long entries;

        void add(long payload, long inputs) {
            payloadBytes += payload;
            inputBytes += inputs;
            entries++;
        }

        void set(Growth other) {
            payloadBytes = other.payloadBytes;
            inputBytes = other.inputBytes;
            entries = other.entries;
        }
    }

    public SnapshotTaker(
            DataFolder folder,
            JournalWriter journal,
            FillIndex fillIndex,
            Stages stages,
            Checkpoints checkpoints,
            Listener listener) {
        this.folder = folder;
        this.journal = journal;
        this.fillIndex = fillIndex;
        this.stages = stages;
        this.checkpoints = checkpoints;
        this.listener = listener;
        footprint = measure();
    }

    /** A snapshot holds each log's open segment of reports, so those are kept small beside the journal between two. */
    public int segmentPages() {
        return IdentityStore.pagesWithin(checkpoints.everyBytes() / JOURNAL_BYTES_PER_OPEN_BYTE);
    }

    public void onRestored(Snapshot snapshot) {
        checkpoints.restartAt(snapshot.index());
        atCheckpoint = false;
        appliedIndex = snapshot.index();
        appliedMode = snapshot.mode();
        latest = snapshot;
        previousSnapshotBytes = snapshot.sizeBytes();
        sinceBegun.set(new Growth());
        sinceDurable.set(sinceBegun);
    }

    /** As of the latest {@link #review}. Safe on any thread. */
    public Footprint footprint() {
        return footprint;
    }

    /**
     * While room is short, extra snapshots are taken between the usual ones. The peers take none at those entries, so
     * their hashes can't be compared.
     */
    public void review(boolean isRoomShort) {
        early = isRoomShort;
        footprint = measure();
    }

    private Footprint measure() {
        return new Footprint(latest.sizeBytes(), previousSnapshotBytes, sinceDurable.inputBytes);
    }

    /** Call when {@code ledger} has been given all of this entry and nothing after it. */
    public void onApplied(Entry entry, long inputBytes, Ledger ledger) {
        appliedIndex = entry.index();
        appliedTerm = entry.term();
        appliedMode = Objects.requireNonNullElse(entry.newMode(), appliedMode);
        sinceBegun.add(entry.payload().length, inputBytes);
        sinceDurable.add(entry.payload().length, inputBytes);
        atCheckpoint = checkpoints.onApplied(entry);
        beginIfDue(ledger, false);
    }

    /**
     * Call between entries, also when none comes: a shard whose log or disk is full takes no more until there is a snapshot.
     *
     * @param hasAllOfFullLog whether {@code ledger} has been given all of a log that is full
     */
    public void beginIfDue(Ledger ledger, boolean hasAllOfFullLog) {
        boolean isEarlyDue = early
                && sinceBegun.payloadBytes + SYNC_BYTES * sinceBegun.entries >= Footprint.EARLY_SNAPSHOT_EVERY_BYTES;
        if (!busy
                && unwrittenForks == 0
                && appliedIndex > latest.index()
                && (atCheckpoint || isEarlyDue || hasAllOfFullLog)) {
            begin(ledger);
        }
    }

    /** Whether one more entry would skip a checkpoint, because an earlier snapshot is still being written. */
    public boolean wouldSkipCheckpoint() {
        return atCheckpoint;
    }

    /** Asks for a new snapshot, if the latest is the one that has been lost and none is on its way. */
    public void replace(Snapshot lost) {
        if (lost.equals(latest) && !busy) {
            checkpoints.request();
        }
    }

    public boolean isWritingFork() {
        return unwrittenForks > 0;
    }

    public boolean isBusy() {
        return busy;
    }

    private void begin(Ledger ledger) {
        busy = true;
        atCheckpoint = false;
        sinceBegun.set(new Growth());
        ledger.snapshot(new FileSink(appliedIndex, appliedTerm));
    }

    /**
     * A process's first fills bring a partial snapshot that is thrown away. Otherwise its first real one would load that code,
     * and have the code that books fills compiled again, in the middle of the day.
     */
    public void onFills(Ledger ledger) {
        if (!rehearsed && !busy && unwrittenForks == 0) {
            rehearsed = true;
            busy = true;
            ledger.rehearseSnapshot(new Rehearsal());
        }
    }

    /** Call when {@code ledger} has been given a fork, and nothing after it. */
    public void onFork(Ledger ledger) {
        unwrittenForks++;
        Runnable done = () -> stages.sequencer().execute(() -> unwrittenForks--);
        ledger.snapshotForChildren(
                version -> new ForkSink(folder.forkFiles(), version, fillIndex, stages, forkOwner, done), done);
    }

    private final class Rehearsal implements SnapshotSink {
        @Override
        public void begin(Tag tag) {}

        @Override
        public void write(byte[] chunk, Runnable written) {
            offload(written);
        }

        @Override
        public void offload(Runnable work) {
            stages.snapshots().execute(work);
        }

        @Override
        public void finish(Tag tag, StateDigest digest) {
            stages.sequencer().execute(() -> busy = false);
        }
    }

    private final class FileSink implements SnapshotSink {
        private final long index;
        private final long term;
        private final String label = appliedMode.label();
        private @Nullable SnapshotWriter file;

        FileSink(long index, long term) {
            this.index = index;
            this.term = term;
        }

        @Override
        public void begin(Tag tag) {
            fillIndex.sweep(
                    tag.position(),
                    () -> folder.snapshots().list().stream()
                            .mapToLong(SnapshotId::position)
                            .min()
                            .orElse(0));
            stages.snapshots().execute(() -> file = folder.snapshots().write(id(tag), label));
        }

        @Override
        public void write(byte[] chunk, Runnable written) {
            stages.snapshots().execute(() -> {
                SnapshotChunks.write(Objects.requireNonNull(file), chunk);
                written.run();
            });
        }

        @Override
        public void offload(Runnable work) {
            stages.snapshots().execute(work);
        }

        @Override
        public void finish(Tag tag, StateDigest digest) {
            // An entry can commit on the other two disks, and be applied here, before this disk has it.
            journal.whenDurable(() ->
                    fillIndex.whenDurable(() -> stages.snapshots().execute(() -> publish(id(tag), digest))));
        }

        private void publish(SnapshotId id, StateDigest digest) {
            try (SnapshotWriter finished = Objects.requireNonNull(file)) {
                SnapshotChunks.end(finished);
                finished.publish();
            }
            Snapshot snapshot = SnapshotTransfers.describe(folder.snapshots(), id);
            stages.sequencer().execute(() -> {
                busy = false;
                if (snapshot.index() > latest.index()) {
                    previousSnapshotBytes = latest.sizeBytes();
                    latest = snapshot;
                    sinceDurable.set(sinceBegun);
                }
                listener.onTaken(snapshot, digest);
            });
        }

        private SnapshotId id(Tag tag) {
            return new SnapshotId(index, term, tag.position());
        }
    }
}
