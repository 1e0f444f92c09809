package org.shortfall.prices;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Corrections;

/** What one feed last said of each instrument at this site, by which a correction is told from the tick that it corrects. */
final class FeedTicks {
    private static final long NO_TIME = Long.MIN_VALUE;

    private final Corrections corrections = new Corrections();

    /** Each instrument's price, and then its time. */
    private long[] cells = {};

    /**
     * The time to give the feed's next tick. An image may be the first that this site hears of a correction, so where it
     * knows no earlier tick, the journal's stands in.
     *
     * @param journal null unless the tick is in an image that is at least as far on as the journal
     */
    long date(int id, long price, long sourceNs, @Nullable MarkTable journal) {
        if (2 * id >= cells.length) {
            int old = cells.length;
            cells = Arrays.copyOf(cells, 2 * (id + id / 4 + 16));
            Arrays.fill(cells, old, cells.length, NO_TIME);
        }
        if (journal != null
                && cells[2 * id + 1] < sourceNs
                && Corrections.mayDate(sourceNs, journal.journaledTimeNs(id))) {
            cells[2 * id] = journal.journaledPrice(id);
            cells[2 * id + 1] = journal.journaledTimeNs(id);
            corrections.adopt(id, sourceNs, cells[2 * id + 1]);
        }
        long timeNs = corrections.date(id, price, sourceNs, cells[2 * id], cells[2 * id + 1]);
        if (Tick.supersedes(timeNs, price, cells[2 * id + 1], cells[2 * id])) {
            cells[2 * id] = price;
            cells[2 * id + 1] = timeNs;
        }
        return timeNs;
    }
}
