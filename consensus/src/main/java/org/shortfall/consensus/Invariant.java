package org.shortfall.consensus;

/** A broken invariant stops the node: going on could give a wrong answer. */
final class Invariant {
    private Invariant() {}

    static void check(boolean holds, String broken) {
        if (!holds) {
            throw new IllegalStateException(broken);
        }
    }
}
