package org.shortfall.margin.engine;

import java.math.BigDecimal;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.accounts.Lots;
import org.shortfall.margin.nets.NetPrefetcher;
import org.shortfall.model.Quantity;

/**
 * The followed accounts' positions in instruments whose latest terms the sheet has not seen. They wait here, outside the nets, until the
 * next round.
 */
final class WaitingPositions {
    private final BitSet ofRules = new BitSet();
    private final BitSet ofPortfolio = new BitSet();

    /** The positions that were taken out of the nets: each account above its instrument, and then its millionths. */
    private LongArrayList lifted = new LongArrayList();

    /** The changes since then, and positions that do not fit a long. */
    private Map<Integer, Map<Integer, BigDecimal>> byAccount = new HashMap<>();

    /** Whether accounts of this method have their positions in the instrument here. */
    boolean covers(int instrument, boolean isPortfolio) {
        return (isPortfolio ? ofPortfolio : ofRules).get(instrument);
    }

    /** For an instrument in which the nets of this method have no position. */
    void cover(int instrument, boolean isPortfolio) {
        (isPortfolio ? ofPortfolio : ofRules).set(instrument);
    }

    /** For a position that has just been taken out of the nets. */
    void addLifted(int account, int instrument, BigDecimal quantity) {
        long millionths = Lots.narrow(quantity);
        if (millionths == Lots.WIDE) {
            add(account, instrument, quantity);
        } else if (millionths != 0) {
            lifted.addLong((long) account << Integer.SIZE | instrument);
            lifted.addLong(millionths);
        }
    }

    void add(int account, int instrument, BigDecimal quantity) {
        if (quantity.signum() != 0) {
            byAccount
                    .computeIfAbsent(account, _ -> new HashMap<>())
                    .merge(instrument, quantity, WaitingPositions::sumUnlessZero);
        }
    }

    private static @Nullable BigDecimal sumUnlessZero(BigDecimal one, BigDecimal other) {
        BigDecimal sum = one.add(other);
        return sum.signum() == 0 ? null : sum;
    }

    void forget(int account) {
        // No account is followed again before the release, so the engine ignores its lifted positions.
        byAccount.remove(account);
    }

    /** Covers nothing any more, and then puts every position back. */
    void release(Engine engine) {
        ofRules.clear();
        ofPortfolio.clear();
        if (!lifted.isEmpty()) {
            mergeLiftedWithChanges();
            for (int from = 0; from < lifted.size(); from += 2 * NetPrefetcher.MOST) {
                putBack(engine, from, Math.min(lifted.size(), from + 2 * NetPrefetcher.MOST));
            }
            lifted = new LongArrayList();
        }
        if (!byAccount.isEmpty()) {
            byAccount.forEach((account, positions) ->
                    positions.forEach((instrument, quantity) -> engine.lotChanged(account, instrument, quantity)));
            byAccount = new HashMap<>();
        }
    }

    /** A lifted position that has since been closed must not go back, as its instrument's id may by now mean something else. */
    private void mergeLiftedWithChanges() {
        for (int at = lifted.size() - 2; at >= 0 && !byAccount.isEmpty(); at -= 2) {
            int instrument = (int) lifted.getLong(at);
            if (byAccount.getOrDefault(accountAt(at), Map.of()).containsKey(instrument)) {
                add(accountAt(at), instrument, Quantity.toBigDecimal(lifted.getLong(at + 1)));
                lifted.fastUnorderedRemove(at + 1);
                lifted.fastUnorderedRemove(at);
            }
        }
    }

    private void putBack(Engine engine, int from, int to) {
        engine.prefetchPositions((to - from) / 2, i -> lifted.getLong(from + 2 * i));
        for (int at = from; at < to; at += 2) {
            engine.lotChanged(accountAt(at), (int) lifted.getLong(at), lifted.getLong(at + 1));
        }
    }

    private int accountAt(int at) {
        return (int) (lifted.getLong(at) >> Integer.SIZE);
    }
}
