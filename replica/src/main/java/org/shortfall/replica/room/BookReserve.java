package org.shortfall.replica.room;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Room for a quarter more book names once a shard has reached its limit. Each source gets only a thousandth of it, and all
 * the sources of one sender a quarter, so the sender that used up the limit can't stop the others.
 * A node counts for itself, from its start, and the reserve's size bounds the total.
 */
final class BookReserve {
    private static final int SHARES = 1000;
    private static final int SENDERS_SHARES = 4;

    private final int limit;
    private final int size;
    private final Set<String> granted = new HashSet<>();
    private final Map<String, Integer> countsBySource = new HashMap<>();
    private final Map<String, Integer> countsBySender = new HashMap<>();

    BookReserve(int limit) {
        this.limit = limit;
        size = limit / 4;
    }

    /** Whether the source may add this book to a shard that has so many. A name that is sent again counts once. */
    synchronized boolean admits(String source, UnaryOperator<String> senderOf, String book, int known) {
        if (known >= limit + size) {
            return false;
        } else if (granted.contains(book)) {
            return true;
        } else if (granted.size() >= size || countsBySource.getOrDefault(source, 0) >= Math.ceilDiv(size, SHARES)) {
            return false;
        }
        String sender = senderOf.apply(source);
        if (countsBySender.getOrDefault(sender, 0) >= Math.ceilDiv(size, SENDERS_SHARES)) {
            return false;
        }
        granted.add(book);
        countsBySender.merge(sender, 1, Integer::sum);
        countsBySource.merge(source, 1, Integer::sum);
        return true;
    }
}
