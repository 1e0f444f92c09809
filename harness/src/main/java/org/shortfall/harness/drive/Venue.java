package org.shortfall.harness.drive;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.shortfall.harness.drive.Batch.Purpose;
import org.shortfall.harness.workload.FillStream;
import org.shortfall.harness.workload.ReadStream;
import org.shortfall.harness.workload.Source;
import org.shortfall.model.Trade;

/** One source's fills as they fall due at a site, with its share of the site's reads. */
final class Venue {
    /** A drop copy takes this much longer to reach its second site. */
    private static final long COPY_DELAY_NS = 700_000;

    /** A generator that has fallen behind catches up in batches of this size, so that the venues take turns. */
    private static final int MOST_AT_ONCE = 512;

    /** Making up a fill takes longer than a burst allows for it, so the lulls are used to get this far ahead. */
    private static final long AHEAD_NS = 100_000_000;

    private static final int MOST_AHEAD = 1 << 15;
    private static final int MADE_AT_ONCE = 16;

    private record Made(Trade fill, int account, long dueNs) {}

    private final Queue<Made> made = new ArrayDeque<>();
    private final FillMaker maker;
    private final boolean copy;
    private final FillStream fills;
    private final ReadStream reads;
    private long nextFillNs;
    private long nextReadNs;

    Venue(Stage stage, Source source) {
        maker = new FillMaker(stage, source);
        copy = source.site() != stage.siteIndex();
        fills = stage.workload().fills(stage.schedule(), source);
        reads = stage.workload().reads(stage.schedule(), source);
        advanceFills();
        advanceReads();
    }

    /** {@code Long.MAX_VALUE} once nothing is left. */
    long nextDueNs() {
        return Math.min(nextFillDueNs(), nextReadNs);
    }

    /** Makes a few of the fills that will soon be due, and says whether there were any. */
    boolean makeAhead(long nowNs) {
        int count = 0;
        for (; count < MADE_AT_ONCE && made.size() < MOST_AHEAD && nextFillNs <= nowNs + AHEAD_NS; count++) {
            made.add(make());
        }
        return count > 0;
    }

    void takeFills(long nowNs, Batch batch, List<Trade> due) {
        for (int taken = 0; taken < MOST_AT_ONCE && nextFillDueNs() <= nowNs; taken++) {
            Made next = made.isEmpty() ? make() : made.remove();
            batch.add(copy ? Purpose.COPIED_FILL : Purpose.FILL, next.account, next.dueNs);
            due.add(next.fill);
        }
    }

    void takeReads(long nowNs, Batch batch) {
        for (int taken = 0; taken < MOST_AT_ONCE && nextReadNs <= nowNs; taken++) {
            batch.add(Purpose.READ, reads.account(), nextReadNs);
            advanceReads();
        }
    }

    private long nextFillDueNs() {
        return made.isEmpty() ? nextFillNs : made.element().dueNs;
    }

    private Made make() {
        Made next = new Made(maker.make(fills), fills.account(), nextFillNs);
        advanceFills();
        return next;
    }

    private void advanceFills() {
        nextFillNs = fills.next() ? fills.timeNs() + (copy ? COPY_DELAY_NS : 0) : Long.MAX_VALUE;
    }

    private void advanceReads() {
        nextReadNs = !copy && reads.next() ? reads.timeNs() : Long.MAX_VALUE;
    }
}
