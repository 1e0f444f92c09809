package org.shortfall.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;

/** Reads what {@link ByteWriter} wrote. Anything short or malformed throws {@link InvalidInputException}. */
public final class ByteReader {
    private final byte[] bytes;
    private final int end;
    private int at;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        this.bytes = bytes;
        this.at = offset;
        this.end = offset + length;
    }

    /** The offset in the array of the next byte. */
    public int position() {
        return at;
    }

    public int remaining() {
        return end - at;
    }

    public void expectEnd() {
        if (at != end) {
            throw new InvalidInputException("a message has " + remaining() + " bytes after its end");
        }
    }

    public int u8() {
        return bytes[take(1)] & 0xFF;
    }

    public boolean bool() {
        return u8() != 0;
    }

    public int i32() {
        return (int) Packing.INT.get(bytes, take(Integer.BYTES));
    }

    public long i64() {
        return (long) Packing.LONG.get(bytes, take(Long.BYTES));
    }

    public long varint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = bytes[take(1)];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new InvalidInputException("a message has a number of more than 64 bits");
    }

    /** A varint from 0 to {@code most}. {@code what} names it in the refusal. */
    public int count(String what, int most) {
        return (int) Limits.whole(what, varint(), 0, most);
    }

    public long signed() {
        long zigzag = varint();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    /** One of {@code choices}, by an index that was written with {@link ByteWriter#u8}. */
    public <T> T choice(String what, T[] choices) {
        return choices[(int) Limits.whole(what, u8(), 0, choices.length - 1)];
    }

    public String string() {
        long length = varint();
        return new String(bytes, take(length), (int) length, StandardCharsets.UTF_8);
    }

    public byte[] bytes() {
        return raw(varint());
    }

    public byte[] raw(long length) {
        int from = take(length);
        return Arrays.copyOfRange(bytes, from, at);
    }

    /** Copies the next bytes into another array. */
    void raw(byte[] into, int offset, int length) {
        System.arraycopy(bytes, take(length), into, offset, length);
    }

    /** A second reader over all that is left. */
    ByteReader rest() {
        return new ByteReader(bytes, at, remaining());
    }

    /** A reader over the next bytes, without a copy. */
    public ByteReader slice(long length) {
        return new ByteReader(bytes, take(length), (int) length);
    }

    /** Unpacks {@code count} values. Equal values take no space, so the caller must bound the count. */
    public void column(long[] into, int count) {
        if (count == 0) {
            return;
        }
        int header = u8();
        int width = (int) Limits.whole("a column's width", header & ~Packing.SCALED, 0, Long.SIZE);
        long scale = Packing.powerOfTen(header == width ? 0 : count("a column's exponent", Packing.MAX_EXPONENT));
        long base = signed();
        if (width == 0) {
            Arrays.fill(into, 0, count, base * scale);
            return;
        }
        long bit = 8L * take(Packing.packedBytes(count, width));
        long mask = -1L >>> (Long.SIZE - width);
        // While a value lies within one word, and that within the array, it needs no checks.
        long wholeWordsBits = 8L * (bytes.length - Long.BYTES) - bit;
        int plain = width > Long.SIZE - 7 ? 0 : Math.clamp(wholeWordsBits / width, 0, count);
        int i = 0;
        for (; i < plain; i++, bit += width) {
            into[i] = (base + ((long) Packing.LONG.get(bytes, (int) (bit >>> 3)) >>> (bit & 7) & mask)) * scale;
        }
        for (; i < count; i++, bit += width) {
            int index = (int) (bit >>> 3);
            int shift = (int) (bit & 7);
            long word = wordAt(index) >>> shift;
            if (shift + width > Long.SIZE) {
                word |= (long) bytes[index + Long.BYTES] << (Long.SIZE - shift);
            }
            into[i] = (base + (word & mask)) * scale;
        }
    }

    /** Eight bytes, with zeros for any past the array. */
    private long wordAt(int index) {
        if (index <= bytes.length - Long.BYTES) {
            return (long) Packing.LONG.get(bytes, index);
        }
        long word = 0;
        for (int i = bytes.length - 1; i >= index; i--) {
            word = (word << 8) | (bytes[i] & 0xFFL);
        }
        return word;
    }

    private int take(long length) {
        if (length < 0 || length > end - at) {
            throw new InvalidInputException("a message ends too early");
        }
        int from = at;
        at += (int) length;
        return from;
    }
}
