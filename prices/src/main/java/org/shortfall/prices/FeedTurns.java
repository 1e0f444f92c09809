package org.shortfall.prices;

/**
 * Chooses the feeds that an epoch takes. Fills wait while an epoch's marks are applied, so on a busy day the feeds take
 * turns, and each wait is a fraction as long. One feed's marks are never split: an epoch shows each as it really stood.
 */
final class FeedTurns {
    static final long ALL_FEEDS = -1;
    /** Fewer marks than this are applied in about a millisecond. */
    static final int BUSY_MARKS = 1_000;

    private static final int USUAL_TURNS = 4;

    /** Each turn lengthens the round, so there are more only where an epoch would pass this many marks. */
    static final int LONG_EPOCH_MARKS = 4_000;

    private static final int MOST_TURNS = 16;

    private int nextFeed;
    private int turns = 1;

    /** Into how many epochs the feeds were last divided. */
    int turns() {
        return turns;
    }

    /**
     * Returns a mask of feeds. None is passed over for more than a round.
     *
     * @param feedsWithNews a mask of those with marks or a watermark to cut
     */
    long next(long feedsWithNews, int waitingMarks) {
        int feeds = Long.bitCount(feedsWithNews);
        if (waitingMarks < BUSY_MARKS || feeds <= 1) {
            turns = 1;
            return ALL_FEEDS;
        }
        int feedsInTurn = Math.ceilDiv(feeds, Math.clamp(waitingMarks / LONG_EPOCH_MARKS, USUAL_TURNS, MOST_TURNS));
        turns = Math.ceilDiv(feeds, feedsInTurn);
        long chosen = 0;
        for (int taken = 0; taken < feedsInTurn; taken++) {
            int feed = (nextFeed + Long.numberOfTrailingZeros(Long.rotateRight(feedsWithNews, nextFeed))) % Long.SIZE;
            chosen |= 1L << feed;
            nextFeed = feed + 1;
        }
        return chosen;
    }
}
