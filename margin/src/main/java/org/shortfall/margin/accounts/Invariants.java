package org.shortfall.margin.accounts;

/** Checks that stay on in production, as a wrong figure is worse than a stopped replica. */
public final class Invariants {
    private Invariants() {}

    public static void check(boolean holds, String invariant) {
        if (!holds) {
            throw new IllegalStateException("broken invariant: " + invariant);
        }
    }
}
