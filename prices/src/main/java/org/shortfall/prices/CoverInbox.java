package org.shortfall.prices;

import org.shortfall.prices.PeerMessage.Cover;

/** The latest unbroken run of covers from one peer, which tells whether a cover's watermarks can be believed. */
final class CoverInbox {
    private long boot;
    private long first;
    private long next;

    /** Notes a cover whose marks are in the table, and returns whether all the covers that it needs are too. */
    boolean completes(Cover cover) {
        if (cover.boot() != boot || cover.number() > next) {
            boot = cover.boot();
            first = cover.number();
            next = first;
        }
        if (cover.number() == next) {
            next++;
        }
        return cover.needsFrom() >= first;
    }
}
