package org.shortfall.prices;

import java.util.Arrays;
import java.util.BitSet;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Corrections;
import org.shortfall.protocol.FeedMessage.Ticks;
import org.shortfall.protocol.Marks;

/**
 * For each instrument, the latest mark in this replica's committed journal, and the latest that has been offered for an
 * epoch. A follower's own ticks stay in its {@link UnjournaledMarks}, and are offered only when it may take the lead.
 */
final class MarkTable {
    private static final long NO_TIME = -1;
    private static final long SILENCED = Long.MAX_VALUE;

    // One instrument's four values sit side by side, so that a mark costs one cache miss.
    private static final int PRICE = 0;
    private static final int TIME = 1;
    private static final int JOURNALED_PRICE = 2;
    private static final int JOURNALED_TIME = 3;
    private static final int WIDTH = 4;

    /** A large array starts on a cache line with a header of 16 bytes. After this many more longs, no cell spans two. */
    private static final int PADDING = 2;

    /**
     * How many marks are prefetched together. They are few enough to be still in the first-level cache when they are
     * used.
     */
    static final int AT_ONCE = 256;

    /** Offered since the epoch cutter last looked. */
    final BitSet uncut = new BitSet();

    final ReplacedMarks replaced = new ReplacedMarks();

    /** By epochs. A price that the ledger has lowered for a dividend is still the feed's. */
    private final TakenBack takenBack = new TakenBack();

    // Room for the ticks that are looked up together.
    private final int[] dueRows = new int[AT_ONCE];
    private final int[] dueIds = new int[AT_ONCE];

    private long[] cells = new long[PADDING];
    private long latestTimeNs;

    @SuppressWarnings("unused") // Written so that the compiler keeps the reads that fetch memory ahead.
    private long fetched;

    long price(int id) {
        return cells[at(id) + PRICE];
    }

    long timeNs(int id) {
        return cells[at(id) + TIME];
    }

    /** The latest date on any mark, or on a tick of this site's. */
    long latestTimeNs() {
        return latestTimeNs;
    }

    void noteTick(long timeNs) {
        latestTimeNs = Math.max(latestTimeNs, timeNs);
    }

    /** Whether the journal has this mark or one that supersedes it. */
    boolean isJournaled(int id, long price, long timeNs) {
        return !Tick.supersedes(timeNs, price, cells[at(id) + JOURNALED_TIME], cells[at(id) + JOURNALED_PRICE]);
    }

    long journaledPrice(int id) {
        return cells[at(id) + JOURNALED_PRICE];
    }

    long journaledTimeNs(int id) {
        return cells[at(id) + JOURNALED_TIME];
    }

    /** Whether this replica has seen the journal have this tick, and then another price for its time. */
    boolean hasReplaced(int id, long price, long sourceNs) {
        return at(id) < cells.length
                && Corrections.mayDate(sourceNs, journaledTimeNs(id))
                && price != journaledPrice(id)
                && takenBack.has(id, price, journaledTimeNs(id));
    }

    boolean isJournaled(int id) {
        return isJournaled(id, price(id), timeNs(id));
    }

    /** Leaves out the ticks up to a time that are journaled. Later ones cost no wait for memory. Every instrument must be defined. */
    Ticks unjournaled(Ticks ticks, long upToNs) {
        BitSet kept = new BitSet(ticks.size());
        kept.set(0, ticks.size());
        for (int row = 0; row < ticks.size(); ) {
            int count = 0;
            for (; row < ticks.size() && count < AT_ONCE; row++) {
                dueRows[count] = row;
                dueIds[count] = ticks.ref(row);
                count += ticks.timeNs(row) <= upToNs ? 1 : 0;
            }
            fetch(dueIds, count);
            for (int i = 0; i < count; i++) {
                if (isJournaled(dueIds[i], ticks.price(dueRows[i]), ticks.timeNs(dueRows[i]))) {
                    kept.clear(dueRows[i]);
                }
            }
        }
        return ticks.only(kept);
    }

    /** Takes a mark that the journal may lack, and returns whether it is later than any that was offered before. */
    boolean offer(int id, long price, long timeNs) {
        boolean isNew = raise(at(id) + PRICE, price, timeNs);
        if (isNew) {
            uncut.set(id);
        }
        return isNew;
    }

    /** Every instrument must be defined. */
    void offer(Ticks ticks) {
        for (int row = 0; row < ticks.size(); row++) {
            if (row % AT_ONCE == 0) {
                fetch(ticks, row);
            }
            offer(ticks.ref(row), ticks.price(row), ticks.timeNs(row));
        }
    }

