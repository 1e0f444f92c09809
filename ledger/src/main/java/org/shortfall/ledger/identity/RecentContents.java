package org.shortfall.ledger.identity;

import java.util.Arrays;
import java.util.function.BiConsumer;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Pages;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * The first version's fingerprints of what the latest identities said, in pages of 64 consecutive numbers. It is empty
 * from the second version on, which keeps {@link Originals}.
 *
 * <p>The oldest page is dropped for a new one. A page in the older half goes to the back of the queue when it is written
 * to, so every fingerprint outlasts at least half a queue of new pages.
 */
final class RecentContents implements Section {
    static final int PAGES = 32_768;
    private static final int PAGE_BITS = 6;
    private static final int CACHED_SOURCES = 256;

    // The queue is a ring of slots. Each holds its page's source plus one, or 0 if vacant; the page's number; a mask of
    // the fingerprints present; and those, two to a long.
    private static final int OWNER = 0;
    private static final int NUMBER = 1;
    private static final int MASK = 2;
    private static final int FINGERPRINTS = 3;
    private static final int WIDTH = FINGERPRINTS + Long.SIZE / 2;
    private static final int BLOCK_BITS = 6;

    final ForgottenPages forgotten = new ForgottenPages();

    private final Pages ring = new Pages(WIDTH << BLOCK_BITS);
    private final PageSlots slots = new PageSlots();

    /** Only guesses, which are checked against the ring. */
    private final int[] latestSlotOfSource = new int[CACHED_SOURCES];

    private long latestSerial;

    interface Visitor {
        void accept(int source, long sequence, int fingerprint);
    }

    /** For a number that is taken. One that may have been forgotten passes as the same. */
    IdentityMatch compare(int source, long sequence, int fingerprint) {
        int slot = find(source, sequence >>> PAGE_BITS);
        if (!has(slot, sequence)) {
            return forgotten.mayInclude(source, sequence >>> PAGE_BITS) ? IdentityMatch.SAME : IdentityMatch.ELSEWHERE;
        }
        int saved = fingerprint(ring.read(block(slot)), start(slot), index(sequence));
        return saved == fingerprint ? IdentityMatch.SAME : IdentityMatch.DIFFERENT;
    }

    /** Oldest page first. */
    void forEach(Visitor visitor) {
        for (long serial = Math.max(1, latestSerial - PAGES + 1); serial <= latestSerial; serial++) {
            long[] cells = ring.read(block(slot(serial)));
            int start = start(slot(serial));
            for (long rest = cells[start + OWNER] == 0 ? 0 : cells[start + MASK]; rest != 0; rest &= rest - 1) {
                int index = Long.numberOfTrailingZeros(rest);
                long sequence = cells[start + NUMBER] << PAGE_BITS | index;
                visitor.accept((int) (cells[start + OWNER] - 1), sequence, fingerprint(cells, start, index));
            }
        }
    }

    /** Gives each source with the highest number that may have been forgotten. */
    void forEachForgotten(BiConsumer<Integer, Long> visitor) {
        forgotten.forEach((source, page) ->
                visitor.accept(source, Math.min(page << PAGE_BITS | (Long.SIZE - 1), Long.MAX_VALUE - 1)));
    }

    void put(int source, long sequence, int fingerprint) {
        int slot = find(source, sequence >>> PAGE_BITS);
        if (slot == PageSlots.ABSENT) {
            slot = enqueue(source, sequence >>> PAGE_BITS, latestSerial + 1);
        } else if (slot(latestSerial - slot) >= PAGES / 2) {
            slot = moveToBack(slot, source, sequence >>> PAGE_BITS);
        }
        set(slot, index(sequence), fingerprint);
    }

    private boolean has(int slot, long sequence) {
        return slot != PageSlots.ABSENT && (ring.read(block(slot))[start(slot) + MASK] >>> index(sequence) & 1) != 0;
    }

    private void set(int slot, int index, int fingerprint) {
        long[] cells = ring.write(block(slot));
        int at = start(slot) + FINGERPRINTS + (index >>> 1);
        int shift = (index & 1) * Integer.SIZE;
        cells[start(slot) + MASK] |= 1L << index;
        cells[at] = (cells[at] & ~(0xFFFF_FFFFL << shift)) | Integer.toUnsignedLong(fingerprint) << shift;
    }

    private static int fingerprint(long[] cells, int start, int index) {
        return (int) (cells[start + FINGERPRINTS + (index >>> 1)] >>> ((index & 1) * Integer.SIZE));
    }

    private int find(int source, long number) {
        int slot = latestSlotOfSource[source & (CACHED_SOURCES - 1)];
        long[] cells = ring.read(block(slot));
        if (cells[start(slot) + OWNER] == source + 1L && cells[start(slot) + NUMBER] == number) {
            return slot;
        }
        return slots.get(source, number);
    }

    private int moveToBack(int from, int source, long number) {
        long[] cells = ring.write(block(from));
        long[] content = Arrays.copyOfRange(cells, start(from) + MASK, start(from) + WIDTH);
        cells[start(from) + OWNER] = 0;
        int to = enqueue(source, number, latestSerial + 1);
        System.arraycopy(content, 0, ring.write(block(to)), start(to) + MASK, content.length);
        return to;
    }

    /** Returns the slot, where the page is empty. */
    private int enqueue(int source, long number, long serial) {
        int slot = slot(serial);
        long[] cells = ring.write(block(slot));
        int start = start(slot);
        if (cells[start + OWNER] != 0) {
            int droppedSource = (int) (cells[start + OWNER] - 1);
            slots.remove(droppedSource, cells[start + NUMBER]);
            forgotten.add(droppedSource, cells[start + NUMBER]);
        }
        cells[start + OWNER] = source + 1L;
        cells[start + NUMBER] = number;
        cells[start + MASK] = 0;
        slots.put(source, number, slot);
        latestSlotOfSource[source & (CACHED_SOURCES - 1)] = slot;
        latestSerial = serial;
        return slot;
    }

    private static int index(long sequence) {
        return (int) sequence & (Long.SIZE - 1);
    }

    private static int slot(long serial) {
        return (int) serial & (PAGES - 1);
    }

    private static int block(int slot) {
        return slot >>> BLOCK_BITS;
    }

    private static int start(int slot) {
        return (slot & ((1 << BLOCK_BITS) - 1)) * WIDTH;
    }

    @Override
    public Items freeze() {
        Pages frozen = ring.lend();
        int count = (int) Math.min(latestSerial, PAGES);
        long oldestSerial = latestSerial - count + 1;
        return new Items(count, (out, index) -> write(frozen, oldestSerial + index, out), ring::endLoan);
    }

    private static void write(Pages frozen, long serial, ByteWriter out) {
        long[] cells = frozen.read(block(slot(serial)));
        int start = start(slot(serial));
        if (cells[start + OWNER] != 0) {
            out.varint(cells[start + OWNER] - 1).varint(cells[start + NUMBER]).varint(serial);
            out.i64(cells[start + MASK]);
            for (long rest = cells[start + MASK]; rest != 0; rest &= rest - 1) {
                out.i32(fingerprint(cells, start, Long.numberOfTrailingZeros(rest)));
            }
        }
    }

    @Override
    public void restore(ByteReader item) {
        int slot = enqueue((int) item.varint(), item.varint(), item.varint());
        for (long rest = item.i64(); rest != 0; rest &= rest - 1) {
            set(slot, Long.numberOfTrailingZeros(rest), item.i32());
        }
    }
}
