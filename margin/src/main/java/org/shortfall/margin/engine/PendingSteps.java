package org.shortfall.margin.engine;

import static org.shortfall.margin.engine.StressedLegs.GAINS;

import java.util.Arrays;
import org.shortfall.margin.accounts.ReadAhead;
import org.shortfall.model.Scenarios;

/**
 * What an epoch has yet to add to the nets of one group, for the {@linkplain GroupedStocks lone legs} of its classes. It is three longs
 * for each net, where the net itself is eighteen, so that far more of them stay in the cache.
 */
final class PendingSteps {
    // The fields: the change in the result at the nearest point down, at the nearest up, and in what is charged alone.
    static final int DOWN = 0;
    static final int UP = 1;
    static final int ALONE = 2;
    static final int WIDTH = 3;

    private static final int STEPS = Scenarios.POINTS / 2;

    private long[] pending = {};
    /** A bit for each net that has any. */
    private long[] nets = {};

    void makeRoomFor(int netCount) {
        if (nets.length * Long.SIZE < netCount) {
            nets = Arrays.copyOf(nets, Math.ceilDiv(netCount + netCount / 4, Long.SIZE));
            pending = Arrays.copyOf(pending, WIDTH * Long.SIZE * nets.length);
        }
    }

    /** Adds so many times a row of fields. */
    void add(int net, long times, long[] changes, int from) {
        pending[WIDTH * net + ALONE] += times * changes[from + ALONE];
        pending[WIDTH * net + DOWN] += times * changes[from + DOWN];
        pending[WIDTH * net + UP] += times * changes[from + UP];
        nets[net >>> 6] |= 1L << net;
    }

    /** Adds it all to the group's nets, in their order in memory, and charges those that are not changing anyway. */
    void addTo(StressedNets group) {
        for (int word = 0; word < nets.length; word++) {
            for (long bits = nets[word]; bits != 0; bits &= bits - 1) {
                ReadAhead.keep(group.prefetch(word * Long.SIZE + Long.numberOfTrailingZeros(bits), true));
            }
            for (long bits = nets[word]; bits != 0; bits &= bits - 1) {
                addTo(group, word * Long.SIZE + Long.numberOfTrailingZeros(bits));
            }
            nets[word] = 0;
        }
    }

    private void addTo(StressedNets group, int net) {
        long[] data = group.data;
        int sums = StressedNets.CLASS_WIDTH * net + StressedNets.SUMS;
        long down = take(net, DOWN);
        long up = take(net, UP);
        data[sums + StressedLegs.ALONE] += take(net, ALONE);
        for (int step = 1; step <= STEPS; step++) {
            data[sums + GAINS + STEPS - step] += step * down;
            data[sums + GAINS + STEPS - 1 + step] += step * up;
        }
        if (!group.isChanging(net)) {
            group.charge(net, true);
        }
    }

    private long take(int net, int field) {
        long amount = pending[WIDTH * net + field];
        pending[WIDTH * net + field] = 0;
        return amount;
    }
}
