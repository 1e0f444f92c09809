package org.shortfall.prices;

import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Stream;
import org.shortfall.model.Limits;

/**
 * Which instruments each feed has, and a digest of each feed's set. The digest does not depend on the order of
 * definition, so a replica that restored a snapshot has the same one as those that applied the journal. One thread
 * writes, and any may read a digest.
 */
final class FeedAssignments {
    static final int NO_FEED = -1;
    static final long ALL_FEEDS = -1;

    private final AtomicIntegerArray digests = new AtomicIntegerArray(Limits.MAX_FEEDS);
    private final BitSet[] members =
            Stream.generate(BitSet::new).limit(Limits.MAX_FEEDS).toArray(BitSet[]::new);
    private final String[] names = new String[Limits.MAX_FEEDS];
    private byte[] feedPlusOne = new byte[0];
    private long moves;

    FeedAssignments() {
        Arrays.fill(names, "");
    }

    /** How often an instrument has changed its feed. */
    long moves() {
        return moves;
    }

    int digest(int feed) {
        return digests.get(feed);
    }

    /** The name that the feed with this bit had last. */
    String name(int feed) {
        return names[feed];
    }

    boolean isEmpty(int feed) {
        return members[feed].isEmpty();
    }

    void addMembersTo(BitSet ids, int feed) {
        ids.or(members[feed]);
    }

    /** Those of the instruments that are on this feed. */
    BitSet among(BitSet ids, int feed) {
        BitSet found = (BitSet) ids.clone();
        found.and(members[feed]);
        return found;
    }

    int feedOf(int id) {
        return id < feedPlusOne.length ? feedPlusOne[id] - 1 : NO_FEED;
    }

    /** A feed's name counts in its digest, because the bit of one with no instruments may pass to another. */
    void assign(int id, int feed, String name) {
        if (!name.equals(names[feed])) {
            digests.addAndGet(feed, name.hashCode() - names[feed].hashCode());
            names[feed] = name;
        }
        int oldFeed = feedOf(id);
        if (oldFeed == feed) {
            return;
        }
        if (id >= feedPlusOne.length) {
            feedPlusOne = Arrays.copyOf(feedPlusOne, 2 * id + 16);
        }
        feedPlusOne[id] = (byte) (feed + 1);
        members[feed].set(id);
        digests.addAndGet(feed, scramble(id));
        if (oldFeed != NO_FEED) {
            moves++;
            members[oldFeed].clear(id);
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
