package org.shortfall.storage.identities;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * The parts of a key. An execution's key is the varints of its source, account, side and length, and then the ExecID. A
 * numbered report's key is one varint. Keys that differ only in their source are <i>namesakes</i>.
 */
final class KeyLayout {
    private static final int VARINTS_BEFORE_ID = 4;

    // The ledger makes up ids with these prefixes, and any number of sources may share one. Runs depend on this list.
    private static final byte[] FIRST_FILL = "fill of order ".getBytes(UTF_8);
    private static final byte[] HINT = "hint of ".getBytes(UTF_8);

    private KeyLayout() {}

    static int sourceOf(byte[] key, int from, int to) {
        int source = 0;
        for (int at = pastVarints(1, key, from, to) - 1; at >= from; at--) {
            source = source << 7 | (key[at] & 0x7F);
        }
        return source;
    }

    static int startOfId(byte[] key, int from, int to) {
        return pastVarints(VARINTS_BEFORE_ID, key, from, to);
    }

    /**
     * Where the part begins that a key shares with its namesakes. That is the whole key if it can have none: a number, or
     * an id that is made up, which is never compared between sources.
     */
    static int startOfSharedPart(byte[] key, int from, int to) {
        int id = startOfId(key, from, to);
        return id == to || startsWith(FIRST_FILL, key, id, to) || startsWith(HINT, key, id, to)
                ? from
                : pastVarints(1, key, from, to);
    }

    static boolean areNamesakes(byte[] one, int oneFrom, int oneTo, byte[] other, int otherFrom, int otherTo) {
        return sourceOf(one, oneFrom, oneTo) != sourceOf(other, otherFrom, otherTo)
                && Arrays.equals(
                        one,
                        startOfSharedPart(one, oneFrom, oneTo),
                        oneTo,
                        other,
                        startOfSharedPart(other, otherFrom, otherTo),
                        otherTo);
    }

    private static boolean startsWith(byte[] prefix, byte[] key, int from, int to) {
        return to - from >= prefix.length
                && key[from] == prefix[0]
                && Arrays.equals(prefix, 0, prefix.length, key, from, from + prefix.length);
    }

    private static int pastVarints(int count, byte[] key, int from, int to) {
        int at = from;
        for (int ended = 0; ended < count && at < to; at++) {
            ended += ~key[at] >>> (Integer.SIZE - 1);
        }
        return at;
    }
}
