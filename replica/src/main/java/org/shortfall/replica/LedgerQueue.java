package org.shortfall.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import org.shortfall.consensus.Entry;
import org.shortfall.ledger.Ledger;

/** The entries that a ledger has been given and has not applied. */
final class LedgerQueue {
    private static final long MOST_BYTES = 2 << 20;

    /** A ledger that is catching up replays further ahead of its workers, which are busy with their first valuation. */
    private static final long HEAP_PER_BYTE_IN_REPLAY = 512;

    private static final int ENTRY_OVERHEAD_BYTES = 256;

    /** With checks only at the end of a long run of entries, the ledger would seem to stand still and then leap. */
    private static final long CHECK_EVERY_BYTES = Admission.LEAST_WINDOW_BYTES / 2;

    private record Point(long index, long bytes, long inputBytes) {}

    private final Ledger ledger;
    private final long mostBytesInReplay;
    private final Deque<Point> checks = new ArrayDeque<>();
    private final AtomicLong passedChecks = new AtomicLong();
    private long notedChecks;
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

    void onGiven(Entry entry, long inputBytes) {
        given = new Point(
                entry.index(),
                given.bytes + ENTRY_OVERHEAD_BYTES + entry.payload().length,
                given.inputBytes + inputBytes);
        if (given.inputBytes - lastChecked().inputBytes >= CHECK_EVERY_BYTES) {
            watch();
        }
    }

    /** Follows the entries just given with a check, which then reaches the workers along with them. */
    void watch() {
        if (given.index != lastChecked().index) {
            checks.add(given);
            ledger.whenApplied(_ -> passedChecks.incrementAndGet());
        }
    }

    /**
     * Takes note of the checks that the ledger has passed, and returns the bytes of clients' inputs that they cover. The
     * sequencer's thread is seldom idle, so it is not woken for them.
     */
    long poll() {
        long before = applied.inputBytes;
        for (long passed = passedChecks.get(); notedChecks < passed; notedChecks++) {
            applied = checks.remove();
        }
        return applied.inputBytes - before;
    }

    private Point lastChecked() {
        return checks.isEmpty() ? applied : checks.getLast();
    }
}
