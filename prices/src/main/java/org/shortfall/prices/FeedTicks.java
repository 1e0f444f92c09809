package org.shortfall.prices;

import static org.shortfall.prices.InstrumentRows.FEED_PRICE;
import static org.shortfall.prices.InstrumentRows.FEED_TIME;

import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.Long2LongHashMap;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Corrections;
import org.shortfall.protocol.FeedMessage.Ticks;

/** What one feed last said of each instrument at this site, by which a correction is told from the tick that it corrects. */
final class FeedTicks {
    private static final long NO_TIME = InstrumentRows.EMPTY;
    private static final int NO_KEY = Integer.MIN_VALUE;

    private final Corrections corrections = new Corrections();
    private final TakenBack takenBack = new TakenBack();

    /** The journal had these instruments' latest ticks before this copy knew of them, so it has not seen what led to them. */
    private final BitSet joinedLate = new BitSet();

    /** The copy has had a gap or a restart since these instruments' latest ticks, so its next need not follow them. */
    private final BitSet beforeBreak = new BitSet();

    /** These instruments' latest ticks may be older than the journal's of the same time, so they are kept out of it. */
    final BitSet unproven = new BitSet();

    /** By instrument, the date of a latest tick that won a tie although this copy may have been behind another. */
    private final Long2LongHashMap wonNs = new Long2LongHashMap(Long.MAX_VALUE);

    /** The first feed to tick an instrument keeps its tick in the instrument's row, under this key. */
    private int key = NO_KEY;

    private final InstrumentRows rows;

    /** The price and then the time of each instrument whose row another feed has taken. */
    private long[] cells = {};

    FeedTicks(InstrumentRows rows) {
        this.rows = rows;
    }

    boolean knows(int id) {
        return timeNs(id) != NO_TIME;
    }

    long price(int id) {
        return ownsRow(id) ? rows.get(id, FEED_PRICE) : cells[2 * id];
    }

    long timeNs(int id) {
        return ownsRow(id) ? rows.get(id, FEED_TIME) : 2 * id < cells.length ? cells[2 * id + 1] : NO_TIME;
    }

    /**
     * The fast path. Takes ticks from this row on, for as long as each is too long after its instrument's last to be a
     * correction, contradicts no mark of the journal, and so keeps its own time. Returns the first row that it did not take, or {@code end}.
     */
    int takePlain(Ticks ticks, int from, int end) {
        boolean hasNotes = !joinedLate.isEmpty() || !unproven.isEmpty() || !beforeBreak.isEmpty();
        for (int row = from; row < end; row++) {
            int id = ticks.ref(row);
            long timeNs = ticks.timeNs(row);
            if (!ownsRow(id)
                    || ticks.price(row) <= 0
                    || !Corrections.isAfterAllDates(rows.get(id, FEED_TIME), timeNs)
                    || (Corrections.mayTie(timeNs, rows.get(id, InstrumentRows.JOURNALED_TIME))
                            && ticks.price(row) != rows.get(id, InstrumentRows.JOURNALED_PRICE))) {
                return row;
            }
            rows.set(id, FEED_PRICE, ticks.price(row));
            rows.set(id, FEED_TIME, timeNs);
            if (hasNotes) {
                joinedLate.clear(id);
                unproven.clear(id);
                beforeBreak.clear(id);
            }
        }
        return end;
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
                takenBack.add(id, price(id), lastNs);
                wonNs.remove(id);
            } else if (joinedLate.get(id)) {
                joinedLate.clear(id);
            }
            if (unproven.get(id)) {
                unproven.clear(id);
            }
            set(id, price, timeNs);
        }
        if (timeNs >= lastNs) {
            beforeBreak.clear(id);
        }
        return timeNs;
    }

    /** Takes a tick that was dated while it waited for its instrument's definition. */
    void takeDated(int id, long price, long sourceNs, long timeNs) {
        corrections.adopt(id, sourceNs, date(id, price, timeNs, false));
    }

    /** The copy's sequence has broken, after it had named these instruments. */
    void broke(BitSet named) {
        beforeBreak.or(named);
    }

    void won(int id) {
        wonNs.put(id, timeNs(id));
    }

    boolean hasWon(int id) {
        return wonNs.get(id) == timeNs(id);
    }

    boolean isFromBeforeBreak(int id) {
        return beforeBreak.get(id);
    }

    /** Whether this is another price for the time of the latest tick. */
    boolean isCorrectedBy(int id, long price, long timeNs) {
        return isAt(id, timeNs) && price != price(id);
    }

    /** Whether this is the latest tick. */
    boolean has(int id, long price, long timeNs) {
        return isAt(id, timeNs) && price == price(id);
    }

    /** Whether the latest tick is of this time, however either was dated. */
    boolean isAt(int id, long timeNs) {
        return knows(id) && Corrections.mayTie(timeNs, timeNs(id));
    }

    /** The feed has replaced the latest tick, which {@link #follow} is about to hide. */
    void takeBack(int id) {
        takenBack.add(id, price(id), timeNs(id));
    }

    /** Goes on from the journal's tick, which is of this source time. */
    void follow(int id, long sourceNs, long price, long timeNs) {
        // The caller may know only a date of that time. Taken for the time itself, it would make the feed's next ticks
        // look old.
        long ownNs = isAt(id, timeNs) ? sourceNs(id) : sourceNs;
        set(id, price, timeNs);
        unproven.clear(id);
        corrections.adopt(id, Math.min(sourceNs, ownNs), timeNs);
        joinedLate.set(id);
    }

    /** The source time of the latest tick. */
    long sourceNs(int id) {
        return corrections.sourceNs(id, timeNs(id));
    }

    /** Whether this copy has seen the feed take this tick back. */
    boolean hasReplaced(int id, long price, long sourceNs) {
        return hasAnother(id, price, sourceNs) && cameBefore(id, price);
    }

    /** Whether the copy had this price for the time of its latest tick, before that one. */
    boolean cameBefore(int id, long price) {
        return takenBack.has(id, price, timeNs(id));
    }

    /** The date of the copy's first price for the time of its latest tick. */
    long firstNs(int id) {
        return takenBack.firstNs(id, timeNs(id));
    }

    /** Whether this copy has another price for that time, and came too late to have seen this one before it. */
    boolean mayHaveMissed(int id, long price, long sourceNs) {
        return hasAnother(id, price, sourceNs) && (joinedLate.get(id) || firstNs(id) > sourceNs);
    }

    private boolean hasAnother(int id, long price, long sourceNs) {
        return Corrections.mayDate(sourceNs, timeNs(id)) && price(id) != price;
    }

    private boolean ownsRow(int id) {
        return rows.has(id) && rows.feedKey(id) == key;
    }

    private void set(int id, long price, long timeNs) {
        if (ownsRow(id) || rows.feedKey(id) == InstrumentRows.EMPTY) {
            key = key == NO_KEY ? rows.newFeedKey() : key;
            rows.setFeedKey(id, key);
            rows.set(id, FEED_PRICE, price);
            rows.set(id, FEED_TIME, timeNs);
            return;
        }
        if (2 * id >= cells.length) {
            int old = cells.length;
            cells = Arrays.copyOf(cells, 2 * (id + id / 4 + 16));
            Arrays.fill(cells, old, cells.length, NO_TIME);
        }
        cells[2 * id] = price;
        cells[2 * id + 1] = timeNs;
    }
}
