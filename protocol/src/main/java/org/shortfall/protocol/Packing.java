package org.shortfall.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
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

    private Packing() {}

    static long powerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    static long packedBytes(int count, int width) {
        return ((long) count * width + 7) >>> 3;
    }
}
