package org.shortfall.prices;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.shortfall.model.Limits;
import org.shortfall.model.Tick;
import org.shortfall.protocol.Marks;

/** Marks from this site's feeds that the journal has yet to show, by ascending id. It shrinks as they are shown. */
final class Round {
    private final int[] ids;
    private final long[] prices;
    private final long[] timesNs;

    /** Where rounds were merged, the time of the earliest mark that a row stands for. */
    private final long[] firstTimesNs;

    private int size;
    private long earliestNs = Long.MAX_VALUE;

    Round(int capacity) {
        ids = new int[capacity];
        prices = new long[capacity];
        timesNs = new long[capacity];
        firstTimesNs = new long[capacity];
    }

    /** Takes what has ticked since the last time, as a round for each feed, by its bit. */
    static Round[] seal(MarkTable table, Rosters rosters) {
        BitSet ticked = table.ticked;
        int[] sizes = new int[Limits.MAX_FEEDS];
        int feeds = 0;
        for (int id = ticked.nextSetBit(0); id >= 0; id = ticked.nextSetBit(id + 1)) {
            sizes[rosters.feedOf(id)]++;
            feeds = Math.max(feeds, rosters.feedOf(id) + 1);
        }
        Round[] rounds = new Round[feeds];
        Arrays.setAll(rounds, feed -> new Round(sizes[feed]));
        for (int id = ticked.nextSetBit(0); id >= 0; id = ticked.nextSetBit(id + 1)) {
            if (!table.isShown(id)) {
                rounds[rosters.feedOf(id)].add(id, table.price(id), table.timeNs(id), table.timeNs(id));
            }
        }
        ticked.clear();
        return rounds;
    }

    int size() {
        return size;
    }

    /** No mark here is dated before this. */
    long earliestNs() {
        return earliestNs;
    }

    Round dropShown(MarkTable table) {
        int oldSize = size;
        table.fetch(row -> ids[row], oldSize);
        size = 0;
        earliestNs = Long.MAX_VALUE;
        for (int row = 0; row < oldSize; row++) {
            if (!table.isShown(ids[row], prices[row], timesNs[row])) {
                boolean firstIsShown = firstTimesNs[row] <= table.shownTimeNs(ids[row]);
                add(ids[row], prices[row], timesNs[row], firstIsShown ? timesNs[row] : firstTimesNs[row]);
            }
        }
        return this;
    }

    /** The latest mark of each instrument. Merging by halves keeps a desk that is behind from falling further. */
    static Round merge(List<Round> rounds) {
        if (rounds.size() <= 1) {
            return rounds.isEmpty() ? new Round(0) : rounds.getFirst();
        }
        int half = rounds.size() / 2;
        return merge(rounds.subList(0, half)).merge(merge(rounds.subList(half, rounds.size())));
    }

    /** May return either round itself. */
    private Round merge(Round other) {
        if (size == 0 || other.size == 0) {
            return size == 0 ? other : this;
        }
        Round merged = new Round(size + other.size);
        int row = 0;
        int otherRow = 0;
        while (row < size || otherRow < other.size) {
            if (otherRow == other.size || (row < size && ids[row] <= other.ids[otherRow])) {
                merged.absorb(this, row++);
            } else {
                merged.absorb(other, otherRow++);
            }
        }
        return merged;
    }

    /** Lowers each feed's entry to the time of its earliest mark here. */
    void lowerToEarliest(long[] timeByFeedNs, Rosters rosters) {
        for (int row = 0; row < size; row++) {
            int feed = rosters.feedOf(ids[row]);
            timeByFeedNs[feed] = Math.min(timeByFeedNs[feed], firstTimesNs[row]);
        }
    }

    Marks marks(int fromRow, int toRow) {
        Marks.Builder marks = new Marks.Builder(toRow - fromRow);
        for (int row = fromRow; row < toRow; row++) {
            marks.add(ids[row], prices[row], timesNs[row]);
        }
        return marks.build();
    }

    private void absorb(Round from, int row) {
        int last = size - 1;
        if (size == 0 || ids[last] != from.ids[row]) {
            add(from.ids[row], from.prices[row], from.timesNs[row], from.firstTimesNs[row]);
            return;
        }
        if (Tick.supersedes(from.timesNs[row], from.prices[row], timesNs[last], prices[last])) {
            prices[last] = from.prices[row];
            timesNs[last] = from.timesNs[row];
        }
        firstTimesNs[last] = Math.min(firstTimesNs[last], from.firstTimesNs[row]);
        earliestNs = Math.min(earliestNs, firstTimesNs[last]);
    }

    private void add(int id, long price, long timeNs, long firstTimeNs) {
        ids[size] = id;
        prices[size] = price;
        timesNs[size] = timeNs;
        firstTimesNs[size++] = firstTimeNs;
        earliestNs = Math.min(earliestNs, firstTimeNs);
    }
}
