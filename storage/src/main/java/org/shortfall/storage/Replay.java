package org.shortfall.storage;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.storage.Recovery.Condition;

/**
 * A snapshot and the journal after it, usually with some older records first. A {@link JournalRecord.Type#GAP} above
 * the snapshot's index is the last record, because the entries up to it were never in this journal. An earlier gap
 * voids the entries before it.
 */
public final class Replay implements AutoCloseable {
    private final @Nullable SnapshotFile snapshot;
    private final JournalReader reader;
    private final long afterIndex;
    private final long lastIndex;
    private boolean atGap;

    Replay(@Nullable SnapshotFile snapshot, List<Segment> segments, long lastIndex) {
        this(snapshot, snapshot == null ? 0 : snapshot.id().index(), segments, lastIndex);
    }

    Replay(@Nullable SnapshotFile snapshot, long afterIndex, List<Segment> segments, long lastIndex) {
        this.afterIndex = afterIndex;
        this.lastIndex = lastIndex;
        this.snapshot = snapshot;
        this.reader = new JournalReader(segments);
    }

    /** Null when the replay starts at the first entry. */
    public @Nullable SnapshotId snapshot() {
        return snapshot == null ? null : snapshot.id();
    }

    public SnapshotReader readSnapshot() {
        return Objects.requireNonNull(snapshot, "The replay has no snapshot").read();
    }

    /**
     * The next record, or null at the end.
     *
     * @throws DamagedFileException on reaching damage
     */
    public @Nullable JournalRecord next() {
        if (atGap) {
            return null;
        }
        JournalRecord record = reader.next();
        if (record != null) {
            atGap = record.type() == JournalRecord.Type.GAP && record.index() > afterIndex;
        } else if (reader.end().condition() == Condition.DAMAGED
                && !endsArchive(reader.end().segment())) {
            throw new DamagedFileException(reader.end().detail());
        } else {
            // Only the newest stretch can still grow.
            atGap = lastIndex != Long.MAX_VALUE;
        }
        return record;
    }

    /** Whether a committed entry is part of this history. At the first that is not, the replay ends as it does at a gap. */
    public boolean admits(long index) {
        atGap |= index > lastIndex;
        return index <= lastIndex;
    }

    /** Whether it has ended at entries that this journal never had, and never will. */
    public boolean endedAtGap() {
        return atGap;
    }

    @Override
    public void close() {
        reader.close();
    }

    /** An archive's last segment always points to one that is still in the data folder. */
    private static boolean endsArchive(Segment wanted) {
        return wanted.disk() instanceof ArchiveRun run
                && Segment.list(run).getLast().number() < wanted.number();
    }
}
