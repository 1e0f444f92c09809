package org.shortfall.storage.identities;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The layout of a log's pages, in snapshots and in segments. A record is the key's length and the value's, two bytes each,
 * and then both. No record crosses a page, and zeros fill what is left of one.
 */
final class Page {
    static final int BYTES = 32 * 1024;
    static final int HEADER_BYTES = 2 * Character.BYTES;

    private static final VarHandle LENGTH = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);

    private Page() {}

    static void write(byte[] page, int at, byte[] key, int keyFrom, int keyTo, byte[] value, int valueLength) {
        LENGTH.set(page, at, (char) (keyTo - keyFrom));
        LENGTH.set(page, at + Character.BYTES, (char) valueLength);
        System.arraycopy(key, keyFrom, page, at + HEADER_BYTES, keyTo - keyFrom);
        System.arraycopy(value, 0, page, at + HEADER_BYTES + keyTo - keyFrom, valueLength);
    }

    /** Gives the offset of each record of the page that lies in this range. */
    static void forEachRecord(byte[] page, int from, int to, IntConsumer action) {
        for (int at = from; isRecord(page, at, to); at = end(page, at)) {
            action.accept(at);
        }
    }

    static int keyEnd(byte[] page, int at) {
        return at + HEADER_BYTES + (char) LENGTH.get(page, at);
    }

    static byte[] key(byte[] page, int at) {
        return Arrays.copyOfRange(page, at + HEADER_BYTES, keyEnd(page, at));
    }

    static byte[] value(byte[] page, int at) {
        return Arrays.copyOfRange(page, keyEnd(page, at), end(page, at));
    }

    static boolean hasKey(byte[] page, int at, byte[] key, int from, int to) {
        return Arrays.equals(page, at + HEADER_BYTES, keyEnd(page, at), key, from, to);
    }

    /** The offset of the first record with this key, from the given one on in a single page, or -1. */
    static int find(byte[] page, int first, byte[] key, int from, int to) {
        for (int at = first; isRecord(page, at, BYTES); at = end(page, at)) {
            if (hasKey(page, at, key, from, to)) {
                return at;
            }
        }
        return -1;
    }

    private static boolean isRecord(byte[] page, int at, int pageEnd) {
        return at + HEADER_BYTES <= pageEnd && keyEnd(page, at) > at + HEADER_BYTES;
    }

    private static int end(byte[] page, int at) {
        return keyEnd(page, at) + (char) LENGTH.get(page, at + Character.BYTES);
    }
}
