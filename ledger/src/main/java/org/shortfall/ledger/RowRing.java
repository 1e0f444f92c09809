package org.shortfall.ledger;

import org.shortfall.margin.accounts.Invariants;
import org.shortfall.margin.engine.Book;

/**
 * The rows that the apply thread writes for one worker, which reads them where they are. Both count rows from the start, and a row's
 * place is its number modulo the ring's size. The apply thread must never wait, so a ring that is full is replaced by one twice as large.
 */
final class RowRing {
    /** In place of an opening position's input index, which is never negative. */
    static final int TRADE = -1;

    /** The row stands for the next of its step's effects. */
    static final int EFFECT = -2;

    static final int WIDTH = Book.FILL_WIDTH;

    /** A worker's share of a burst of 100,000 fills. */
    private static final int FIRST_ROWS = 1 << 14;

    /** A row is: its kind, with the account; the book, with the instrument; millionths; the price. */
    private long[] cells = new long[WIDTH * FIRST_ROWS];

    private long written;
    private long writtenAtLastEpoch;

    /** There is room up to this row, so the apply thread need not look at the worker's counter until then. */
    private long roomUntil = FIRST_ROWS;

    private volatile long[] shared = cells;
    private volatile long released;

    /** On the apply thread. */
    long written() {
        return written;
    }

    /** On the apply thread. */
    void add(int kind, int account, int book, int instrument, long millionths, long price) {
        if (written == roomUntil) {
            makeRoom();
        }
        long[] into = cells;
        int at = indexOf(written++, into);
        into[at] = (long) kind << Integer.SIZE | account;
        into[at + 1] = (long) book << Integer.SIZE | instrument;
        into[at + 2] = millionths;
        into[at + 3] = price;
    }

    /** On the apply thread, for a row that no step has. */
    void takeBackLast() {
        written--;
    }

    /** On the apply thread, at each epoch. A ring that grew for a burst gives that memory back once an epoch has passed with no row. */
    void shrinkIfIdle() {
        if (written == writtenAtLastEpoch && cells.length > WIDTH * FIRST_ROWS && released == written) {
            cells = new long[WIDTH * FIRST_ROWS];
            shared = cells;
            roomUntil = written + FIRST_ROWS;
        }
        writtenAtLastEpoch = written;
    }

    /** The old array is never written again, so a worker that is reading it may go on. */
    private void makeRoom() {
        long oldest = released;
        if (written - oldest == cells.length / WIDTH) {
            long[] larger = new long[Math.multiplyExact(2, cells.length)];
            for (long row = oldest; row < written; row++) {
                System.arraycopy(cells, indexOf(row, cells), larger, indexOf(row, larger), WIDTH);
            }
            cells = larger;
            shared = larger;
        }
        roomUntil = oldest + cells.length / WIDTH;
    }

    /** On the worker: an array that has every row which has been handed over and is not released. */
    long[] cells() {
        return shared;
    }

    /** The worker's next row. */
    long released() {
        return released;
    }

    /** On the worker: the rows before this one may be overwritten. */
    void release(long row) {
        Invariants.check(row >= released, "a worker books each row once");
        released = row;
    }

    static int indexOf(long row, long[] cells) {
        return ((int) row * WIDTH) & (cells.length - 1);
    }
}