    void offer(Marks marks) {
        for (int row = 0; row < marks.size(); row++) {
            if (row % AT_ONCE == 0) {
                fetch(marks, row);
            }
            offer(marks.instrument(row), marks.price(row), marks.timeNs(row));
        }
    }

    void setJournaled(Marks marks) {
        for (int row = 0; row < marks.size(); row++) {
            if (row % AT_ONCE == 0) {
                fetch(marks, row);
            }
            int id = marks.instrument(row);
            if (Corrections.mayDate(journaledTimeNs(id), marks.timeNs(row))
                    && !isJournaled(id, marks.price(row), marks.timeNs(row))) {
                takenBack.add(id, journaledPrice(id), journaledTimeNs(id));
            }
            setJournaled(id, marks.price(row), marks.timeNs(row));
        }
    }

    /** Takes a mark from the committed journal. */
    void setJournaled(int id, long price, long timeNs) {
        long oldPrice = cells[at(id) + JOURNALED_PRICE];
        long oldTimeNs = cells[at(id) + JOURNALED_TIME];
        // Before an instrument's first mark its holders are stale as never priced, and nobody else is concerned.
        if (raise(at(id) + JOURNALED_PRICE, price, timeNs) && oldTimeNs != NO_TIME) {
            replaced.add(id, oldPrice, oldTimeNs);
        }
    }

    /** From now on every mark of the instrument counts as journaled, so none is cut or relayed. */
    void silence(int id) {
        clear(id);
        cells[at(id) + JOURNALED_TIME] = SILENCED;
    }

    /** Resets the instrument's values, as if its id had never been used. */
    void clear(int id) {
        Arrays.fill(cells, at(id), at(id) + WIDTH, NO_TIME);
        uncut.clear(id);
    }

    /** Forgets what earlier terms cut, since their epochs may never commit. */
    void uncutAllUnjournaled() {
        uncut.clear();
        for (int id = 0; at(id) < cells.length; id++) {
            if (!isJournaled(id)) {
                uncut.set(id);
            }
        }
    }

    /** Mirrors what the ledger does for {@code Epoch.undateAfterNs}. Unjournaled marks of such a date are dropped. */
    void undateAfter(long limitNs) {
        latestTimeNs = 0;
        for (int at = PADDING; at < cells.length; at += WIDTH) {
            if (cells[at + JOURNALED_TIME] == SILENCED) {
                continue;
            }
            boolean future = Math.max(cells[at + TIME], cells[at + JOURNALED_TIME]) > limitNs;
            if (cells[at + JOURNALED_TIME] > limitNs) {
                cells[at + JOURNALED_TIME] = 0;
            }
            if (future) {
                cells[at + PRICE] = cells[at + JOURNALED_PRICE];
                cells[at + TIME] = cells[at + JOURNALED_TIME];
            }
            latestTimeNs = Math.max(latestTimeNs, Math.max(cells[at + TIME], cells[at + JOURNALED_TIME]));
        }
    }

    /** Must come before any other use of an id. */
    void makeRoomFor(int id) {
        if (id >= cells.length / WIDTH) {
            int oldLength = cells.length;
            cells = Arrays.copyOf(cells, PADDING + Math.multiplyExact(id + id / 8 + 16, WIDTH));
            Arrays.fill(cells, oldLength, cells.length, NO_TIME);
        }
    }

    /** Reads these instruments' cells ahead, in a loop so short that the processor overlaps its waits for memory. */
    void fetch(int[] ids, int count) {
        long sum = 0;
        for (int row = 0; row < count; row++) {
            sum += timeNs(ids[row]);
        }
        fetched = sum;
    }

    private void fetch(Ticks ticks, int fromRow) {
        long sum = 0;
        for (int row = fromRow, end = Math.min(ticks.size(), fromRow + AT_ONCE); row < end; row++) {
            sum += timeNs(ticks.ref(row));
        }
        fetched = sum;
    }

    /** Also makes room: a peer may know of instruments that this replica has yet to define. */
    private void fetch(Marks marks, int fromRow) {
        int end = Math.min(marks.size(), fromRow + AT_ONCE);
        makeRoomFor(marks.instrument(end - 1));
        long sum = 0;
        for (int row = fromRow; row < end; row++) {
            sum += timeNs(marks.instrument(row));
        }
        fetched = sum;
    }

    private boolean raise(int at, long price, long timeNs) {
        if (!Tick.supersedes(timeNs, price, cells[at + TIME], cells[at + PRICE])) {
            return false;
        }
        cells[at + PRICE] = price;
        cells[at + TIME] = timeNs;
        noteTick(timeNs);
        return true;
    }

    private static int at(int id) {
        return PADDING + id * WIDTH;
    }
}
