package org.shortfall.consensus;

import static org.shortfall.consensus.AwakeClock.HEARTBEAT_NS;
import static org.shortfall.consensus.AwakeClock.IDLE_HEARTBEAT_NS;
import static org.shortfall.consensus.AwakeClock.MS;
import static org.shortfall.consensus.Invariant.check;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Numbers the writes to the host's log, and works out from their completions how much of the log is durable. */
final class DiskLog {
    private static final long COMMIT_MARK_DELAY_NS = 20 * MS;
    private static final long STALLED_AFTER_NS = 400 * MS;
    private static final long IDLE_AFTER_NS = 1000 * MS;

    /** Once that write is durable, so is the log through that index. */
    private record Pending(long writeNumber, long index) {}

    private final Host host;
    private final AwakeClock clock;
    private final EntryLog log;
    private final ArrayDeque<Pending> pending = new ArrayDeque<>();
    private @Nullable Fences fences;
    private long lastWrite;
    private long durableWrite;
    private long durableIndex;
    private long waitingSince;
    private long appendedAt;
    private long recordedCommit;
    private long commitRecordedAt;

    DiskLog(Host host, AwakeClock clock, EntryLog log) {
        this.host = host;
        this.clock = clock;
        this.log = log;
        recordedCommit = log.commitIndex();
        // What was read at start-up may have been only in the page cache, so it counts as durable only once the first
        // write has been synced.
        pending.add(new Pending(1, log.lastIndex()));
    }

    /** Adds an entry to the log, both in memory and on disk. */
    void append(Entry entry) {
        log.append(entry);
        appendedAt = clock.now();
        forgetFrom(entry.index());
        recordedCommit = log.commitIndex();
        commitRecordedAt = clock.now();
        pending.add(new Pending(write(new LogRecord.Appended(entry, recordedCommit), entry.index()), entry.index()));
    }

    /** Records that the log now ends at the commit index, and that what it held from the given index on is void. */
    void reset(long firstVoidIndex) {
        forgetFrom(firstVoidIndex);
        recordedCommit = log.commitIndex();
        pending.add(new Pending(write(new LogRecord.Reset(recordedCommit), 0), recordedCommit));
    }

    /** Each record of the term has them from now on. */
    void setFences(@Nullable Fences latest) {
        fences = latest;
    }

    long writeHardState(long term, boolean damaged) {
        return write(new LogRecord.HardState(term, damaged, fences), 0);
    }

    /**
     * Each entry's record carries the commit index. When no further entry comes, a separate record saves that index.
     */
    void markCommitIfDue() {
        if (recordedCommit == log.commitIndex()) {
            commitRecordedAt = clock.now();
        } else if (clock.since(commitRecordedAt) >= COMMIT_MARK_DELAY_NS) {
            recordedCommit = log.commitIndex();
            commitRecordedAt = clock.now();
            write(new LogRecord.CommitMark(recordedCommit), 0);
        }
    }

    void onPersisted(long writeNumber) {
        check(writeNumber <= lastWrite, "a write was reported durable before it was made");
        durableWrite = Math.max(durableWrite, writeNumber);
        waitingSince = clock.now();
        while (!pending.isEmpty() && pending.getFirst().writeNumber() <= durableWrite) {
            durableIndex = pending.removeFirst().index();
        }
    }

    boolean isDurable(long writeNumber) {
        return writeNumber <= durableWrite;
    }

    long lastWrite() {
        return lastWrite;
    }

    long durableIndex() {
        return durableIndex;
    }

    /** The time since the last entry. */
    long quietNs() {
        return clock.since(appendedAt);
    }

    /**
     * The interval between heartbeats, which is longer when idle. A leader and its followers see the same entries, so
     * they all lengthen it at about the same time.
     */
    long heartbeatNs() {
        return quietNs() < IDLE_AFTER_NS ? HEARTBEAT_NS : IDLE_HEARTBEAT_NS;
    }

    boolean stalled() {
        return durableWrite < lastWrite && clock.since(waitingSince) >= STALLED_AFTER_NS + clock.slackNs();
    }

    /** A write that completes late must not vouch for the entry that has since taken its place. */
    private void forgetFrom(long index) {
        durableIndex = Math.min(durableIndex, index - 1);
        long earliestWrite = 0;
        while (!pending.isEmpty() && pending.getLast().index() >= index) {
            earliestWrite = pending.removeLast().writeNumber();
        }
        if (earliestWrite > 0) {
            pending.add(new Pending(earliestWrite, index - 1));
        }
    }

    private long write(LogRecord record, long entryIndex) {
        if (durableWrite == lastWrite) {
            waitingSince = clock.now();
        }
        host.write(++lastWrite, record.encode(), entryIndex);
        return lastWrite;
    }
}
