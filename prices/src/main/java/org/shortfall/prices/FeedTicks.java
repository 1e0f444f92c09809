package org.shortfall.prices;

import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Corrections;

/** What one feed last said of each instrument at this site, by which a correction is told from the tick that it corrects. */
final class FeedTicks {
    private static final long NO_TIME = Long.MIN_VALUE;
    private static final int MOST_REPLACED = 16;

    /** The prices that the feed gave for one time and then took back, oldest first. */
    private record Replaced(long firstNs, LongArrayList prices) {}

    private final Corrections corrections = new Corrections();
    private final Int2ObjectHashMap<Replaced> replaced = new Int2ObjectHashMap<>();

    /** The journal had these instruments' latest ticks before this copy knew of them, so it has not seen what led to them. */
    private final BitSet joinedLate = new BitSet();

    /** Each instrument's price, and then its time. */
    private long[] cells = {};

    boolean knows(int id) {
        return timeNs(id) != NO_TIME;
    }

    long price(int id) {
        return cells[2 * id];
    }

    long timeNs(int id) {
        return 2 * id < cells.length ? cells[2 * id + 1] : NO_TIME;
    }

    /**
     * The time to give the feed's next tick.
     *
     * @param isLatest the sender knows of no later tick, so one that seems later only by its date is being corrected
     */
    long date(int id, long price, long sourceNs, boolean isLatest) {
        long lastNs = timeNs(id);
        if (isLatest && Corrections.mayDate(sourceNs, lastNs)) {
            corrections.adopt(id, sourceNs, lastNs);
        }
        long timeNs = lastNs == NO_TIME ? sourceNs : corrections.date(id, price, sourceNs, price(id), lastNs);
        if (lastNs == NO_TIME || Tick.supersedes(timeNs, price, lastNs, price(id))) {
            if (lastNs != NO_TIME && Corrections.mayDate(lastNs, timeNs)) {
                noteReplaced(id, price(id), lastNs);
            } else if (joinedLate.get(id)) {
                joinedLate.clear(id);
            }
            set(id, price, timeNs);
        }
        return timeNs;
    }

    /** Whether this is another price for the time of the latest tick, however either was dated. */
    boolean isCorrectedBy(int id, long price, long timeNs) {
        return knows(id)
                && price != price(id)
                && Corrections.mayDate(Math.min(timeNs, timeNs(id)), Math.max(timeNs, timeNs(id)));
    }

    /** Goes on from the journal's tick, which is of this source time. */
    void follow(int id, long sourceNs, MarkTable journal) {
        set(id, journal.journaledPrice(id), journal.journaledTimeNs(id));
        corrections.adopt(id, sourceNs, timeNs(id));
        joinedLate.set(id);
    }

    /** Whether this copy has seen the feed take this tick back. */
    boolean hasReplaced(int id, long price, long sourceNs) {
        Replaced before = replaced.get(id);
        return hasAnother(id, price, sourceNs)
                && before != null
                && Corrections.mayDate(before.firstNs, timeNs(id))
                && before.prices.containsLong(price);
    }

    /** Whether this copy has another price for that time, and came too late to have seen this one before it. */
    boolean mayHaveMissed(int id, long price, long sourceNs) {
        Replaced before = replaced.get(id);
        long firstNs = before != null && Corrections.mayDate(before.firstNs, timeNs(id)) ? before.firstNs : timeNs(id);
        return hasAnother(id, price, sourceNs) && (joinedLate.get(id) || firstNs > sourceNs);
    }

    private boolean hasAnother(int id, long price, long sourceNs) {
        return Corrections.mayDate(sourceNs, timeNs(id)) && price(id) != price;
    }

    private void noteReplaced(int id, long price, long timeNs) {
        Replaced before = replaced.get(id);
        if (before == null || !Corrections.mayDate(before.firstNs, timeNs)) {
            before = new Replaced(timeNs, new LongArrayList());
            replaced.put(id, before);
        }
        if (before.prices.size() == MOST_REPLACED) {
            before.prices.removeAt(0);
        }
        before.prices.addLong(price);
    }

    private void set(int id, long price, long timeNs) {
        if (2 * id >= cells.length) {
            int old = cells.length;
            cells = Arrays.copyOf(cells, 2 * (id + id / 4 + 16));
            Arrays.fill(cells, old, cells.length, NO_TIME);
        }
        cells[2 * id] = price;
        cells[2 * id + 1] = timeNs;
    }
}
