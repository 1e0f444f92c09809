package org.shortfall.margin.sheet;

import java.util.concurrent.atomic.AtomicInteger;

/** Shares out one book's tiles in a round. Its owner takes them from the first, and threads that have finished their own books from the last. */
final class BookSweep {
    private final AtomicInteger unclaimed;
    private final AtomicInteger firstOfHelpers;
    private final AtomicInteger unswept;

    BookSweep(int tiles) {
        unclaimed = new AtomicInteger(tiles);
        firstOfHelpers = new AtomicInteger(tiles);
        unswept = new AtomicInteger(tiles);
    }

    /** Returns whether the owner must sweep its next tile. */
    boolean claimFirst() {
        return claim();
    }

    /** Returns a tile that the helper must sweep, or {@link Round#NONE}. */
    int claimLast() {
        return claim() ? firstOfHelpers.decrementAndGet() : Round.NONE;
    }

    private boolean claim() {
        return unclaimed.getAndUpdate(left -> Math.max(0, left - 1)) > 0;
    }

    /** Counts a swept tile, and returns whether it was the last. */
    boolean finishTile() {
        return unswept.decrementAndGet() == 0;
    }

    boolean isDone() {
        return unswept.get() == 0;
    }
}
