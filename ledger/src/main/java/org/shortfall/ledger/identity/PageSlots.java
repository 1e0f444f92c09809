package org.shortfall.ledger.identity;

import java.security.SecureRandom;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/** Where {@link RecentContents} keeps each page of each source. It makes no object for a page. */
final class PageSlots {
    static final int ABSENT = -1;

    /** A source that was busy once must not keep its room for ever. */
    private static final int MOST_ROOM_PER_PAGE = 16;

    private final Int2ObjectHashMap<Long2LongHashMap> bySource = new Int2ObjectHashMap<>();

    /** Without it, a sender could choose pages that collide. It leaves a key positive, so that none is {@link #ABSENT}. */
    private final long secret = new SecureRandom().nextLong() >>> 1;

    int get(int source, long page) {
        Long2LongHashMap slots = bySource.get(source);
        return slots == null ? ABSENT : (int) slots.get(page ^ secret);
    }

    void put(int source, long page, int slot) {
        bySource.computeIfAbsent(source, _ -> new Long2LongHashMap(ABSENT)).put(page ^ secret, slot);
    }

    void remove(int source, long page) {
        Long2LongHashMap slots = Objects.requireNonNull(bySource.get(source));
        slots.remove(page ^ secret);
        if (slots.isEmpty()) {
            bySource.remove(source);
        } else if (slots.capacity() > MOST_ROOM_PER_PAGE * slots.size()) {
            slots.compact();
        }
    }
}
