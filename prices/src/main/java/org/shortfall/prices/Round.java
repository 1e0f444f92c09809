package org.shortfall.prices;

import java.util.Arrays;
import java.util.List;
import org.shortfall.model.Tick;
import org.shortfall.protocol.FeedMessage.Ticks;
import org.shortfall.protocol.Marks;

/** Overdue marks from this site's feeds, by ascending id. It shrinks as the journal shows them. */
final class Round {
    private final int[] ids;
    private final long[] prices;
    private final long[] timesNs;

    /** The time of the earliest mark that a row stands for. */
    private final long[] firstTimesNs;

    private int size;
    private long earliestNs = Long.MAX_VALUE;

    private Round(int capacity) {
        ids = new int[capacity];
        prices = new long[capacity];
        timesNs = new long[capacity];
        firstTimesNs = new long[capacity];
    }

    /** The latest mark of each instrument in all of these. */
    static Round of(List<Round> rounds, List<Arrival> arrivals) {
        Round all = new Round(rounds.stream().mapToInt(Round::size).sum()
                + arrivals.stream().mapToInt(arrival -> arrival.ticks().size()).sum());
        for (Round round : rounds) {
            for (int row = 0; row < round.size; row++) {
                all.add(round.ids[row], round.prices[row], round.timesNs[row], round.firstTimesNs[row]);
            }
        }
        for (Arrival arrival : arrivals) {
            Ticks ticks = arrival.ticks();
            for (int row = 0; row < ticks.size(); row++) {
                all.add(ticks.ref(row), ticks.price(row), ticks.timeNs(row), ticks.timeNs(row));
            }
        }
        return all.conflated();
    }

    /** The rows come in ascending runs, which the sort merges. */
    private Round conflated() {
        long[] order = new long[size];
        Arrays.setAll(order, row -> (long) ids[row] << Integer.SIZE | row);
        Arrays.sort(order);
        int distinct = 0;
        for (int at = 0; at < size; at++) {
            distinct += at == 0 || order[at] >>> Integer.SIZE != order[at - 1] >>> Integer.SIZE ? 1 : 0;
        }
        Round conflated = new Round(distinct);
        for (long key : order) {
            conflated.absorb(this, (int) key);
        }
        return conflated;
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

    void offerTo(MarkTable table) {
        for (int row = 0; row < size; row++) {
            table.offer(ids[row], prices[row], timesNs[row]);
        }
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
