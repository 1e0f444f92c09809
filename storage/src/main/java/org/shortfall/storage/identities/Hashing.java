package org.shortfall.storage.identities;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** The hashes in the store's files that need no secret, unlike a {@link KeyHash}. Changing one changes their format. */
final class Hashing {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Hashing() {}

    static long of(byte[] bytes, int from, int to) {
        long hash = (long) to - from;
        for (int end = to; end > from; end -= Long.BYTES) {
            hash = mix(hash * 0x9E3779B97F4A7C15L, wordBefore(bytes, from, end));
        }
        return hash;
    }

    /** The last eight bytes of a range, or as many as it has, as a big-endian number. */
    static long wordBefore(byte[] bytes, int from, int to) {
        if (to - from >= Long.BYTES) {
            return (long) WORD.get(bytes, to - Long.BYTES);
        }
        long word = 0;
        for (int at = from; at < to; at++) {
            word = word << Byte.SIZE | Byte.toUnsignedLong(bytes[at]);
        }
        return word;
    }

    static long mix(long hash, long value) {
        long mixed = (hash + value + 1) * 0xD6E8FEB86659FD93L;
        mixed = (mixed ^ mixed >>> Integer.SIZE) * 0xD6E8FEB86659FD93L;
        return mixed ^ mixed >>> Integer.SIZE;
    }

    /** One of so many places. It rises with the hash, so sorted hashes fill their places in order. */
    static long scale(long hash, long places) {
        return Math.unsignedMultiplyHigh(hash, places);
    }

    static int checksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    /** Ties a checksum to its file and its place there, so that sound bytes in the wrong place fail too. */
    static int placed(int checksum, long file, long place) {
        return checksum ^ (int) mix(file, place);
    }
}
