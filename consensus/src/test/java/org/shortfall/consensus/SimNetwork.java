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
    final long[][] sentBytes = new long[3][3];

    /** The site whose urgent messages alone get out. */
    int dropsBulkFrom = -1;

    private final Timeline time;
    private final SplittableRandom random;
    private final boolean[][] cut = new boolean[3][3];
    private final long[][] busyUntilNs = new long[3][3];
    private final long[][] lastBulkArrivalNs = new long[3][3];

    SimNetwork(Timeline time, SplittableRandom random) {
        this.time = time;
        this.random = random;
    }

    void send(int from, int to, int bytes, boolean urgent, Runnable delivery) {
        sentBytes[from][to] += bytes;
        if (cut[from][to] || (from == dropsBulkFrom && !urgent) || random.nextDouble() < loss) {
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
        cut(site, (site + 1) % 3);
        cut(site, (site + 2) % 3);
    }

    void heal() {
        for (boolean[] row : cut) {
            Arrays.fill(row, false);
        }
    }

    private long oneWayNs(int from, int to) {
        boolean far = from == 2 || to == 2;
        return far ? 35 * MS / 2 + random.nextLong(3 * MS / 2) : MS + random.nextLong(MS / 4);
    }
}
