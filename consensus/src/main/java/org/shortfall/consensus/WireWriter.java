package org.shortfall.consensus;

import java.util.Arrays;

/** Writes the fields of a message or a record. Numbers take seven bits a byte, lowest first. */
final class WireWriter {
    private static final int SPARE_BYTES = 64;

    private final int version;
    private byte[] buffer = new byte[SPARE_BYTES];
    private int size;

    WireWriter(int version) {
        this.version = version;
    }

    WireWriter kind(int kind) {
        return put(version << 4 | kind);
    }

    WireWriter flag(boolean value) {
        return put(value ? 1 : 0);
    }

    @SuppressWarnings("EnumOrdinal") // The golden file pins the order.
    WireWriter choice(Enum<?> value) {
        return put(value.ordinal());
    }

    WireWriter numbers(long... values) {
        for (long value : values) {
            long rest = value;
            for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
                put((int) rest | 0x80);
            }
            put((int) rest);
        }
        return this;
    }

    /** A random number, which would gain nothing from a variable length. */
    WireWriter id(long value) {
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            put((int) (value >>> shift));
        }
        return this;
    }

    WireWriter bytes(byte[] value) {
        numbers(value.length);
        reserve(value.length);
        System.arraycopy(value, 0, buffer, size, value.length);
        size += value.length;
        return this;
    }

    byte[] finish() {
        return size == buffer.length ? buffer : Arrays.copyOf(buffer, size);
    }

    private WireWriter put(int value) {
        reserve(1);
        buffer[size++] = (byte) value;
        return this;
    }

    /** A single large payload gets an exact fit, so that it is copied once. */
    private void reserve(int bytes) {
        if (size + bytes > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(size + bytes, 2 * buffer.length));
        }
    }
}
