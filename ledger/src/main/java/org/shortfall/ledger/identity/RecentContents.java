package org.shortfall.ledger.identity;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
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

    /** A fingerprint never changes once it is present, so a snapshot needs to copy only the mask. */
    private static final class Page {
        final Key key;
        final int[] fingerprints = new int[Long.SIZE];
        long present;
        long serial;

        Page(Key key) {
            this.key = key;
        }
    }

    private record FrozenPage(Page page, long present, long serial) {}

    private final Map<Key, Page> pages = new HashMap<>();
    private final SequencedSet<Page> oldestFirst = new LinkedHashSet<>();
    private final @Nullable Page[] latestOfSource = new Page[CACHED_SOURCES];
    private long latestSerial;

    /** Whether the identity is remembered with another fingerprint. */
    boolean differs(int source, long sequence, int fingerprint) {
        Page page = find(source, sequence >>> PAGE_BITS);
        int slot = (int) sequence & (Long.SIZE - 1);
        return page != null && (page.present & 1L << slot) != 0 && page.fingerprints[slot] != fingerprint;
    }

    void put(int source, long sequence, int fingerprint) {
        Page page = find(source, sequence >>> PAGE_BITS);
        if (page == null) {
            page = new Page(new Key(source, sequence >>> PAGE_BITS));
            latestOfSource[source % CACHED_SOURCES] = page;
            enqueue(page, latestSerial + 1);
        } else if (latestSerial - page.serial >= PAGES / 2) {
            enqueue(page, latestSerial + 1);
        }
        int slot = (int) sequence & (Long.SIZE - 1);
        page.present |= 1L << slot;
        page.fingerprints[slot] = fingerprint;
    }

    private @Nullable Page find(int source, long number) {
        Page page = latestOfSource[source % CACHED_SOURCES];
        if (page == null || page.key.number != number || page.key.source != source) {
            page = pages.get(new Key(source, number));
            latestOfSource[source % CACHED_SOURCES] = page;
        }
        return page;
    }

    private void enqueue(Page page, long serial) {
        latestSerial = serial;
        page.serial = serial;
        pages.put(page.key, page);
        oldestFirst.addLast(page);
        while (oldestFirst.getFirst().serial <= serial - PAGES) {
            Page dropped = oldestFirst.removeFirst();
            pages.remove(dropped.key);
            if (latestOfSource[dropped.key.source % CACHED_SOURCES] == dropped) {
                latestOfSource[dropped.key.source % CACHED_SOURCES] = null;
            }
        }
    }

    @Override
    public Items freeze() {
        List<FrozenPage> frozen = new ArrayList<>(oldestFirst.size());
        oldestFirst.forEach(page -> frozen.add(new FrozenPage(page, page.present, page.serial)));
        return Items.of(frozen, RecentContents::write);
    }

    private static void write(FrozenPage frozen, ByteWriter out) {
        Page page = frozen.page;
        out.varint(page.key.source)
                .varint(page.key.number)
                .varint(frozen.serial)
                .i64(frozen.present);
        for (long rest = frozen.present; rest != 0; rest &= rest - 1) {
            out.i32(page.fingerprints[Long.numberOfTrailingZeros(rest)]);
        }
    }

    @Override
    public void restore(ByteReader item) {
        Page page = new Page(new Key((int) item.varint(), item.varint()));
        enqueue(page, item.varint());
        page.present = item.i64();
        for (long rest = page.present; rest != 0; rest &= rest - 1) {
            page.fingerprints[Long.numberOfTrailingZeros(rest)] = item.i32();
        }
    }
}
