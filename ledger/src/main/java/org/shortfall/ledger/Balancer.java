package org.shortfall.ledger;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.collections.IntArrayList;
import org.shortfall.margin.Book;

/**
 * Moves accounts from the busiest partition to the idlest, a few at a time. A batch waits for its slowest partition, and a
 * few accounts take most of the fills, so equal numbers of accounts are not equal work. It lives on the apply thread. No
 * figure depends on where an account is.
 */
final class Balancer {
    /** Moves are this far apart, so that they take about a tenth of the two partitions' time. */
    private static final long SPACING_NS = TimeUnit.MILLISECONDS.toNanos(20);
    /** A partition's load is its share of the time, averaged over about this long. */
    private static final double AVERAGED_NS = TimeUnit.SECONDS.toNanos(1);
    /** A smaller difference between two loads comes and goes by chance. */
    private static final double LEAST_DIFFERENCE = 0.06;
    /** A lot takes about a microsecond to move, while fills wait. So larger accounts stay where they are. */
    private static final int MOST_LOTS = 8192;

    private final Executor applyThread;
    private final Partitions partitions;
    private final LongSupplier monotonicNs;
    private final double[] loads;
    private long reviewedAtNs;
    private boolean isChoosing;
    /** Accounts take turns to be moved, from this id up. */
    private int nextAccount;

    Balancer(Executor applyThread, Partitions partitions, LongSupplier monotonicNs) {
        this.applyThread = applyThread;
        this.partitions = partitions;
        this.monotonicNs = monotonicNs;
        loads = new double[partitions.all().size()];
        reviewedAtNs = monotonicNs.getAsLong();
    }

    /** Call it at each epoch that is swept. */
    void review() {
        long elapsedNs = monotonicNs.getAsLong() - reviewedAtNs;
        if (elapsedNs < SPACING_NS || isChoosing) {
            return;
        }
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
        if (loads[busiest] - loads[idlest] > LEAST_DIFFERENCE) {
            moveSome(busiest, idlest);
        }
    }

    /** The choice is a step, so that it comes after every earlier move. */
    private void moveSome(int from, int to) {
        isChoosing = true;
        int first = nextAccount;
        partitions.all().get(from).submit(partitions.reached(), partitions.reached(), false, book -> {
            int[] chosen = choose(book, first);
            applyThread.execute(() -> {
                isChoosing = false;
                nextAccount = chosen.length == 0 ? 0 : chosen[chosen.length - 1] + 1;
                partitions.move(chosen, from, to);
            });
        });
    }

    private static int[] choose(Book book, int first) {
        IntArrayList chosen = new IntArrayList();
        int lots = 0;
        for (int account = book.nextAccount(first);
                account >= 0 && lots < MOST_LOTS / 4;
                account = book.nextAccount(account + 1)) {
            if (book.roughLotCount(account) <= MOST_LOTS) {
                chosen.addInt(account);
                lots += 1 + book.roughLotCount(account);
            }
        }
        return chosen.toIntArray();
    }
}
