package org.shortfall.margin.accounts;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An account's {@link PastLot}s that are not zero, by instrument, book and split. A shard takes splits when its heap is
 * full and keeps these for good, so each is packed into a few bytes.
 */
final class PastLots {
    /** A record is the split, the quantity's scale, the length of its digits, and then those. */
    private static final int HEADER_BYTES = Short.BYTES + Byte.BYTES + Character.BYTES;

    private static final long[] NO_KEYS = {};
    private static final byte[][] NO_RECORDS = {};

    /** Each lot's instrument and book, in order. */
    private long[] keys = NO_KEYS;

    /** Each lot's records. A change replaces them, so that copies can share them. */
    private byte[][] records = NO_RECORDS;

    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    void copyTo(PastLots other) {
        if (size > 0) {
            other.keys = Arrays.copyOf(keys, size);
            other.records = Arrays.copyOf(records, size);
            other.size = size;
        }
    }

    List<PastLot> all() {
        return isEmpty() ? List.of() : between(0, size);
    }

    List<PastLot> of(int instrument) {
        return between(placeOf(key(instrument, 0)), placeOf(key(instrument + 1, 0)));
    }

    BigDecimal quantity(int instrument, int book, int split) {
        ByteBuffer in = ByteBuffer.wrap(recordsOf(key(instrument, book)));
        skipBefore(in, split);
        return in.hasRemaining() && in.getShort() == split ? readQuantity(in) : BigDecimal.ZERO;
    }

    BigDecimal[] quantities(int instrument, int book, int fromSplit, int toSplit) {
        BigDecimal[] found = new BigDecimal[toSplit - fromSplit];
        Arrays.fill(found, BigDecimal.ZERO);
        ByteBuffer in = ByteBuffer.wrap(recordsOf(key(instrument, book)));
        skipBefore(in, fromSplit);
        while (in.hasRemaining() && in.getShort(in.position()) < toSplit) {
            found[in.getShort() - fromSplit] = readQuantity(in);
        }
        return found;
    }

    void put(PastLot lot) {
        put(lot.instrument(), lot.book(), lot.split(), lot.quantity());
    }

    /** Replaces the quantities of one split and those that follow it. */
    void put(int instrument, int book, int fromSplit, BigDecimal... quantities) {
        long key = key(instrument, book);
        byte[] old = recordsOf(key);
        ByteBuffer in = ByteBuffer.wrap(old);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(old, 0, skipBefore(in, fromSplit));
        for (int i = 0; i < quantities.length; i++) {
            out.writeBytes(encode(new PastLot(instrument, book, fromSplit + i, quantities[i])));
        }
        int to = skipBefore(in, fromSplit + quantities.length);
        out.write(old, to, old.length - to);
        set(key, out.toByteArray());
    }

    private void set(long key, byte[] packed) {
        int place = placeOf(key);
        if (place == size || keys[place] != key) {
            if (size == keys.length) {
                keys = Arrays.copyOf(keys, size + size / 4 + 2);
                records = Arrays.copyOf(records, keys.length);
            }
            move(place, place + 1);
            keys[place] = key;
        }
        records[place] = packed;
        if (packed.length == 0) {
            move(place + 1, place);
        }
    }

    /** Moves every lot from one place on, to start at another. */
    private void move(int from, int to) {
        System.arraycopy(keys, from, keys, to, size - from);
        System.arraycopy(records, from, records, to, size - from);
        size += to - from;
    }

    private List<PastLot> between(int fromPlace, int toPlace) {
        List<PastLot> lots = new ArrayList<>();
        for (int place = fromPlace; place < toPlace; place++) {
            long key = keys[place];
            for (ByteBuffer in = ByteBuffer.wrap(records[place]); in.hasRemaining(); ) {
                lots.add(new PastLot((int) (key >> Integer.SIZE), (int) key, in.getShort(), readQuantity(in)));
            }
        }
        return lots;
    }

    private byte[] recordsOf(long key) {
        int place = Arrays.binarySearch(keys, 0, size, key);
        return place < 0 ? new byte[0] : records[place];
    }

    /** Where the key is, or would go. */
    private int placeOf(long key) {
        int place = Arrays.binarySearch(keys, 0, size, key);
        return place < 0 ? ~place : place;
    }

    private static long key(int instrument, int book) {
        return (long) instrument << Integer.SIZE | book;
    }

    /** Passes the records of earlier splits, and returns the position that it reaches. */
    private static int skipBefore(ByteBuffer in, int split) {
        while (in.hasRemaining() && in.getShort(in.position()) < split) {
            int digitsAt = in.position() + HEADER_BYTES;
            in.position(digitsAt + in.getChar(digitsAt - Character.BYTES));
        }
        return in.position();
    }

    private static byte[] encode(PastLot lot) {
        if (lot.quantity().signum() == 0) {
            return new byte[0];
        }
        byte[] digits = lot.quantity().unscaledValue().toByteArray();
        return ByteBuffer.allocate(HEADER_BYTES + digits.length)
                .putShort((short) lot.split())
                .put((byte) lot.quantity().scale())
                .putChar((char) digits.length)
                .put(digits)
                .array();
    }

    private static BigDecimal readQuantity(ByteBuffer in) {
        int scale = in.get();
        byte[] digits = new byte[in.getChar()];
        in.get(digits);
        return new BigDecimal(new BigInteger(digits), scale);
    }
}
