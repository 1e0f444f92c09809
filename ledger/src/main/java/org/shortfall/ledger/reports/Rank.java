package org.shortfall.ledger.reports;

import java.util.Comparator;

/**
 * A correction's place among those of its trade. It follows from the corrections alone, never from their order of
 * arrival, and one that names another always outranks it.
 *
 * @param order the correction's time or sequence, or that of the one it names if that is later
 * @param depth how many steps it is from the trade
 * @param name its ExecID or source, as a last resort. Length comes first, so that 10 follows 9
 */
public record Rank(long order, int depth, String name) {
    public static final Rank ORIGINAL = new Rank(Long.MIN_VALUE, 0, "");

    private static final Comparator<Rank> ASCENDING = Comparator.comparingLong(Rank::order)
            .thenComparingInt(Rank::depth)
            .thenComparingInt(rank -> rank.name.length())
            .thenComparing(Rank::name);

    /** The rank of a correction that names this one. */
    public Rank next(long nextOrder, String nextName) {
        return new Rank(Math.max(order, nextOrder), depth + 1, nextName);
    }

    public boolean isAbove(Rank other) {
        return ASCENDING.compare(this, other) > 0;
    }
}
