package org.shortfall.margin.engine;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.shortfall.margin.accounts.Lots;
import org.shortfall.margin.nets.NetPrefetcher;
import org.shortfall.model.Quantity;

/**
 * The followed accounts' positions in instruments whose latest terms the sheet has not seen. They wait here, outside the nets, until the
 * next round.
 */
final class WaitingPositions {
    private final BitSet covered = new BitSet();

    /** Millionths, by account above instrument. A position that has been closed is not here, as its instrument's id may be reused. */
    private Long2LongHashMap narrow = new Long2LongHashMap(0);
    /** The positions that are too large for that. */
    private Map<Long, BigDecimal> wide = new HashMap<>();

    /** Whether the positions in the instrument are here. */
    boolean covers(int instrument) {
        return covered.get(instrument);
    }

    /** For an instrument in which the nets have no position. */
    void cover(int instrument) {
        covered.set(instrument);
    }

    void add(int account, int instrument, BigDecimal quantity) {
        long key = (long) account << Integer.SIZE | instrument;
        BigDecimal large = wide.isEmpty() ? null : wide.remove(key);
        BigDecimal sum = quantity.add(large == null ? Quantity.toBigDecimal(narrow.remove(key)) : large);
        long millionths = Lots.narrow(sum);
        if (millionths == Lots.WIDE) {
            wide.put(key, sum);
        } else if (millionths != 0) {
            narrow.put(key, millionths);
        }
    }

    /** Covers nothing any more, and then puts every position back. The engine ignores those of an account that it has forgotten since. */
    void release(Engine engine) {
        covered.clear();
        if (!narrow.isEmpty()) {
            LongArrayList keys = new LongArrayList();
            narrow.forEachLong((key, _) -> keys.addLong(key));
            // By account, so that a net's legs go back together.
            long[] sorted = keys.toLongArray();
            Arrays.sort(sorted);
            for (int from = 0; from < sorted.length; from += NetPrefetcher.MOST) {
                putBack(engine, sorted, from, Math.min(sorted.length, from + NetPrefetcher.MOST));
            }
            narrow = new Long2LongHashMap(0);
        }
        if (!wide.isEmpty()) {
            wide.forEach((key, quantity) -> engine.lotChanged((int) (key >> Integer.SIZE), key.intValue(), quantity));
            wide = new HashMap<>();
        }
    }

    private void putBack(Engine engine, long[] keys, int from, int to) {
        engine.prefetchPositions(to - from, i -> keys[from + i]);
        for (int i = from; i < to; i++) {
            engine.lotChanged((int) (keys[i] >> Integer.SIZE), (int) keys[i], narrow.get(keys[i]));
        }
    }
}
