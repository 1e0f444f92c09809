package org.shortfall.ledger;

import java.util.Arrays;
import java.util.concurrent.Executor;
import org.agrona.collections.IntArrayList;
import org.shortfall.margin.engine.Book;

/**
 * Moves accounts from the worker with the most trades to the one with the fewest. A burst ends with its slowest
 * worker, and a few accounts have most of the trades, so equal numbers of accounts are not equal work. It lives on the
 * apply thread. No figure depends on where an account is.
 */
final class Balancer {
    /** There is at most one move in this many trades, which is a sixth of a second at the peak. */
    static final int ROUND = 1 << 16;
    /** A lot takes a few microseconds to move, while fills wait. A larger account stays where it is. */
    private static final int MOST_LOTS = 8192;
    /** Accounts are chosen among those of a worker's latest trades, which favours the busy ones. */
    private static final int SAMPLE = 256;
    /** A load is an average over about so many rounds, and a move closes at most one part in so many of a gap. */
    private static final int ROUNDS_AVERAGED = 4;
    /** As a share of the mean load. A smaller gap is not worth a move. */
    private static final double LEAST_GAP = 0.2;

    private final Executor applyThread;
    private final Workers workers;
    private final int round;
    private final int[][] samples;
    private final int[] tradesInRound;
    private final double[] loads;
    /** By worker: the lots that have left it, less those that have come. */
    private final long[] lotsGiven;

    private boolean isChoosing;

    Balancer(Executor applyThread, Workers workers, int round) {
        this.applyThread = applyThread;
        this.workers = workers;
        this.round = round;
        loads = new double[workers.all().size()];
        Arrays.fill(loads, 1.0 / loads.length);
        lotsGiven = new long[loads.length];
        tradesInRound = new int[loads.length];
        samples = new int[loads.length][SAMPLE];
    }

    void traded(int worker, int account) {
        samples[worker][tradesInRound[worker]++ & (SAMPLE - 1)] = account;
    }

    /** Between bodies. */
    void review() {
        long trades = 0;
        for (int ofWorker : tradesInRound) {
            trades += ofWorker;
        }
        if (trades < round || isChoosing) {
            return;
        }
        int busiest = 0;
        int idlest = 0;
        for (int index = 0; index < loads.length; index++) {
            loads[index] += ((double) tradesInRound[index] / trades - loads[index]) / ROUNDS_AVERAGED;
            busiest = loads[index] > loads[busiest] ? index : busiest;
            idlest = loads[index] < loads[idlest] ? index : idlest;
        }
        double gap = loads[busiest] - loads[idlest];
        if (gap > LEAST_GAP / loads.length) {
            moveSome(busiest, idlest, (int) (SAMPLE * gap / loads[busiest] / ROUNDS_AVERAGED));
        }
        Arrays.fill(tradesInRound, 0);
    }

    /**
     * The choice is a step, so that it comes after every earlier move. Lots add to the epochs of the worker that takes them,
     * so none gives away a larger share of its lots than its excess of trades.
     */
    private void moveSome(int from, int to, int mostTrades) {
        isChoosing = true;
        int[] sample = Arrays.copyOf(samples[from], Math.min(SAMPLE, tradesInRound[from]));
        double excess = loads[from] * loads.length - 1;
        long given = lotsGiven[from];
        workers.all().get(from).submit(workers.reached(), workers.reached(), false, book -> {
            boolean mayGive = given <= excess * (given + book.roughLotCount());
            int[] chosen = mayGive ? choose(book, sample, mostTrades) : new int[0];
            long lots = Arrays.stream(chosen).mapToLong(book::roughLotCount).sum();
            applyThread.execute(() -> {
                isChoosing = false;
                lotsGiven[from] += lots;
                lotsGiven[to] -= lots;
                if (chosen.length > 0) {
                    workers.move(chosen, from, to);
                }
            });
        });
    }

    /** An account with too many of the sample's trades would only take the excess to the other worker. */
    private static int[] choose(Book book, int[] sample, int mostTrades) {
        IntArrayList chosen = new IntArrayList();
        long trades = 0;
        long lots = 0;
        for (int account :
                Arrays.stream(sample).distinct().filter(book::hasAccount).toArray()) {
            long itsTrades =
                    Arrays.stream(sample).filter(each -> each == account).count();
            if (trades + itsTrades <= mostTrades && lots + book.roughLotCount(account) <= MOST_LOTS) {
                chosen.addInt(account);
                trades += itsTrades;
                lots += book.roughLotCount(account);
            }
        }
        return chosen.toIntArray();
    }
}
