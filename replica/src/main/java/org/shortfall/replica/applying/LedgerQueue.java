package org.shortfall.replica.applying;

import java.util.ArrayDeque;
import java.util.Deque;
import org.shortfall.consensus.Entry;
import org.shortfall.ledger.Ledger;

/** The entries that a ledger has been given and has not applied. */
final class LedgerQueue {
    private static final long MOST_BYTES = 2 << 20;

    /** A ledger that is catching up replays further ahead of its workers, which are busy with their first valuation. */
    private static final long HEAP_PER_BYTE_IN_REPLAY = 512;

    /** Each of a snapshot's thousands of slices waits for all that is queued, so a long queue would starve it for minutes. */
    private static final long MOST_BYTES_IN_REPLAY_BESIDE_SNAPSHOT = 64 << 10;

    private static final int ENTRY_OVERHEAD_BYTES = 256;

    /** An entry, with the bytes and the bodies that the ledger had been given by its end. */
    private record Point(long index, long bytes, long bodies) {}

    private final Ledger ledger;
    private final long mostBytesInReplay;
    private final Deque<Point> unapplied = new ArrayDeque<>();
    private Point given;
    private Point applied;

    LedgerQueue(Ledger ledger, long index, long heapBytes) {
        mostBytesInReplay = Math.max(MOST_BYTES, heapBytes / HEAP_PER_BYTE_IN_REPLAY);
        this.ledger = ledger;
        given = new Point(index, 0, 0);
        applied = given;
    }

    long givenIndex() {
        return given.index;
    }

    long appliedIndex() {
        return applied.index;
    }

    boolean isFull(boolean isReplaying) {
        return given.bytes - applied.bytes >= (isReplaying ? mostBytesInReplay : MOST_BYTES);
    }

    boolean wouldStarveSnapshot() {
        return given.bytes - applied.bytes >= MOST_BYTES_IN_REPLAY_BESIDE_SNAPSHOT;
    }

    void onGiven(Entry entry, int bodies) {
        given = new Point(
                entry.index(), given.bytes + ENTRY_OVERHEAD_BYTES + entry.payload().length, given.bodies + bodies);
        unapplied.add(given);
    }

    /** Takes note of how far the workers have come. The sequencer's thread is seldom idle, so they don't wake it to say. */
    void poll() {
        if (!unapplied.isEmpty()) {
            long finished = ledger.finishedBodies();
            while (!unapplied.isEmpty() && unapplied.element().bodies <= finished) {
                applied = unapplied.remove();
            }
        }
    }
}
