package org.shortfall.consensus;

import static org.shortfall.consensus.Timeline.MS;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Sites 0 and 1 are 2 ms apart and site 2 is 35 ms from both. Bulk traffic keeps its order; urgent traffic need not. */
final class SimNetwork {
    double loss;
    double duplication;

    /** The share of messages that are held up, by as much as {@link #longestDelayNs}. */
    double delayed;

    long longestDelayNs = 300 * MS;
    long bulkBytesPerSecond = 1_000_000_000;
    final long[][] sentBytes = new long[Quorum.NINE][Quorum.NINE];

    /** The site whose urgent messages alone get out. */
    int dropsBulkFrom = -1;

    int dropsBulkTo = -1;

    private final Timeline time;
    private final SplittableRandom random;
    private final boolean[][] cut = new boolean[Quorum.NINE][Quorum.NINE];
    private final long[][] busyUntilNs = new long[Quorum.NINE][Quorum.NINE];
    private final long[][] lastBulkArrivalNs = new long[Quorum.NINE][Quorum.NINE];

    SimNetwork(Timeline time, SplittableRandom random) {
        this.time = time;
        this.random = random;
    }

    void send(int from, int to, int bytes, boolean urgent, Runnable delivery) {
        sentBytes[from][to] += bytes;
        if (cut[from][to] || ((from == dropsBulkFrom || to == dropsBulkTo) && !urgent) || random.nextDouble() < loss) {
            return;
        }
        long arrivalNs = time.nowNs() + oneWayNs(from, to);
        if (!urgent) {
            busyUntilNs[from][to] =
                    Math.max(busyUntilNs[from][to], time.nowNs()) + bytes * 1000L * MS / bulkBytesPerSecond;
            arrivalNs = Math.max(lastBulkArrivalNs[from][to], arrivalNs + busyUntilNs[from][to] - time.nowNs());
            lastBulkArrivalNs[from][to] = arrivalNs;
        }
        time.at(arrivalNs + (random.nextDouble() < delayed ? random.nextLong(longestDelayNs) : 0), delivery);
        if (random.nextDouble() < duplication) {
            time.at(arrivalNs + random.nextLong(longestDelayNs), delivery);
        }
    }

    void cutOneWay(int from, int to) {
        cut[from][to] = true;
    }

    void cut(int one, int other) {
        cutOneWay(one, other);
        cutOneWay(other, one);
    }

    void isolate(int site) {
        for (int inside = site; inside < Quorum.NINE; inside += 3) {
            for (int other = 0; other < Quorum.NINE; other++) {
                if (other % 3 != site) {
                    cut(inside, other);
                }
            }
        }
    }

    void heal() {
        for (boolean[] row : cut) {
            Arrays.fill(row, false);
        }
    }

    private long oneWayNs(int from, int to) {
        if (from % 3 == to % 3) {
            return MS / 10 + random.nextLong(MS / 10);
        }
        boolean far = from % 3 == 2 || to % 3 == 2;
        return far ? 35 * MS / 2 + random.nextLong(3 * MS / 2) : MS + random.nextLong(MS / 4);
    }
}
