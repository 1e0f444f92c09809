package org.shortfall.consensus;

import java.nio.ByteBuffer;

/** Reads what {@link WireWriter} wrote, without moving the caller's buffer. */
final class WireReader {
    private final ByteBuffer buffer;
    private final String what;

    WireReader(ByteBuffer buffer, String what) {
        this.buffer = buffer.duplicate();
        this.what = what;
    }

    /** Looks at the next byte, and leaves it for {@link #kind}. */
    boolean isOfVersion(int version) {
        return hasMore() && (buffer.get(buffer.position()) & 0xFF) >> 4 == version;
    }

    int kind(int version) {
        int first = next();
        if (first >> 4 != version) {
            throw malformed("its version is " + (first >> 4) + ", and this build reads " + version);
        }
        return first & 0xF;
    }

    boolean flag() {
        return next() != 0;
    }

    <T> T choice(T[] choices) {
        int choice = next();
        if (choice >= choices.length) {
            throw malformed("unknown choice " + choice);
        }
        return choices[choice];
    }

    long number() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE - 1; shift += 7) {
            int part = next();
            value |= (part & 0x7FL) << shift;
            if (part < 0x80) {
                return value;
            }
        }
        throw malformed("a number is too large");
    }

    long id() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            value |= (long) next() << shift;
        }
        return value;
    }

    byte[] bytes() {
        long length = number();
        if (length > buffer.remaining()) {
            throw malformed("it is cut short");
        }
        byte[] value = new byte[(int) length];
        buffer.get(value);
        return value;
    }

    int numberBelow(int limit) {
        long number = number();
        if (number >= limit) {
            throw malformed(number + " is not below " + limit);
        }
        return (int) number;
    }

    boolean hasMore() {
        return buffer.hasRemaining();
    }

    <T> T finish(T value) {
        if (hasMore()) {
            throw malformed("bytes are left over");
        }
        return value;
    }

    MalformedException malformed(String cause) {
        return new MalformedException("unreadable " + what + ": " + cause);
    }

    private int next() {
        if (!hasMore()) {
            throw malformed("it is cut short");
        }
        return buffer.get() & 0xFF;
    }
}
