package org.shortfall.prices;

/**
 * Chooses the feeds that an epoch takes. Fills wait while an epoch's marks are applied, so on a busy day the feeds take
 * turns, and each wait is a fraction as long. One feed's marks are never split: an epoch shows each as it really stood.
 */
final class FeedTurns {
    static final long ALL_FEEDS = -1;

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
    long next(long feedsWithNews, int wantedTurns) {
        int feeds = Long.bitCount(feedsWithNews);
        if (wantedTurns == 1 || feeds <= 1) {
            turns = 1;
            return ALL_FEEDS;
        }
        int feedsInTurn = Math.ceilDiv(feeds, wantedTurns);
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
