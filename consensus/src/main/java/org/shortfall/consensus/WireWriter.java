package org.shortfall.consensus;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes the fields of a message or a record. Numbers take seven bits a byte, lowest first. */
final class WireWriter {
    private static final int BUFFER_BYTES = 64;

    private final int version;
    private final List<byte[]> parts = new ArrayList<>();
    private final byte[] buffer = new byte[BUFFER_BYTES];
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

    /** The value becomes a part of its own, and is not copied. */
    WireWriter bytes(byte[] value) {
        numbers(value.length);
        endPart();
        parts.add(value);
        return this;
    }

    List<byte[]> parts() {
        endPart();
        return parts;
    }

    byte[] finish() {
        return join(parts());
    }

    static byte[] join(List<byte[]> parts) {
        int length = 0;
        for (byte[] part : parts) {
            length += part.length;
        }
        ByteBuffer whole = ByteBuffer.allocate(length);
        parts.forEach(whole::put);
        return whole.array();
    }

    private WireWriter put(int value) {
        if (size == buffer.length) {
            endPart();
        }
        buffer[size++] = (byte) value;
        return this;
    }

    private void endPart() {
        if (size > 0) {
            parts.add(Arrays.copyOf(buffer, size));
            size = 0;
        }
    }
}
