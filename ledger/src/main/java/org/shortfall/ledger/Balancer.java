package org.shortfall.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.collections.IntArrayList;

/**
 * Moves accounts from the busiest partition to the idlest, a few at a time. A batch waits for its slowest partition, and a
 * few accounts take most of the fills, so equal numbers of accounts are not equal work. It lives on the apply thread. No
 * figure depends on where an account is.
 */
final class Balancer {
    /** A partition's load is its share of the time, averaged over about this long. */
    private static final double AVERAGED_NS = TimeUnit.SECONDS.toNanos(1);
    /** A smaller difference between two loads comes and goes by chance. */
    private static final double LEAST_DIFFERENCE = 0.06;
    /** Fills wait about a microsecond for each lot that moves. So a move has this many only if the loads are far apart. */
    private static final int MOST_LOTS = 32_768;
    /** After a move, there is none for this long for each of its lots. */
    private static final long REST_NS = 10_000;

    private final Executor applyThread;
    private final Partitions partitions;
    private final LongSupplier monotonicNs;
    private final double[] loads;
    private long reviewedAtNs;
    private boolean isChoosing;
    private long restsUntilNs;

    Balancer(Executor applyThread, Partitions partitions, LongSupplier monotonicNs) {
        this.applyThread = applyThread;
        this.partitions = partitions;
        this.monotonicNs = monotonicNs;
        loads = new double[partitions.all().size()];
        reviewedAtNs = monotonicNs.getAsLong();
        restsUntilNs = reviewedAtNs;
    }

    /** Call it at each epoch that is swept. */
    void review() {
        long elapsedNs = monotonicNs.getAsLong() - reviewedAtNs;
        reviewedAtNs += elapsedNs;
        List<Partition> all = partitions.all();
        Arrays.setAll(
                loads,
                index -> (loads[index] * AVERAGED_NS + all.get(index).allWork.takeNs()) / (AVERAGED_NS + elapsedNs));
        int busiest = 0;
        int idlest = 0;
        for (int index = 1; index < loads.length; index++) {
            busiest = loads[index] > loads[busiest] ? index : busiest;
            idlest = loads[index] < loads[idlest] ? index : idlest;
        }
        double tooMuch = loads[busiest] - loads[idlest] - LEAST_DIFFERENCE;
        if (tooMuch > 0 && !isChoosing && reviewedAtNs - restsUntilNs >= 0) {
            moveSome(busiest, idlest, (int) Math.ceil(MOST_LOTS * Math.min(1, tooMuch / (2 * LEAST_DIFFERENCE))));
        }
    }

    /**
     * Chooses among the accounts that changed last, which favours those with many fills. The choice is a step, so that it
     * comes after every earlier move.
     */
    private void moveSome(int from, int to, int mostLots) {
        isChoosing = true;
        Partition source = partitions.all().get(from);
        int[] candidates = source.latestAccounts();
        source.submit(partitions.reached(), partitions.reached(), false, book -> {
            IntArrayList chosen = new IntArrayList();
            int lots = 0;
            for (int account : candidates) {
                if (book.hasAccount(account) && lots + book.roughLotCount(account) <= mostLots) {
                    chosen.addInt(account);
                    lots += book.roughLotCount(account);
                }
            }
            long restNs = REST_NS * lots;
            applyThread.execute(() -> {
                isChoosing = false;
                restsUntilNs = monotonicNs.getAsLong() + restNs;
                partitions.move(chosen.toIntArray(), from, to);
            });
        });
    }
}
