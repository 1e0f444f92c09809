package org.shortfall.storage.identities;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The highest ExecID so far in each family of keys. Most venues count upwards, so a new id is above its ceiling, and no
 * filter need be read for it. A family is one source's ids of one length, with the same first character and the same
 * beginning before their last sixteen. Families may share a slot, which only costs probes.
 */
final class Ceilings {
    private static final int SOURCES = 32;
    private static final int FAMILIES = 128;
    static final int BYTES = SOURCES * FAMILIES * 2 * Long.BYTES;

    private final long[] words = new long[BYTES / Long.BYTES];

    /** True only if the key was never added. */
    boolean isAbove(byte[] key, int from, int to) {
        int id = KeyLayout.startOfId(key, from, to);
        return isAbove(slotOf(key, from, id, to), highOf(key, id, to), Hashing.wordBefore(key, id, to));
    }

    void add(byte[] key, int from, int to) {
        int id = KeyLayout.startOfId(key, from, to);
        raise(slotOf(key, from, id, to), highOf(key, id, to), Hashing.wordBefore(key, id, to));
    }

    void addAll(Ceilings other) {
        for (int slot = 0; slot < words.length; slot += 2) {
            raise(slot, other.words[slot], other.words[slot + 1]);
        }
    }

    void writeTo(ByteBuffer out) {
        Arrays.stream(words).forEach(out::putLong);
    }

    void readFrom(ByteBuffer in) {
        Arrays.setAll(words, _ -> in.getLong());
    }

    private void raise(int slot, long high, long low) {
        if (isAbove(slot, high, low)) {
            words[slot] = high;
            words[slot + 1] = low;
        }
    }

    private boolean isAbove(int slot, long high, long low) {
        return high == words[slot] ? low > words[slot + 1] : high > words[slot];
    }

    private static long highOf(byte[] key, int id, int to) {
        return Hashing.wordBefore(key, id, to - Long.BYTES);
    }

    private static int slotOf(byte[] key, int from, int id, int to) {
        long start = id == to ? 0 : Hashing.of(key, id, Math.max(id, to - 2 * Long.BYTES)) + key[id];
        long family = Hashing.mix(start, ((long) key[from] << Short.SIZE | (to - id)) << Byte.SIZE);
        return 2 * ((key[from] & (SOURCES - 1)) * FAMILIES + (int) Hashing.scale(family, FAMILIES));
    }
}
