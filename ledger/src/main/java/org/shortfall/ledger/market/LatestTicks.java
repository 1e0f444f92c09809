package org.shortfall.ledger.market;

import org.shortfall.ledger.snapshot.Pages;

/** Each instrument's latest price and its time, side by side. */
final class LatestTicks {
    private static final int PAGE_BITS = 9;

    private final Pages pages;

    LatestTicks() {
        this(new Pages(2 << PAGE_BITS));
    }

    private LatestTicks(Pages pages) {
        this.pages = pages;
    }

    long price(int id) {
        return pages.read(id >>> PAGE_BITS)[slot(id)];
    }

    long timeNs(int id) {
        return pages.read(id >>> PAGE_BITS)[slot(id) + 1];
    }

    /** Returns the old price. */
    long set(int id, long price, long timeNs) {
        long[] page = pages.write(id >>> PAGE_BITS);
        long old = page[slot(id)];
        page[slot(id)] = price;
        page[slot(id) + 1] = timeNs;
        return old;
    }

    LatestTicks copy() {
        return new LatestTicks(pages.copy());
    }

    /** A copy that may be read until {@link #endLoan}. */
    LatestTicks lend() {
        return new LatestTicks(pages.lend());
    }

    void endLoan() {
        pages.endLoan();
    }

    private static int slot(int id) {
        return 2 * (id & ((1 << PAGE_BITS) - 1));
    }
}
