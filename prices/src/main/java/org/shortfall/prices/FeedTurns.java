package org.shortfall.prices;

/**
 * Chooses the feeds that an epoch takes. Fills wait while an epoch's marks are applied, so on a busy day the feeds take
 * turns, and each wait is a fraction as long. One feed's marks are never split: an epoch shows each as it really stood.
 */
final class FeedTurns {
    static final long ALL_FEEDS = -1;
    /** Fewer marks than this are applied in about a millisecond. */
    static final int BUSY_MARKS = 1_000;

    private static final int MOST_TURNS = 4;
    /** Every fourth bit: the feeds whose turn is the first. */
    private static final long FIRST_TURNS_FEEDS = 0x1111_1111_1111_1111L;

    private int turn;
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
        turns = 0;
        for (int each = 0; each < MOST_TURNS; each++) {
            turns += (feedsWithNews & feedsIn(each)) != 0 ? 1 : 0;
        }
        if (waitingMarks < BUSY_MARKS || turns <= 1) {
            turns = 1;
            return ALL_FEEDS;
        }
        do {
            turn = (turn + 1) % MOST_TURNS;
        } while ((feedsWithNews & feedsIn(turn)) == 0);
        return feedsIn(turn);
    }

    private static long feedsIn(int turn) {
        return FIRST_TURNS_FEEDS << turn;
    }
}
