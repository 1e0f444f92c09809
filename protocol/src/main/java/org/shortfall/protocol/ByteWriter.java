package org.shortfall.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Appends values to a growing array, in the forms that {@link ByteReader} reads. Fixed widths are little-endian. */
public final class ByteWriter {
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] bytes;
    private int size;

    public ByteWriter() {
        this(256);
    }

    public ByteWriter(int capacityBytes) {
        bytes = new byte[capacityBytes];
    }

    public int size() {
        return size;
    }

    /** The backing array, valid up to {@link #size} and until the next write. */
    public byte[] array() {
        return bytes;
    }

    public byte[] toArray() {
        return Arrays.copyOf(bytes, size);
    }

    public ByteWriter clear() {
        size = 0;
        return this;
    }

    public ByteWriter u8(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
        return this;
    }

    public ByteWriter bool(boolean value) {
        return u8(value ? 1 : 0);
    }

    public ByteWriter i32(int value) {
        reserve(Integer.BYTES);
        Packing.INT.set(bytes, size, value);
        size += Integer.BYTES;
        return this;
    }

    public ByteWriter i64(long value) {
        reserve(Long.BYTES);
        Packing.LONG.set(bytes, size, value);
        size += Long.BYTES;
        return this;
    }

    /** Seven bits to a byte. Any long is allowed, but a negative one takes ten bytes. */
    public ByteWriter varint(long value) {
        reserve(MAX_VARINT_BYTES);
        if (value >>> 56 == 0) {
            // A loop's length would be mispredicted, so the groups of seven bits are spread over one word.
            long groups = (value & 0x000000000FFFFFFFL) | (value & 0x00FFFFFFF0000000L) << 4;
            groups = (groups & 0x00003FFF00003FFFL) | (groups & 0x0FFFC0000FFFC000L) << 2;
            groups = (groups & 0x007F007F007F007FL) | (groups & 0x3F803F803F803F80L) << 1;
            int continuedBits = (Long.SIZE - 1 - Long.numberOfLeadingZeros(groups | 1)) & -Byte.SIZE;
            Packing.LONG.set(bytes, size, groups | (0x8080808080808080L & ~(-1L << continuedBits)));
            size += continuedBits / Byte.SIZE + 1;
            return this;
        }
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            bytes[size++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[size++] = (byte) rest;
        return this;
    }

    /** A zigzag varint, which is short near zero on either side. */
    public ByteWriter signed(long value) {
        return varint((value << 1) ^ (value >> 63));
    }

    public ByteWriter string(String value) {
        return bytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** The length, then the bytes. */
    public ByteWriter bytes(byte[] value) {
        return varint(value.length).raw(value, 0, value.length);
    }

    public ByteWriter raw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
        return this;
    }

    /**
     * Packs the first {@code count} values, but not the count. Each takes as many bits as the spread between the least
     * and the greatest needs, once any power of ten that they share is taken out.
     */
    public ByteWriter column(long[] values, int count) {
        if (count == 0) {
            return this;
        }
        long least = values[0];
        long most = values[0];

        for (int i = 0; i < count; i++) {
            least = Math.min(least, values[i]);
            most = Math.max(most, values[i]);
        }
        int exponent = Packing.sharedExponent(values, count);
        ExactDivisor scale = Packing.divisor(exponent);
        long base = scale.divide(least);
        int width = Long.SIZE - Long.numberOfLeadingZeros(scale.divide(most) - base);
        u8(exponent == 0 ? width : width | Packing.SCALED);
        if (exponent != 0) {
            u8(exponent);
        }
        signed(base);
        if (width != 0) {
            pack(values, count, scale, base, width);
        }
        return this;
    }

    private void pack(long[] values, int count, ExactDivisor scale, long base, int width) {
        int length = Math.toIntExact(Packing.packedBytes(count, width));
        reserve(length + Long.BYTES);
        int at = size;
        long word = 0;
        int used = 0;
        for (int i = 0; i < count; i++) {
            long offset = scale.divide(values[i]) - base;
            word |= offset << used;
            used += width;
            if (used >= Long.SIZE) {
                Packing.LONG.set(bytes, at, word);
                at += Long.BYTES;
                used -= Long.SIZE;
                word = used == 0 ? 0 : offset >>> (width - used);
            }
        }
        Packing.LONG.set(bytes, at, word);
        size += length;
    }

    private void reserve(int length) {
        if (length > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, length), bytes.length * 2));
        }
    }
}
