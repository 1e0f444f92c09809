package org.shortfall.protocol;

import java.util.Arrays;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;

/**
 * A column for values that are mostly near their least. After the least and the greatest common divisor are taken out,
 * each value is written as its length in bits, in unary beyond a floor, and then its bits. Where that gains nothing the
 * column has a fixed width. The spread of the values must fit in 63 bits.
 */
final class SkewedColumn {
    private static final int FIXED_WIDTH = 0x80;
    private static final int MAX_WIDTH = Long.SIZE - 1;

    /** With up to 7 bits left over from the last byte, this many more fit in a word. */
    private static final int BITS_AT_ONCE = 56;

    private final int[] countByLength = new int[Long.SIZE];
    private final byte[] packed;
    private int bitAt;

    /** Holds scratch space for columns of up to this many values. */
    SkewedColumn(int maxCount) {
        packed = new byte[(maxCount + 4) * Long.BYTES];
    }

    /** Overwrites the values. */
    void write(long[] values, int count, ByteWriter out) {
        long least = Long.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, values[i]);
        }
        long divisor = 0;
        for (int i = 0; i < count; i++) {
            values[i] -= least;
            divisor = divisor == 1 ? 1 : greatestCommonDivisor(values[i], divisor);
        }
        out.signed(least).varint(divisor);
        if (divisor == 0) {
            return;
        }
        Arrays.fill(countByLength, 0);
        int width = 0;
        for (int i = 0; i < count; i++) {
            values[i] = divisor == 1 ? values[i] : values[i] / divisor;
            countByLength[length(values[i])]++;
            width = Math.max(width, length(values[i]));
        }
        int floor = cheapestFloor(count, width);
        pack(values, count, floor, floor == width);
        int bytes = (bitAt + 7) >>> 3;
        out.u8(floor == width ? width | FIXED_WIDTH : floor).varint(bytes).raw(packed, 0, bytes);
    }

    void read(long[] into, int count, ByteReader in) {
        long least = in.signed();
        long divisor = in.varint();
        if (divisor == 0) {
            Arrays.fill(into, 0, count, least);
            return;
        }
        int header = in.u8();
        int floor = (int) Limits.whole("a column's width", header & ~FIXED_WIDTH, 0, MAX_WIDTH);
        int bytes = in.count("a column's size", count * Long.BYTES);
        in.raw(packed, bytes);
        bitAt = 0;
        for (int i = 0; i < count; i++) {
            into[i] = least + divisor * (header == floor ? takeSkewed(floor) : take(floor));
            if (bitAt > bytes * Byte.SIZE) {
                throw new InvalidInputException("a column ends too early");
            }
        }
    }

    /** Returns the width itself if a fixed width is cheapest. */
    private int cheapestFloor(int count, int width) {
        int best = width;
        int bestBits = count * width;
        int longer = 0;
        int longerLengths = 0;
        for (int floor = width - 1; floor >= 0 && width - floor < BITS_AT_ONCE; floor--) {
            longer += countByLength[floor + 1];
            longerLengths += countByLength[floor + 1] * (floor + 1);
            int bits = (count - longer) * (floor + 1) + 2 * longerLengths - longer * floor;
            if (bits < bestBits) {
                best = floor;
                bestBits = bits;
            }
        }
        return best;
    }

    private void pack(long[] values, int count, int floor, boolean fixedWidth) {
        bitAt = 0;
        for (int i = 0; i < count; i++) {
            int excess = fixedWidth ? 0 : Math.max(0, length(values[i]) - floor);
            if (!fixedWidth) {
                put(1L << excess, excess + 1);
            }
            // Beyond the floor the top bit is known to be set.
            put(values[i], floor + Math.max(0, excess - 1));
        }
    }

    private long takeSkewed(int floor) {
        int excess = Long.numberOfTrailingZeros(peek());
        if (excess >= BITS_AT_ONCE || floor + excess > MAX_WIDTH) {
            throw new InvalidInputException("a column has a number of more than 63 bits");
        }
        bitAt += excess + 1;
        int bits = floor + Math.max(0, excess - 1);
        return take(bits) | ((long) Math.min(1, excess) << bits);
    }

    private void put(long value, int bits) {
        if (bits > BITS_AT_ONCE) {
            put(value, Integer.SIZE);
            put(value >>> Integer.SIZE, bits - Integer.SIZE);
            return;
        }
        int used = bitAt & 7;
        long kept = packed[bitAt >>> 3] & lowBits(used);
        Packing.LONG.set(packed, bitAt >>> 3, kept | ((value & lowBits(bits)) << used));
        bitAt += bits;
    }

    private long take(int bits) {
        if (bits > BITS_AT_ONCE) {
            return take(Integer.SIZE) | (take(bits - Integer.SIZE) << Integer.SIZE);
        }
        long value = peek() & lowBits(bits);
        bitAt += bits;
        return value;
    }

    private long peek() {
        return (long) Packing.LONG.get(packed, bitAt >>> 3) >>> (bitAt & 7);
    }

    private static long lowBits(int count) {
        return (1L << count) - 1;
    }

    private static int length(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    private static long greatestCommonDivisor(long first, long second) {
        return second == 0 ? first : greatestCommonDivisor(second, first % second);
    }
}
