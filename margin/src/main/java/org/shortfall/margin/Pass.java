package org.shortfall.margin;

import java.util.BitSet;

/**
 * A walk over a {@link Book}'s accounts as they were when it began, done a slice at a time. The book may be used
 * between slices: it visits an account out of turn just before changing it. So the order of visits means nothing.
 */
public final class Pass {
    /** Work that takes roughly 100 microseconds. */
    public static final int SLICE = 16_000;

    private final BitSet remaining;
    private final Visit visit;
    private final boolean usesMarket;
    private int next;

    @FunctionalInterface
    interface Visit {
        /** Returns the work done. */
        int account(int account);
    }

    Pass(BitSet accounts, boolean usesMarket, Visit visit) {
        this.remaining = accounts;
        this.usesMarket = usesMarket;
        this.visit = visit;
    }

    /** Visits accounts until about this much work is done. Returns whether the pass is done. */
    public boolean advance(int work) {
        long done = 0;
        while (done < work && !isDone()) {
            next = remaining.nextSetBit(next);
            remaining.clear(next);
            done += visit.account(next);
        }
        return isDone();
    }

    public void finish() {
        while (!isDone()) {
            advance(Integer.MAX_VALUE);
        }
    }

    /** Leaves the remaining accounts unvisited. */
    public void cancel() {
        remaining.clear();
    }

    public boolean isDone() {
        return remaining.isEmpty();
    }

    boolean usesMarket() {
        return usesMarket;
    }

    void settle(int account) {
        if (remaining.get(account)) {
            remaining.clear(account);
            visit.account(account);
        }
    }
}
