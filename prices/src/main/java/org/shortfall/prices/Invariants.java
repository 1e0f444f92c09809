package org.shortfall.prices;

/** Checks that stay on in production, where a desk that has gone wrong must stop rather than vouch for prices. */
final class Invariants {
    private Invariants() {}

    static void check(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalStateException(otherwise);
        }
    }
}
