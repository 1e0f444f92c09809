package org.shortfall.ledger.core;

import java.util.Arrays;

/**
 * One bit for each account, or each instrument, which says that no back-office rule applies to it. A bit that is not set only
 * makes the core ask again, so this is no part of the replicated state, and revoking too often is harmless.
 */
public final class ClearedIds {
    private long[] words = {};

    boolean has(int id) {
        return (id >>> 6) < words.length && (words[id >>> 6] & (1L << id)) != 0;
    }

    void grant(int id) {
        if ((id >>> 6) >= words.length) {
            words = Arrays.copyOf(words, 2 * (id >>> 6) + 1);
        }
        words[id >>> 6] |= 1L << id;
    }

    public void revoke(int id) {
        if (has(id)) {
            words[id >>> 6] &= ~(1L << id);
        }
    }
}
