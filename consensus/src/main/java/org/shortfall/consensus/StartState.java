package org.shortfall.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a disk holds at start-up. Give it every record of the log, oldest first, then hand it to a sequencer. */
public final class StartState {
    private final Snapshot snapshot;
    private final Queue<Entry> committed = new ArrayDeque<>();
    private final LogFold fold;
    private final @Nullable EntryLog witnessLog;

    /** Begins at the snapshot that the state machine starts from, or {@link Snapshot#NONE}. */
    public StartState(Snapshot snapshot) {
        this.snapshot = snapshot;
        this.fold = new LogFold(snapshot.index(), snapshot.term(), committed::add);
        this.witnessLog = null;
    }

    /** For a witness, whose journal may be far larger than its heap. It begins at the stored start of its log. */
    public StartState(Snapshot snapshot, Settings witness) {
        this.snapshot = snapshot;
        EntryLog log = new EntryLog(snapshot, witness);
        this.witnessLog = log;
        this.fold = new LogFold(snapshot.index(), snapshot.term(), entry -> {
            log.append(entry);
            log.commitThrough(entry.index());
            log.skipCommitted();
            log.evictPayloads(entry.index(), witness.slackBytes());
        });
    }

    /** Whether a record holds the term. The latest such record must outlive the deletion of old segments. */
    public static boolean isHardState(byte[] record) {
        int kind = new WireReader(ByteBuffer.wrap(record), "log record").kind(LogRecord.VERSION);
        return kind == LogRecord.HARD_STATE || kind == LogRecord.FENCED_HARD_STATE;
    }

    public void accept(ByteBuffer record) {
        fold.accept(record);
    }

    /** Whether the records say that the disk has lost something, and has not been repaired. */
    public boolean isDamaged() {
        return fold.damaged();
    }

    /** Whether the disk has been used among nine voters, or has been prepared for that. */
    public boolean isOfNineVoters() {
        Fences fences = fold.fences();
        return fences != null && fences.hasWitnesses();
    }

    /** Whether the disk has taken part in a shard of three, and has not been prepared for nine. */
    public boolean isOfThreeVoters() {
        return fold.term() > 0 && !isOfNineVoters();
    }

    /** Whether a node on this disk has ever met a witness. */
    public boolean hasMetWitness() {
        return Fences.forNine(fold.fences()).latest().stream()
                .skip(Settings.VOTERS)
                .anyMatch(each -> each.number() > 0);
    }

    /** The record that prepares a disk for nine voters. It has this disk's term, and any mark of damage. */
    public byte[] hardStateForNine(DiskState found) {
        return new LogRecord.HardState(
                        fold.term(), found != DiskState.INTACT || fold.damaged(), Fences.forNine(fold.fences()))
                .encode();
    }

    /** Gives the records of the entries after the snapshot, each with its entry's index, for another disk to begin with. */
    public void copyEntries(ObjLongConsumer<byte[]> records) {
        long commitIndex = snapshot.index() + committed.size();
        entries()
                .forEach(entry -> records.accept(
                        new LogRecord.Appended(entry, Math.min(entry.index(), commitIndex)).encode(), entry.index()));
    }

    /** Whether both logs end in the same entry, and so agree. */
    public boolean endsLike(StartState other) {
        return end().equals(other.end());
    }

    private LogEnd end() {
        return entries()
                .map(entry -> new LogEnd(entry.term(), entry.index()))
                .reduce(new LogEnd(snapshot.term(), snapshot.index()), (_, later) -> later);
    }

    private Stream<Entry> entries() {
        return Stream.concat(committed.stream(), fold.uncommitted().stream());
    }

    EntryLog toLog(Settings settings) {
        if (witnessLog == null) {
            return new EntryLog(this, settings);
        }
        fold.uncommitted().forEach(witnessLog::append);
        return witnessLog;
    }

    Snapshot snapshot() {
        return snapshot;
    }

    Queue<Entry> committed() {
        return committed;
    }

    LogFold fold() {
        return fold;
    }
}
