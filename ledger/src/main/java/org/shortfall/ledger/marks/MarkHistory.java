package org.shortfall.ledger.marks;

import java.util.function.LongUnaryOperator;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.LongRows;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;

/**
 * Roughly where each mark has stood, as a few levels with the times from which they held. When there is no room for another,
 * the two that are most alike become one, so a large move is kept however old it is.
 */
public final class MarkHistory implements Section {
    private static final int MOST_LEVELS = 8;

    /** A mark begins a new level once it is further from the last than this part of it. */
    private static final int STEP = 200;

    // A row is the count of its levels, and then each level's price and time, newest first. It has room for one too
    // many.
    private static final int COUNT = 0;
    private static final int PRICE = 1;
    private static final int FROM_NS = 2;

    private final LongRows rows = new LongRows(1 + 2 * (MOST_LEVELS + 1));

    public void moved(int id, long before, long mark, long timeNs) {
        long last = rows.get(id, COUNT) == 0 ? before : rows.get(id, PRICE);
        if (Math.abs(mark - last) <= Math.abs(last) / STEP) {
            return;
        }
        long[] row = rows.pageToWrite(id);
        int at = rows.start(id);
        int count = (int) Math.max(1, row[at + COUNT]);
        row[at + PRICE] = last;
        System.arraycopy(row, at + PRICE, row, at + PRICE + 2, 2 * count);
        row[at + PRICE] = mark;
        row[at + FROM_NS] = timeNs;
        row[at + COUNT] = Math.min(count + 1, MOST_LEVELS);
        if (count == MOST_LEVELS) {
            dropLeastStep(row, at);
        }
    }

    /** The level before it then lasts through its time too. The newest and the oldest always stay. */
    private static void dropLeastStep(long[] row, int at) {
        int least = 1;
        for (int level = 2; level < MOST_LEVELS; level++) {
            least = stepTo(row, at, level) < stepTo(row, at, least) ? level : least;
        }
        int from = at + PRICE + 2 * least;
        System.arraycopy(row, from + 2, row, from, 2 * (MOST_LEVELS - least));
        row[at + PRICE + 2 * MOST_LEVELS] = 0;
        row[at + FROM_NS + 2 * MOST_LEVELS] = 0;
    }

    private static long stepTo(long[] row, int at, int level) {
        return Math.abs(row[at + PRICE + 2 * level] - row[at + PRICE + 2 * (level + 1)]);
    }

    /** The level at this time, or the present mark if that has not left it since. */
    public long markAt(int id, long timeNs, long present) {
        int level = 0;
        while (level < rows.get(id, COUNT) - 1 && rows.get(id, FROM_NS + 2 * level) > timeNs) {
            level++;
        }
        return level == 0 ? present : rows.get(id, PRICE + 2 * level);
    }

    /** Converts the levels from before a split. */
    public void convert(int id, long effectiveNs, LongUnaryOperator price) {
        for (int level = 0; level < rows.get(id, COUNT); level++) {
            if (rows.get(id, FROM_NS + 2 * level) < effectiveNs) {
                rows.set(id, PRICE + 2 * level, price.applyAsLong(rows.get(id, PRICE + 2 * level)));
            }
        }
    }

    public void clear(int id) {
        if (rows.get(id, COUNT) != 0) {
            rows.clear(id);
        }
    }

    @Override
    public Items freeze() {
        return rows.freeze();
    }

    @Override
    public void restore(ByteReader item) {
        var _ = rows.restore(item);
    }
}
