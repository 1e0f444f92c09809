package org.shortfall.prices;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.Predicate;

/**
 * Measures how many of the journal's ticks this site's copy of one feed lacks, although its watermark covers them. Such
 * ticks reach the journal from other sites, so the measure says nothing while those are silent. A copy that has been
 * found lossy therefore stays so until the instruments that it lost have ticked in it again.
 */
final class FeedLosses {
    record Sample(int instrument, long price, long timeNs, long publishedByNs) {
        boolean isDueBy(long coveredNs) {
            return Math.max(timeNs, publishedByNs) <= coveredNs;
        }
    }

    /** The measure is over this many of the latest samples. */
    private static final int WINDOW = 512;

    /**
     * About 5% of the window. A copy that loses or delays 1% of its ticks, which is usual, reaches this once in a
     * billion windows. One that loses an eighth reaches it within a few epochs.
     */
    private static final int LOSSY_FROM = 24;

    private static final int LOSSES_KEPT = 64;
    private static final long WHOLE_FOR_NS = 3 * Durations.SECOND;

    /** A copy that is dead or far behind has no use for more, as its watermark makes no claim about them. */
    private static final int MOST_WAITING = 8 * WINDOW;

    private final ArrayDeque<Sample> waiting = new ArrayDeque<>();
    private final ArrayDeque<Sample> latestLosses = new ArrayDeque<>();
    private final BitSet lostInWindow = new BitSet(WINDOW);
    private int nextSlot;
    private int lostCount;
    private boolean isLossy;
    private boolean hasBegunAgain;
    private long lossyAtNs;

    boolean isLossy() {
        return isLossy;
    }

    /** With no whole copy to bring the ticks that this one loses, nothing can show that its losses have ended. */
    void wasUncompared(long nowNs) {
        lossyAtNs = hasBegunAgain ? lossyAtNs : nowNs - 1;
    }

    /** The copy's sender has restarted, which is how an operator says that its line is mended. */
    void beginAgain() {
        hasBegunAgain = true;
    }

    void add(Sample sample) {
        if (waiting.size() == MOST_WAITING) {
            waiting.remove();
        }
        waiting.add(sample);
    }

    /**
     * Judges the samples that the copy should have by now.
     *
     * @param coveredNs the copy claims to have every tick up to this source time
     */
    void review(long coveredNs, Predicate<Sample> isLacking, long nowNs) {
        while (!waiting.isEmpty() && waiting.element().isDueBy(coveredNs)) {
            Sample sample = waiting.remove();
            count(sample, isLacking.test(sample), nowNs);
        }
        if (isLossy && nowNs - lossyAtNs >= WHOLE_FOR_NS) {
            isLossy = areMostLacking(latestLosses, isLacking);
        }
    }

    private static boolean areMostLacking(Collection<Sample> losses, Predicate<Sample> isLacking) {
        return 2 * losses.stream().filter(isLacking).count() > losses.size();
    }

    private void count(Sample sample, boolean isLost, long nowNs) {
        lostCount += (isLost ? 1 : 0) - (lostInWindow.get(nextSlot) ? 1 : 0);
        lostInWindow.set(nextSlot, isLost);
        nextSlot = (nextSlot + 1) % WINDOW;
        if (isLost && lostCount >= LOSSY_FROM) {
            isLossy = true;
            hasBegunAgain = false;
            lossyAtNs = nowNs;
        }
        // Later, occasional losses must not take the place of those that made the copy lossy.
        if (isLost && (!isLossy || lossyAtNs == nowNs)) {
            if (latestLosses.size() == LOSSES_KEPT) {
                latestLosses.remove();
            }
            latestLosses.add(sample);
        }
    }
}
