package org.shortfall.margin;

import java.math.BigInteger;

/** Cash in one currency, in hundred-millionths. It has no limit, and ordinary trades make no garbage. */
final class Balance {
    private long narrow;
    private BigInteger spilled = BigInteger.ZERO;

    /** The size of the amount must be under 2^62. */
    void add(long amount) {
        narrow += amount;
        if (Math.abs(narrow) >= 1L << 62) {
            add(BigInteger.ZERO);
        }
    }

    void add(BigInteger amount) {
        BigInteger total = amount().add(amount);
        boolean fits = total.bitLength() < 62;
        narrow = fits ? total.longValue() : 0;
        spilled = fits ? BigInteger.ZERO : total;
    }

    void set(Balance other) {
        narrow = other.narrow;
        spilled = other.spilled;
    }

    long touch() {
        return narrow;
    }

    BigInteger amount() {
        return spilled.add(BigInteger.valueOf(narrow));
    }

    boolean isZero() {
        return amount().signum() == 0;
    }
}
