package org.shortfall.prices;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.shortfall.model.Limits;

/**
 * Which instruments each feed has, and a digest of each feed's set. The digest does not depend on the order of
 * definition, so a replica that restored a snapshot has the same one as those that applied the journal. One thread
 * writes, and any may read a digest.
 */
final class Rosters {
    static final int NO_FEED = -1;

    private final AtomicIntegerArray digests = new AtomicIntegerArray(Limits.MAX_FEEDS);
    private byte[] feedPlusOne = new byte[0];
    private long moves;

    /** How often an instrument has changed its feed. */
    long moves() {
        return moves;
    }

    int digest(int feed) {
        return digests.get(feed);
    }

    int feedOf(int id) {
        return id < feedPlusOne.length ? feedPlusOne[id] - 1 : NO_FEED;
    }

    void assign(int id, int feed) {
        int oldFeed = feedOf(id);
        if (oldFeed == feed) {
            return;
        }
        if (id >= feedPlusOne.length) {
            feedPlusOne = Arrays.copyOf(feedPlusOne, 2 * id + 16);
        }
        feedPlusOne[id] = (byte) (feed + 1);
        digests.addAndGet(feed, scramble(id));
        if (oldFeed != NO_FEED) {
            moves++;
            digests.addAndGet(oldFeed, -scramble(id));
        }
    }

    /** One-to-one and never zero, so that any single change moves the digest. */
    private static int scramble(int id) {
        int bits = (id + 1) * 0x9E3779B1;
        bits = (bits ^ (bits >>> 16)) * 0x85EBCA6B;
        return bits ^ (bits >>> 13);
    }
}
