package org.shortfall.margin;

import java.math.BigDecimal;
import java.math.BigInteger;
import org.shortfall.model.Decimals;

/** A mutable signed 128-bit sum. It does not check for overflow: its users bound what they add. */
final class Int128 {
    private static final long WORD = 0xFFFF_FFFFL;

    private long high;
    private long low;

    void clear() {
        high = 0;
        low = 0;
    }

    void add(long value) {
        add(value >> 63, value);
    }

    void add(Int128 other) {
        add(other.high, other.low);
    }

    void add(BigInteger amount) {
        add(amount.shiftRight(64).longValueExact(), amount.longValue());
    }

    void addProduct(long a, long b) {
        add(Math.multiplyHigh(a, b), a * b);
    }

    private void add(long otherHigh, long otherLow) {
        long sum = low + otherLow;
        long carry = ((low & otherLow) | ((low | otherLow) & ~sum)) >>> 63;
        high += otherHigh + carry;
        low = sum;
    }

    boolean isZero() {
        return (high | low) == 0;
    }

    /** Whether the sum lies from -2^bits up to, but not at, 2^bits. {@code bits} is at least 64. */
    boolean fits(int bits) {
        return high >> (bits - 64) == high >> 63;
    }

    /** The sum over {@code divisor}, rounded down. The divisor is under 2^31, and the result must fit a long. */
    long floorDiv(long divisor) {
        long upper = high << 32 | low >>> 32;
        long lower = Math.floorMod(upper, divisor) << 32 | (low & WORD);
        return (Math.floorDiv(upper, divisor) << 32) + lower / divisor;
    }

    /** The sum as a count of hundred-millionths. */
    BigDecimal toDecimal() {
        return high == low >> 63 ? Decimals.toBigDecimal(low) : new BigDecimal(toBigInteger(), Decimals.PLACES);
    }

    BigInteger toBigInteger() {
        BigInteger signedLow = BigInteger.valueOf(low);
        long rest = high - (low >> 63);
        return rest == 0 ? signedLow : BigInteger.valueOf(rest).shiftLeft(64).add(signedLow);
    }
}
