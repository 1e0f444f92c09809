package org.shortfall.ledger;

import static org.shortfall.ledger.RowRing.WIDTH;

import java.util.Iterator;
import org.shortfall.ledger.core.Verdicts;
import org.shortfall.ledger.effects.AccountEffect;
import org.shortfall.ledger.effects.BookEffect;
import org.shortfall.ledger.effects.Effect;
import org.shortfall.ledger.effects.HoldingClaims;
import org.shortfall.ledger.effects.Judgement;
import org.shortfall.ledger.effects.Removal;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.margin.engine.Book;

/**
 * Applies the rows of a worker's ring to its book, on the worker's executor.
 *
 * @param onRemovedInShortfall runs for each account that leaves the shard while it is counted as short
 */
record RowReader(RowRing ring, Book book, Runnable onRemovedInShortfall) {
    private interface Stretch {
        void read(long[] cells, int from, int to);
    }

    void trade(long endRow) {
        readUntil(endRow, book::fillAll);
    }

    void change(Step.Changes changes) {
        Iterator<Effect> effects = changes.effects().iterator();
        readUntil(changes.endRow(), (cells, from, to) -> change(cells, from, to, effects, changes.verdicts()));
        Invariants.check(!effects.hasNext(), "each of a body's effects is applied");
    }

    /** The rows come in two stretches if they pass the end of the array. */
    private void readUntil(long endRow, Stretch stretch) {
        long[] cells = ring.cells();
        for (long row = ring.released(); row < endRow; ) {
            int from = RowRing.indexOf(row, cells);
            int rows = (int) Math.min(endRow - row, (cells.length - from) / WIDTH);
            stretch.read(cells, from, from + rows * WIDTH);
            row += rows;
        }
        ring.release(endRow);
    }

    private void change(long[] cells, int start, int end, Iterator<Effect> effects, Verdicts verdicts) {
        for (int from = start, to; from < end; from = to) {
            to = from + WIDTH;
            if (kindAt(cells, from) == RowRing.TRADE) {
                while (to < end && kindAt(cells, to) == RowRing.TRADE) {
                    to += WIDTH;
                }
                book.fillAll(cells, from, to);
            } else if (kindAt(cells, from) == RowRing.EFFECT) {
                apply(effects.next(), (int) cells[from], (int) cells[from + 2], verdicts);
            } else {
                while (to < Math.min(end, from + WIDTH * Book.PREFETCH_FILLS) && kindAt(cells, to) >= 0) {
                    to += WIDTH;
                }
                open(cells, from, to, verdicts);
            }
        }
    }

    private void apply(Effect effect, int account, int input, Verdicts verdicts) {
        switch (effect) {
            case BookEffect change -> change.applyTo(book);
            case AccountEffect change -> change.applyTo(book, account);
            case Judgement judgement -> verdicts.overruleOpening(input, judgement.applyTo(book, account));
            case HoldingClaims claims -> verdicts.addHeldDeliveries(claims.findHeld(book, account));
            case Removal _ -> {
                if (book.removeAccount(account)) {
                    onRemovedInShortfall.run();
                }
            }
        }
    }

    private void open(long[] cells, int from, int to, Verdicts verdicts) {
        for (int at = from; at < to; at += WIDTH) {
            book.expectOpening((int) cells[at], (int) (cells[at + 1] >> Integer.SIZE), (int) cells[at + 1]);
        }
        book.prefetch();
        for (int at = from; at < to; at += WIDTH) {
            int account = (int) cells[at];
            int accountsBook = (int) (cells[at + 1] >> Integer.SIZE);
            int instrument = (int) cells[at + 1];
            if (!book.open(account, accountsBook, instrument, cells[at + 2])) {
                verdicts.overruleOpening(
                        kindAt(cells, at), book.judgeOpening(account, accountsBook, instrument, cells[at + 2]));
            }
        }
    }

    private static int kindAt(long[] cells, int at) {
        return (int) (cells[at] >> Integer.SIZE);
    }
}
