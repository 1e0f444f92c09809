package org.shortfall.ledger.identity;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * Fingerprints of what the latest identities said, to tell a conflict from a duplicate. They are kept in pages of 64
 * consecutive numbers, so that a stream of fills writes to memory in order and looks up a page once in 64 times.
 *
 * <p>The oldest page is dropped for a new one. A page in the older half goes to the back of the queue when it is written
 * to, so every fingerprint outlasts at least half a queue of new pages.
 */
final class RecentContents implements Section {
    static final int PAGES = 32_768;
    private static final int PAGE_BITS = 6;
    private static final int CACHED_SOURCES = 256;

    private record Key(int source, long number) {}

    /** A fingerprint never changes once it is present, so a snapshot can share the page. */
    private static final class Page {
        final Key key;
        final int[] fingerprints = new int[Long.SIZE];
        long serial;

        Page(Key key) {
            this.key = key;
        }
    }

    final ForgottenPages forgotten = new ForgottenPages();

    private final Map<Key, Page> pages = new HashMap<>();
    private final @Nullable Page[] latestOfSource = new Page[CACHED_SOURCES];
    // The queue is a ring, with each page's mask of present fingerprints beside it, so that two copies freeze it.
    private final @Nullable Page[] ring = new Page[PAGES];
    private final long[] masks = new long[PAGES];
    private long latestSerial;

    /** Whether the identity is remembered with another fingerprint. */
    boolean differs(int source, long sequence, int fingerprint) {
        Page page = find(source, sequence >>> PAGE_BITS);
        int index = (int) sequence & (Long.SIZE - 1);
        return page != null && (masks[slot(page.serial)] & 1L << index) != 0 && page.fingerprints[index] != fingerprint;
    }

    /** Whether it is certain that the identity was never put here. */
    boolean neverHad(int source, long sequence) {
        Page page = find(source, sequence >>> PAGE_BITS);
        boolean present = page != null && (masks[slot(page.serial)] & 1L << (sequence & (Long.SIZE - 1))) != 0;
        return !present && !forgotten.mayInclude(source, sequence >>> PAGE_BITS);
    }

    void put(int source, long sequence, int fingerprint) {
        Page page = find(source, sequence >>> PAGE_BITS);
        if (page == null) {
            page = new Page(new Key(source, sequence >>> PAGE_BITS));
            latestOfSource[source % CACHED_SOURCES] = page;
            enqueue(page, latestSerial + 1, 0);
        } else if (latestSerial - page.serial >= PAGES / 2) {
            ring[slot(page.serial)] = null;
            enqueue(page, latestSerial + 1, masks[slot(page.serial)]);
        }
        int index = (int) sequence & (Long.SIZE - 1);
        masks[slot(page.serial)] |= 1L << index;
        page.fingerprints[index] = fingerprint;
    }

    private @Nullable Page find(int source, long number) {
        Page page = latestOfSource[source % CACHED_SOURCES];
        if (page == null || page.key.number != number || page.key.source != source) {
            page = pages.get(new Key(source, number));
            latestOfSource[source % CACHED_SOURCES] = page;
        }
        return page;
    }

    private void enqueue(Page page, long serial, long mask) {
        Page dropped = ring[slot(serial)];
        if (dropped != null) {
            pages.remove(dropped.key);
            forgotten.add(dropped.key.source, dropped.key.number);
            latestOfSource[dropped.key.source % CACHED_SOURCES] = null;
        }
        latestSerial = serial;
        page.serial = serial;
        pages.put(page.key, page);
        ring[slot(serial)] = page;
        masks[slot(serial)] = mask;
    }

    private static int slot(long serial) {
        return (int) serial & (PAGES - 1);
    }

    @Override
    public Items freeze() {
        @Nullable Page[] frozenRing = ring.clone();
        long[] frozenMasks = masks.clone();
        int count = (int) Math.min(latestSerial, PAGES);
        long oldestSerial = latestSerial - count + 1;
        return new Items(count, (out, index) -> {
            long serial = oldestSerial + index;
            Page page = frozenRing[slot(serial)];
            if (page != null) {
                write(page, serial, frozenMasks[slot(serial)], out);
            }
        });
    }

    private static void write(Page page, long serial, long mask, ByteWriter out) {
        out.varint(page.key.source).varint(page.key.number).varint(serial).i64(mask);
        for (long rest = mask; rest != 0; rest &= rest - 1) {
            out.i32(page.fingerprints[Long.numberOfTrailingZeros(rest)]);
        }
    }

    @Override
    public void restore(ByteReader item) {
        Page page = new Page(new Key((int) item.varint(), item.varint()));
        enqueue(page, item.varint(), item.i64());
        for (long rest = masks[slot(page.serial)]; rest != 0; rest &= rest - 1) {
            page.fingerprints[Long.numberOfTrailingZeros(rest)] = item.i32();
        }
    }
}
