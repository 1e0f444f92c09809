package org.shortfall.margin.nets;

import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.sheet.Scope;
import org.shortfall.margin.sheet.Sheet;
import org.shortfall.margin.sheet.TileSweeper;

/** One book's part in a round of the sheet. Any thread sweeps its records in a tile, and its own thread then does the rest. */
public final class Revaluation implements TileSweeper {
    private final Sheet sheet;
    private final Totals totals;
    private final NetStore store;
    private final Sweeper own;
    private final GroupedClasses groupedClasses;

    // By thread.
    private final @Nullable Share[] shares;
    private final @Nullable Share[] withdrawals;

    /** What one thread has swept of this book. That thread makes it, so that it shares no cache line with another's. */
    private static final class Share {
        final Sweeper sweeper;
        final Sums sums = new Sums();
        boolean isInUse;

        Share(Sweeper sweeper) {
            this.sweeper = sweeper;
        }
    }

    Revaluation(Sheet sheet, Totals totals, NetStore store) {
        this.sheet = sheet;
        this.totals = totals;
        this.store = store;
        own = newSweeper();
        groupedClasses = new GroupedClasses(sheet, store.streams, store.groups, own.tooLarge);
        shares = new Share[sheet.threads()];
        withdrawals = new Share[sheet.threads()];
    }

    private Sweeper newSweeper() {
        return new Sweeper(sheet, store.streams, totals);
    }

    @Override
    public long sweepTile(int tile, int thread) {
        return sweep(tile, shares, thread);
    }

    @Override
    public void sweepGroups(int tile) {
        groupedClasses.sweepCachedTile(tile);
    }

    @Override
    public void withdrawTile(int tile, int thread) {
        sweep(tile, withdrawals, thread);
    }

    private long sweep(int tile, @Nullable Share[] byThread, int thread) {
        if (store.streams.ofTile(tile).isEmpty()) {
            return 0;
        }
        Share share = byThread[thread];
        if (share == null) {
            share = new Share(newSweeper());
            byThread[thread] = share;
        }
        if (!share.isInUse) {
            share.isInUse = true;
            share.sums.reset(totals.cellCount());
        }
        return share.sweeper.sweep(tile, share.sums);
    }

    /** On the book's own thread, once the round's tiles have been swept. The totals change only now. */
    public void finish(Scope scope) {
        if (scope == Scope.NOTHING) {
            return;
        }

        Sums sums = store.swept.beginRound();
        collect(shares, sums);
        own.sweep(Streams.AFTER_TILES, sums);
        if (scope == Scope.ALL_TILES) {
            finishGroups(sums);
            store.swept.endRound();
        } else {
            Sums withdrawn = store.swept.beginWithdrawal();
            collect(withdrawals, withdrawn);
            if (sheet.hasGroupedChange()) {
                store.groups.addAllTo(withdrawn);
                finishGroups(sums);
            }
            store.swept.endPartialRound();
        }
        // The totals have just been read in order, so the holders find them in the cache.
        store.holders.push();
        reviewSizes();
        if (!sheet.regrouped().isEmpty()) {
            new Regrouping(sheet, store).run();
        }
    }

    private static void collect(@Nullable Share[] byThread, Sums sums) {
        for (Share share : byThread) {
            if (share != null && share.isInUse) {
                share.isInUse = false;
                sums.merge(share.sums);
            }
        }
    }

    private void finishGroups(Sums sums) {
        groupedClasses.sweepRemainingTiles();
        store.groupedStocks.push();
        store.groups.addAllTo(sums);
    }

    /** Moves nets between records and the exact nets, as their sizes at the new rows call for. */
    private void reviewSizes() {
        LongArrayList mayFitAgain = store.exact.afterRound();
        for (int i = 0; i < mayFitAgain.size(); i++) {
            store.retry(mayFitAgain.getLong(i));
        }
        setAside(own.tooLarge);
        for (Share share : shares) {
            if (share != null) {
                setAside(share.sweeper.tooLarge);
            }
        }
    }

    private void setAside(LongArrayList keys) {
        while (!keys.isEmpty()) {
            store.setAside(keys.popLong());
        }
    }
}
