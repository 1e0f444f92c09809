package org.shortfall.margin.engine;

import java.util.BitSet;
import org.shortfall.margin.accounts.AccountStore;
import org.shortfall.margin.accounts.Lots;
import org.shortfall.margin.rules.Terms;

/** Gives the lots of accounts that the {@link Engine} starts to follow to their exposures, a batch at a time. */
final class Builder {
    /** A lot is its account above its instrument, and then its millionths. */
    private static final int WIDTH = 2;

    private final Engine engine;
    private final Prefetcher prefetcher = new Prefetcher();
    private final long[] batch = new long[WIDTH * Book.PREFETCH_FILLS];
    private int end;
    /** Whether the lots are coming in the order of their underlyings. */
    private boolean isInOrder;

    Builder(Engine engine) {
        this.engine = engine;
    }

    /** It passes over a lot that is flat or wide. */
    void add(int account, int instrument, long millionths) {
        if (counts(millionths)) {
            batch[end] = (long) account << Integer.SIZE | instrument;
            batch[end + 1] = millionths;
            end += WIDTH;
            if (!prefetcher.add(account, instrument)) {
                addBatch();
            }
        }
    }

    /**
     * Adds every lot of these accounts, one underlying after another. Most of a position's memory belongs to its underlying and
     * the options on it, so in this order that is fetched once, and not once for each holder.
     */
    void addAll(BitSet chosen, AccountStore accounts) {
        Instruments instruments = engine.index().instruments();
        int[] lotCounts = new int[instruments.capacity()];
        chosen.stream()
                .forEach(account -> accounts.get(account).lots.forEach((instrument, _, _, millionths) -> {
                    if (counts(millionths)) {
                        lotCounts[instrument]++;
                    }
                }));
        int[] places = new int[lotCounts.length + 1];
        for (int instrument = 0; instrument < lotCounts.length; instrument++) {
            if (lotCounts[instrument] > 0) {
                places[headOf(instrument) + 1] += WIDTH * lotCounts[instrument];
                engine.index().positions(instrument).makeRoomFor(lotCounts[instrument] + lotCounts[instrument] / 8);
            }
        }
        for (int head = 0; head < lotCounts.length; head++) {
            places[head + 1] = Math.addExact(places[head + 1], places[head]);
        }
        long[] sorted = new long[places[lotCounts.length]];
        chosen.stream()
                .forEach(account -> accounts.get(account).lots.forEach((instrument, _, _, millionths) -> {
                    if (counts(millionths)) {
                        int at = places[headOf(instrument)];
                        places[headOf(instrument)] = at + WIDTH;
                        sorted[at] = (long) account << Integer.SIZE | instrument;
                        sorted[at + 1] = millionths;
                    }
                }));
        isInOrder = true;
        for (int at = 0; at < sorted.length; at += WIDTH) {
            add((int) (sorted[at] >>> Integer.SIZE), (int) sorted[at], sorted[at + 1]);
        }
    }

    /** Brings the totals up to date with all that was added. */
    void finish() {
        addBatch();
        isInOrder = false;
        engine.index().applyMarks();
    }

    private static boolean counts(long millionths) {
        return millionths != 0 && millionths != Lots.WIDE;
    }

    private int headOf(int instrument) {
        int underlying = engine.index().instruments().underlying(instrument);
        return underlying == Terms.NO_UNDERLYING ? instrument : underlying;
    }

    private void addBatch() {
        if (isInOrder) {
            prefetcher.fetchAccounts(engine);
        } else {
            prefetcher.fetchPositions(engine);
        }
        for (int at = 0; at < end; at += WIDTH) {
            engine.followed((int) (batch[at] >>> Integer.SIZE)).add((int) batch[at], batch[at + 1]);
        }
        end = 0;
    }
}
