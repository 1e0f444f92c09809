package org.shortfall.ledger.snapshot;

import java.util.zip.CRC32C;

/** Hashes that are the same on every machine and in every version. They catch accidents, not attackers. */
public final class Hashes {
    private Hashes() {}

    /** Folds a value into a running hash, with the SplitMix64 finaliser. */
    public static long mix(long hash, long value) {
        long mixed = (hash ^ value) + 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    /** Folds a column into the first so many hashes. The loop is short enough to be compiled to vector instructions. */
    public static void mixAll(long[] hashes, long[] values, int count) {
        for (int i = 0; i < count; i++) {
            hashes[i] = mix(hashes[i], values[i]);
        }
    }

    public static void mixAll(long[] hashes, int[] values, int count) {
        for (int i = 0; i < count; i++) {
            hashes[i] = mix(hashes[i], values[i]);
        }
    }

    static long ofBytes(long hash, byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return mix(hash, (long) length << Integer.SIZE | checksum.getValue());
    }
}
