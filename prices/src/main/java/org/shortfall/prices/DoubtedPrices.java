package org.shortfall.prices;

import java.util.Map;
import java.util.TreeMap;
import org.shortfall.prices.PeerMessage.Doubted;
import org.shortfall.protocol.Marks;

/**
 * The journal's marks that an image contradicts, where no site can tell which price is the correction. The site that got
 * the image tells the leader until an epoch has the doubt. The holders are then stale at every site until the next tick,
 * whichever nodes restart.
 */
final class DoubtedPrices {
    private static final long BETWEEN_REPORTS_NS = 25 * Durations.MS;

    private record Mark(long price, long timeNs) {}

    private final MarkTable table;
    private final MentionTracker mentions;
    private final Map<Integer, Mark> unjournaled = new TreeMap<>();
    private long reportedAtNs;

    DoubtedPrices(MarkTable table, MentionTracker mentions, long nowNs) {
        this.table = table;
        this.mentions = mentions;
        reportedAtNs = nowNs - BETWEEN_REPORTS_NS;
    }

    /** Doubts the journal's present mark. */
    void add(int id) {
        unjournaled.put(id, new Mark(table.journaledPrice(id), table.journaledTimeNs(id)));
    }

    void heard(Doubted doubted) {
        Marks marks = doubted.marks();
        for (int row = 0; row < marks.size(); row++) {
            table.makeRoomFor(marks.instrument(row));
            unjournaled.put(marks.instrument(row), new Mark(marks.price(row), marks.timeNs(row)));
        }
    }

    /** The doubts that the journal lacks, to be proposed or sent to the leader. Empty if that was done a moment ago. */
    Marks takeDue(long nowNs) {
        if (unjournaled.isEmpty() || nowNs - reportedAtNs < BETWEEN_REPORTS_NS) {
            return Marks.NONE;
        }
        reportedAtNs = nowNs;
        unjournaled
                .entrySet()
                .removeIf(each -> !mentions.mayBeDoubted(each.getKey())
                        || !each.getValue()
                                .equals(new Mark(
                                        table.journaledPrice(each.getKey()), table.journaledTimeNs(each.getKey()))));
        Marks.Builder marks = new Marks.Builder(1);
        unjournaled.entrySet().stream()
                .limit(UnjournaledMarks.MAX_MARKS_IN_RELAY)
                .forEach(each -> marks.add(each.getKey(), each.getValue().price, each.getValue().timeNs));
        return marks.build();
    }
}
