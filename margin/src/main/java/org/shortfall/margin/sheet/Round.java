package org.shortfall.margin.sheet;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Shares out one round's tasks among threads. Each tile is written once, and then swept once for each book. A tile is named here by its place in {@link #tiles}. */
final class Round {
    static final int NONE = -1;

    final long number;

    final Scope scope;
    final int[] tiles;

    /** Whether each book sweeps its own nets. Otherwise the thread that writes a tile sweeps it for all, helped by any that are idle. */
    final boolean isSweptByOwners;

    private final int books;
    private final AtomicInteger nextTile = new AtomicInteger();

    /** By tile, the number of books for which no thread has begun to sweep it. It is zero until the tile has been written. */
    private final AtomicIntegerArray unclaimed;

    private final AtomicInteger unfinished;

    /** By book, for a round that {@link #isSweptByOwners}. */
    private final BookSweep[] sweeps;

    /** Whether a thread has found every tile claimed, and so may be asleep when one of them becomes ready to share. */
    volatile boolean hasIdleThreads;

    Round(long number, Scope scope, int[] tiles, boolean isSweptByOwners, int books) {
        this.isSweptByOwners = isSweptByOwners;
        this.scope = scope;
        this.number = number;
        this.tiles = tiles;
        this.books = books;
        unclaimed = new AtomicIntegerArray(tiles.length);
        unfinished = new AtomicInteger(tiles.length * books);
        sweeps = new BookSweep[books];
        Arrays.setAll(sweeps, _ -> new BookSweep(tiles.length));
    }

    BookSweep sweepOf(int book) {
        return sweeps[book];
    }

    /** Returns a tile that the caller must write, or {@link #NONE}. */
    int claimTile() {
        int tile = nextTile.get() < tiles.length ? nextTile.getAndIncrement() : tiles.length;
        return tile < tiles.length ? tile : NONE;
    }

    void written(int tile) {
        unclaimed.set(tile, books);
    }

    /** For a round that {@link #isSweptByOwners}. */
    boolean isWritten(int tile) {
        return unclaimed.get(tile) > 0;
    }

    /** Returns a book for which the caller must sweep the tile, or {@link #NONE}. */
    int claimBook(int tile) {
        return unclaimed.getAndUpdate(tile, left -> Math.max(0, left - 1)) - 1;
    }

    /** A tile that another thread has written and could use help with, or {@link #NONE}. */
    int tileToShare() {
        for (int tile = 0; tile < tiles.length; tile++) {
            if (unclaimed.get(tile) > 0) {
                return tile;
            }
        }
        return NONE;
    }

    /** Counts finished sweeps, and returns whether they were the round's last. */
    boolean finish(int sweeps) {
        return sweeps > 0 && unfinished.addAndGet(-sweeps) == 0;
    }

    boolean isDone() {
        return unfinished.get() == 0;
    }
}
