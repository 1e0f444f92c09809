package org.shortfall.harness.history.judge;

/**
 * An account whose answer shows what went into it. Its n-th fill buys 3^n units of a stock that is always worth 1 and is
 * charged in full, so its requirement, in base 3, counts each fill. It holds one uncharged share, so its equity names
 * that share's tick.
 *
 * @param swings it never trades, and is in shortfall just when its share's price is low; others never are
 */
public record Probe(int number, String name, int shard, int share, boolean swings) {
    public static final int FILLS = 24;

    static final int SOURCES = 5;

    private static final int NUMBERED_SOURCES = 3;
    private static final long AMPLE_CASH = 10_000_000_000_000L;

    int source() {
        return number % SOURCES;
    }

    boolean hasTextIds() {
        return source() >= NUMBERED_SOURCES;
    }

    long cash() {
        return swings ? -TickScript.FLOOR - TickScript.SWING : AMPLE_CASH;
    }

    static long quantity(int fill) {
        return Math.powExact(3L, fill);
    }
}
