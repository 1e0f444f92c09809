package org.shortfall.protocol;

/**
 * Divides its own multiples with a shift and a multiplication: by the inverse of its odd part, modulo 2^64. A division
 * takes several times as long.
 */
record ExactDivisor(long value, int twos, long inverse) {
    /** Only zero is a multiple of it. */
    private static final ExactDivisor ZERO = new ExactDivisor(0, 0, 1);

    /** The greatest that divides each value's distance from {@code least}, or 0 if there is no distance. */
    static ExactDivisor common(long[] values, int count, long least) {
        ExactDivisor divisor = ZERO;
        for (int i = 0; i < count && divisor.value != 1; i++) {
            if (!divisor.divides(values[i] - least)) {
                divisor = of(greatestCommon(Math.abs(values[i] - least), divisor.value));
            }
        }
        return divisor;
    }

    /** The value is above zero. */
    static ExactDivisor of(long value) {
        int twos = Long.numberOfTrailingZeros(value);
        long odd = value >>> twos;
        // Newton's method. An odd number is its own inverse to 3 bits, and each step doubles them.
        long inverse = odd;
        for (int step = 0; step < 5; step++) {
            inverse *= 2 - odd * inverse;
        }
        return new ExactDivisor(value, twos, inverse);
    }

    long divide(long multiple) {
        return (multiple >> twos) * inverse;
    }

    /** Multiplying back gives the number, in all 128 bits, only if the quotient was exact. */
    boolean divides(long number) {
        long quotient = divide(number);
        return quotient * value == number && Math.multiplyHigh(quotient, value) == number >> (Long.SIZE - 1);
    }

    private static long greatestCommon(long first, long second) {
        return second == 0 ? first : greatestCommon(second, first % second);
    }
}
