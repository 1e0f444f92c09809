package org.shortfall.ledger;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Each instrument's latest price and its time. They lie in small pages, which a copy shares until they are next written,
 * so that copying a million instruments does not hold up the front.
 */
final class LatestTicks {
    private static final int PAGE_INSTRUMENTS = 32;

    private long[][] pages;
    private final BitSet unshared = new BitSet();

    LatestTicks() {
        this(new long[0][]);
    }

    private LatestTicks(long[][] pages) {
        this.pages = pages;
    }

    long price(int id) {
        return pages[id / PAGE_INSTRUMENTS][slot(id)];
    }

    long timeNs(int id) {
        return pages[id / PAGE_INSTRUMENTS][slot(id) + 1];
    }

    void set(int id, long price, long timeNs) {
        int page = id / PAGE_INSTRUMENTS;
        if (page >= pages.length) {
            int oldLength = pages.length;
            pages = Arrays.copyOf(pages, page + page / 4 + 1);
            Arrays.fill(pages, oldLength, pages.length, new long[2 * PAGE_INSTRUMENTS]);
        }
        if (!unshared.get(page)) {
            unshared.set(page);
            pages[page] = pages[page].clone();
        }
        pages[page][slot(id)] = price;
        pages[page][slot(id) + 1] = timeNs;
    }

    LatestTicks copy() {
        unshared.clear();
        return new LatestTicks(pages.clone());
    }

    private static int slot(int id) {
        return 2 * (id % PAGE_INSTRUMENTS);
    }
}
