package org.shortfall.margin.accounts;

import java.util.BitSet;

/**
 * A walk over a {@code Book}'s accounts as they were when it began, done a slice at a time. The book may be used
 * between slices: it visits an account out of turn just before changing it. So the order of visits means nothing.
 */
public final class Pass {
    /** Work that takes roughly 100 microseconds. */
    public static final int SLICE = 16_000;
    /** What reaching an account costs, in the same units. */
    public static final int ACCOUNT_WORK = 100;

    private final BitSet remaining;
    private final Visit visit;
    private final BitSet usingMarks;
    private final boolean usesTerms;
    private int nextUsingMarks;
    private int next;

    @FunctionalInterface
    public interface Visit {
        /** Returns the work done. */
        int account(int account);
    }

    /** {@code usingMarks} are those of the accounts whose visits read the marks. They go first. */
    Pass(BitSet accounts, BitSet usingMarks, boolean usesTerms, Visit visit) {
        this.remaining = accounts;
        this.usingMarks = usingMarks;
        this.usesTerms = usesTerms;
        this.visit = visit;
    }

    /** Visits accounts until about this much work is done. Returns whether the pass is done. */
    public boolean advance(int work) {
        long done = 0;
        while (done < work && !isDone()) {
            done += visitNext();
        }
        return isDone();
    }

    public void finish() {
        while (!isDone()) {
            advance(Integer.MAX_VALUE);
        }
    }

    public boolean isDone() {
        return remaining.isEmpty();
    }

    /** While this holds, a change of marks must wait for more of the pass. */
    public boolean usesMarks() {
        return !usingMarks.isEmpty();
    }

    void beforeMarksChange() {
        while (usesMarks()) {
            visitNext();
        }
    }

    void beforeTermsChange() {
        if (usesTerms) {
            finish();
        }
    }

    void beforeValueChanges(int account) {
        if (usesTerms) {
            settle(account);
        }
    }

    void settle(int account) {
        if (remaining.get(account)) {
            visit(account);
        }
    }

    private int visitNext() {
        if (usesMarks()) {
            nextUsingMarks = usingMarks.nextSetBit(nextUsingMarks);
            return visit(nextUsingMarks);
        }
        next = remaining.nextSetBit(next);
        return visit(next);
    }

    private int visit(int account) {
        remaining.clear(account);
        usingMarks.clear(account);
        return visit.account(account);
    }
}
