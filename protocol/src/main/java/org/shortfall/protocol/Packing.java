package org.shortfall.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The layout that {@link ByteWriter} and {@link ByteReader} share. */
final class Packing {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Set in a column's width byte when a decimal exponent follows. */
    static final int SCALED = 0x80;

    static final int MAX_EXPONENT = 9;

    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(MAX_EXPONENT + 1).toArray();

    /** Dividing a multiple of 10^e is a shift by e and a product with the inverse of 5^e, modulo 2^64. */
    private static final long[] INVERSES = IntStream.rangeClosed(0, MAX_EXPONENT)
            .mapToLong(exponent -> BigInteger.valueOf(5)
                    .pow(exponent)
                    .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
                    .longValue())
            .toArray();

    private Packing() {}

    /** Right only if the power of ten divides the value, and several times faster than a division. */
    static long exactQuotient(long value, int exponent) {
        return (value >> exponent) * INVERSES[exponent];
    }

    /** The largest exponent whose power of ten divides all of the first {@code count} values. */
    static int sharedExponent(long[] values, int count) {
        int exponent = MAX_EXPONENT;
        for (int i = 0; i < count && exponent > 0; i++) {
            while (exponent > 0 && !isMultiple(values[i], exponent)) {
                exponent--;
            }
        }
        return exponent;
    }

    /** Multiplying back gives the value, in all 128 bits, only if the quotient was exact. */
    private static boolean isMultiple(long value, int exponent) {
        long quotient = exactQuotient(value, exponent);
        long power = POWERS_OF_TEN[exponent];
        return quotient * power == value && Math.multiplyHigh(quotient, power) == value >> (Long.SIZE - 1);
    }

    static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    static long packedBytes(int count, int width) {
        return ((long) count * width + 7) >>> 3;
    }
}
