package org.shortfall.replica.files;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.shortfall.consensus.Entry;
import org.shortfall.model.Clock;
import org.shortfall.protocol.InputBatch;
import org.shortfall.replica.peers.StateHashes;

/**
 * Tells a leader when to mark an entry as a checkpoint, at which every replica takes a snapshot and compares its state. The
 * mark is in the journal, so no replica's own count decides where that is.
 */
public final class Checkpoints {
    /** On a quiet shard, this bounds how long a replica that has diverged goes unnoticed. */
    private static final long LONGEST_INTERVAL_NS = TimeUnit.MINUTES.toNanos(5);

    // Replaying and storing an entry costs something, however small it is.
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    private record Proposal(long index, long bytesBefore) {}

    private final long everyBytes;
    private final StateHashes hashes;
    private final Clock clock;
    private long bytesSinceLast;
    private long lastAtNs;
    private long appliedIndex;
    private long proposedIndex;

    // What this replica has proposed counts at once, so that the distance between checkpoints does not depend on its
    // lag.
    private final Queue<Proposal> unapplied = new ArrayDeque<>();
    private long proposedBytes;
    private long proposedBytesAtCheckpoint;

    private boolean requested;

    public Checkpoints(long everyBytes, StateHashes hashes, Clock clock) {
        this.hashes = hashes;
        this.everyBytes = everyBytes;
        this.clock = clock;
    }

    /** In a dispute they come only by time, so that the snapshots and hashes which can settle it are not pushed out. */
    public boolean isDue() {
        boolean isOnItsWay = appliedIndex < proposedIndex;
        long unappliedBytes = proposedBytes - (unapplied.isEmpty() ? proposedBytes : unapplied.element().bytesBefore);
        long bytes = isOnItsWay ? proposedBytes - proposedBytesAtCheckpoint : bytesSinceLast + unappliedBytes;
        boolean hasGrown = bytes >= everyBytes && hashes.verdict() == StateHashes.Verdict.TRUSTED;
        boolean hasAged = bytesSinceLast > 0 && clock.monotonicNs() - lastAtNs >= LONGEST_INTERVAL_NS;
        return hasGrown || (!isOnItsWay && (hasAged || requested));
    }

    public void onProposed(long index, byte[] payload) {
        unapplied.add(new Proposal(index, proposedBytes));
        proposedBytes += ENTRY_OVERHEAD_BYTES + payload.length;
        if (InputBatch.isCheckpoint(payload)) {
            proposedIndex = index;
            proposedBytesAtCheckpoint = proposedBytes;
        }
    }

    void request() {
        requested = true;
    }

    long everyBytes() {
        return everyBytes;
    }

    void restartAt(long index) {
        appliedIndex = index;
        bytesSinceLast = 0;
        requested = false;
        lastAtNs = clock.monotonicNs();
    }

    /** Says whether the entry is a checkpoint. */
    boolean onApplied(Entry entry) {
        while (!unapplied.isEmpty() && unapplied.element().index <= entry.index()) {
            unapplied.remove();
        }
        if (InputBatch.isCheckpoint(entry.payload())) {
            restartAt(entry.index());
            return true;
        }
        appliedIndex = entry.index();
        bytesSinceLast += ENTRY_OVERHEAD_BYTES + entry.payload().length;
        return false;
    }
}
