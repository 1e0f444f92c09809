package org.shortfall.prices;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import org.shortfall.model.Tick;

/** For each instrument, the latest mark that this replica knows from anywhere, and the one its journal has shown. */
final class MarkTable {
    private static final long NO_TIME = -1;

    // One instrument's four values sit side by side, so that a tick costs one cache miss.
    private static final int PRICE = 0;
    private static final int TIME = 1;
    private static final int SHOWN_PRICE = 2;
    private static final int SHOWN_TIME = 3;
    private static final int WIDTH = 4;

    /** Ticked at this site since the backlog last looked, with something that the journal had not shown. */
    final BitSet ticked = new BitSet();

    /** Changed since the epoch cutter last looked. */
    final BitSet uncut = new BitSet();

    private long[] cells = new long[0];
    private long latestTimeNs;

    @SuppressWarnings("unused") // Written so that the compiler keeps the reads that fetch memory ahead.
    private long touched;

    /** Reads these instruments' cells ahead, in a loop so short that the processor overlaps its waits for memory. */
    void fetch(IntUnaryOperator idAt, int count) {
        long sum = 0;
        for (int row = 0; row < count; row++) {
            int id = idAt.applyAsInt(row);
            if (id >= 0 && id < cells.length / WIDTH) {
                sum += cells[id * WIDTH + PRICE] + cells[id * WIDTH + SHOWN_TIME];
            }
        }
        touched = sum;
    }

    long price(int id) {
        return cells[id * WIDTH + PRICE];
    }

    long timeNs(int id) {
        return cells[id * WIDTH + TIME];
    }

    long shownTimeNs(int id) {
        return cells[id * WIDTH + SHOWN_TIME];
    }

    /** The latest date on any mark. */
    long latestTimeNs() {
        return latestTimeNs;
    }

    /** Whether the journal has this mark or one that supersedes it. */
    boolean isShown(int id, long price, long timeNs) {
        return !Tick.supersedes(timeNs, price, cells[id * WIDTH + SHOWN_TIME], cells[id * WIDTH + SHOWN_PRICE]);
    }

    boolean isShown(int id) {
        return isShown(id, price(id), timeNs(id));
    }

    /** Takes a tick from one of this site's feeds. */
    void tick(int id, long price, long timeNs) {
        offer(id, price, timeNs);
        // Even if a peer sent it first: this site's watermarks will vouch for it.
        if (!isShown(id, price, timeNs)) {
            ticked.set(id);
        }
    }

    /** Takes a mark that the journal may lack. */
    void offer(int id, long price, long timeNs) {
        if (raise(id, PRICE, price, timeNs)) {
            uncut.set(id);
        }
    }

    /** Takes a mark from the committed journal. */
    void show(int id, long price, long timeNs) {
        raise(id, PRICE, price, timeNs);
        raise(id, SHOWN_PRICE, price, timeNs);
    }

    /** Forgets what earlier terms cut, since their epochs may never commit. */
    void uncutAllUnshown() {
        for (int id = 0; id < cells.length / WIDTH; id++) {
            uncut.set(id, !isShown(id));
        }
    }

    /** Mirrors what the ledger does for {@code Epoch.undateAfterNs}. Unshown marks of such a date are dropped. */
    void undateAfter(long limitNs) {
        latestTimeNs = 0;
        for (int at = 0; at < cells.length; at += WIDTH) {
            if (cells[at + SHOWN_TIME] > limitNs) {
                cells[at + SHOWN_TIME] = 0;
            }
            if (cells[at + TIME] > limitNs) {
                cells[at + PRICE] = cells[at + SHOWN_PRICE];
                cells[at + TIME] = cells[at + SHOWN_TIME];
            }
            latestTimeNs = Math.max(latestTimeNs, cells[at + TIME]);
        }
    }

    private boolean raise(int id, int column, long price, long timeNs) {
        int at = id * WIDTH + column;
        if (at >= cells.length) {
            growFor(id);
        }
        if (!Tick.supersedes(timeNs, price, cells[at + TIME], cells[at + PRICE])) {
            return false;
        }
        cells[at + PRICE] = price;
        cells[at + TIME] = timeNs;
        latestTimeNs = Math.max(latestTimeNs, timeNs);
        return true;
    }

    private void growFor(int id) {
        int oldLength = cells.length;
        cells = Arrays.copyOf(cells, Math.multiplyExact(id + id / 2 + 16, WIDTH));
        Arrays.fill(cells, oldLength, cells.length, NO_TIME);
    }
}
