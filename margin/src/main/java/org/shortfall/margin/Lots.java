package org.shortfall.margin;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An account's quantities, sorted by instrument and then book, so that a snapshot needs no sort. They lie in small
 * pages, so that no change moves more than one page. A lot at zero is kept only if it has had its opening position.
 *
 * <p>A frozen copy shares the pages. While one is in use, a page is copied before its first change.
 */
final class Lots {
    /** Stands for a quantity that does not fit a long. */
    static final long WIDE = Long.MIN_VALUE;

    private static final int PAGE_LOTS = 32;
    private static final long OPENED = 1;

    /**
     * Each holds a header, then a key and a quantity for each lot. The header's low half counts the lots, and its high
     * half is {@link #freezes} as of when the page was last copied. Only a sole page may be empty.
     */
    private long[][] pages;
    /** The least key that belongs in each page. */
    private long[] floors;

    private int pageCount;
    private int size;
    private @Nullable Map<Long, BigInteger> wideQuantities;
    private int freezes;
    private volatile int thaws;

    Lots() {
        this(new long[][] {new long[1]}, new long[1]);
    }

    private Lots(long[][] pages, long[] floors) {
        this.pages = pages;
        this.floors = floors;
        pageCount = pages.length;
    }

    @FunctionalInterface
    interface Visitor {
        /** If {@code quantity} is {@link #WIDE}, {@link #exact} has the real one. */
        void lot(int instrument, int book, boolean opened, long quantity);
    }

    @FunctionalInterface
    interface NetVisitor {
        /** The quantity may be zero, and then means nothing. */
        void position(int instrument, long quantity);
    }

    static long narrow(BigInteger quantity) {
        return quantity.bitLength() < Long.SIZE ? quantity.longValue() : WIDE;
    }

    int size() {
        return size;
    }

    /** A copy that another thread may read until it calls {@link #thaw} on the original. */
    Lots freeze() {
        freezes++;
        Lots copy = new Lots(Arrays.copyOf(pages, pageCount), Arrays.copyOf(floors, pageCount));
        copy.size = size;
        copy.wideQuantities = wideQuantities == null ? null : Map.copyOf(wideQuantities);
        return copy;
    }

    synchronized void thaw() {
        thaws++;
    }

    void add(int instrument, int book, long quantity) {
        long key = key(instrument, book);
        int page = pageOf(key);
        int at = find(pages[page], key);
        long old = at < 0 ? 0 : pages[page][at + 1];
        if (isWideSum(old, quantity)) {
            set(instrument, book, false, exact(instrument, book, old).add(BigInteger.valueOf(quantity)));
        } else {
            store(page, at, key, old + quantity);
        }
    }

    /** Adds an opening position, unless the lot has had one. Returns whether it did. */
    boolean open(int instrument, int book, long quantity) {
        long key = key(instrument, book);
        int page = pageOf(key);
        int at = find(pages[page], key);
        if (at < 0) {
            store(page, at, key | OPENED, quantity);
            return true;
        }
        if ((pages[page][at] & OPENED) != 0) {
            return false;
        }
        toChange(page)[at] |= OPENED;
        add(instrument, book, quantity);
        return true;
    }

    /** Replaces a quantity. A lot that has been opened stays so. */
    void set(int instrument, int book, boolean opened, BigInteger quantity) {
        long key = key(instrument, book);
        long narrow = narrow(quantity);
        if (narrow == WIDE) {
            wideQuantities = Objects.requireNonNullElseGet(wideQuantities, HashMap::new);
            wideQuantities.put(key, quantity);
        } else if (wideQuantities != null) {
            wideQuantities.remove(key);
        }
        int page = pageOf(key);
        store(page, find(pages[page], key), opened ? key | OPENED : key, narrow);
    }

    /** Adds a lot that sorts after all the others. */
    void append(int instrument, int book, boolean opened, long quantity) {
        int page = pageCount - 1;
        store(page, ~end(pages[page]), key(instrument, book) | (opened ? OPENED : 0), quantity);
    }

    /** Finds the pages of many lots a step at a time each, so that the processor overlaps their waits for memory. */
    static final class PageSearch {
        private final Lots[] owners;
        private final long[] keys;
        private final int[] found;
        private final int[] spans;
        private final int[] unfinished;

        PageSearch(int most) {
            owners = new Lots[most];
            keys = new long[most];
            found = new int[most];
            spans = new int[most];
            unfinished = new int[most];
        }

        void set(int index, Lots lots, int instrument, int book) {
            owners[index] = lots;
            keys[index] = key(instrument, book);
            found[index] = 0;
            spans[index] = lots.pageCount;
            unfinished[index] = index;
        }

        void run(int count, long[][] pages) {
            for (int left = count; left > 0; ) {
                int kept = 0;
                for (int n = 0; n < left; n++) {
                    int i = unfinished[n];
                    found[i] = owners[i].narrowed(found[i], spans[i], keys[i]);
                    spans[i] -= spans[i] / 2;
                    unfinished[kept] = i;
                    kept += (1 - spans[i]) >>> 31;
                }
                left = kept;
            }
            for (int i = 0; i < count; i++) {
                pages[i] = owners[i].pages[found[i]];
            }
        }
    }

    BigInteger quantity(int instrument, int book) {
        long key = key(instrument, book);
        long[] page = pages[pageOf(key)];
        int at = find(page, key);
        return exact(instrument, book, at < 0 ? 0 : page[at + 1]);
    }

    BigInteger exact(int instrument, int book, long quantity) {
        return quantity == WIDE
                ? Objects.requireNonNull(Objects.requireNonNull(wideQuantities).get(key(instrument, book)))
                : BigInteger.valueOf(quantity);
    }

    void forEach(Visitor visitor) {
        visit(0, Long.MAX_VALUE, visitor);
    }

    /** Visits each instrument's sum over the books, which is {@link #WIDE} if adding them up passes a long. */
    void forEachNet(NetVisitor visitor) {
        int instrument = 0;
        long net = 0;
        for (int page = 0; page < pageCount; page++) {
            long[] lots = pages[page];
            for (int at = 1; at < end(lots); at += 2) {
                if (lots[at] >>> 32 != instrument) {
                    visitor.position(instrument, net);
                    instrument = (int) (lots[at] >>> 32);
                    net = 0;
                }
                net = isWideSum(net, lots[at + 1]) ? WIDE : net + lots[at + 1];
            }
        }
        visitor.position(instrument, net);
    }

    /** Those that are not zero. */
    List<Lot> all() {
        return between(0, Long.MAX_VALUE);
    }

    /** Those of one instrument that are not zero. */
    List<Lot> of(int instrument) {
        return between(key(instrument, 0), key(instrument, Integer.MAX_VALUE) | OPENED);
    }

    /** Those of some instruments that are not zero. {@code first} is the lowest of them. */
    List<Lot> among(BitSet instruments, int first) {
        List<Lot> found = new ArrayList<>(0);
        visit(key(first, 0), key(instruments.length(), 0) - 1, (instrument, book, _, quantity) -> {
            if (quantity != 0 && instruments.get(instrument)) {
                found.add(new Lot(instrument, book, exact(instrument, book, quantity)));
            }
        });
        return found;
    }

    private List<Lot> between(long firstKey, long lastKey) {
        List<Lot> found = new ArrayList<>();
        visit(firstKey, lastKey, (instrument, book, _, quantity) -> {
            if (quantity != 0) {
                found.add(new Lot(instrument, book, exact(instrument, book, quantity)));
            }
        });
        return found;
    }

    private void visit(long firstKey, long lastKey, Visitor visitor) {
        int page = pageOf(firstKey);
        int found = find(pages[page], firstKey);
        for (int at = found < 0 ? ~found : found; page < pageCount; page++, at = 1) {
            long[] lots = pages[page];
            for (int end = end(lots); at < end; at += 2) {
                long key = lots[at];
                if (key > lastKey) {
                    return;
                }
                visitor.lot((int) (key >>> 32), (int) key >>> 1, (key & OPENED) != 0, lots[at + 1]);
            }
        }
    }

    private static boolean isWideSum(long a, long b) {
        long sum = a + b;
        return a == WIDE || b == WIDE || sum == WIDE || ((a ^ sum) & (b ^ sum)) < 0;
    }

    private static long key(int instrument, int book) {
        return (long) instrument << 32 | (long) book << 1;
    }

    private static int end(long[] page) {
        return 1 + 2 * (int) page[0];
    }

    private int pageOf(long key) {

        int page = 0;
        for (int span = pageCount; span > 1; span -= span / 2) {
            page = narrowed(page, span, key);
        }
        return page;
    }

    /** With no branch to guess wrong, the processor can run ahead to the next fill's search. */
    private int narrowed(int page, int span, long key) {
        return page + ((span / 2) & (int) ~((key - floors[page + span / 2]) >> 63));
    }

    /** The key's index, or the complement of where it would go. A straight scan lets the memory be read ahead. */
    private static int find(long[] page, long key) {
        int end = end(page);
        int at = 1;
        while (at < end && page[at] < key) {
            at += 2;
        }
        return at < end && (page[at] & ~OPENED) == key ? at : ~at;
    }

    private long[] toChange(int page) {
        long[] lots = pages[page];
        if (thaws != freezes && lots[0] >>> 32 != freezes) {
            lots = pages[page] = lots.clone();
            lots[0] = (long) freezes << 32 | (int) lots[0];
        }
        return lots;
    }

    private void store(int page, int at, long key, long quantity) {
        if (at >= 0) {
            long[] lots = toChange(page);
            lots[at] |= key;
            lots[at + 1] = quantity;
            if (quantity == 0 && (lots[at] & OPENED) == 0) {
                remove(page, at);
            }
        } else if (quantity != 0 || (key & OPENED) != 0) {
            insert(page, ~at, key, quantity);
        }
    }

    private void insert(int page, int at, long key, long quantity) {
        long[] lots = toChange(page);
        int end = end(lots);
        if ((int) lots[0] == PAGE_LOTS) {
            // A run of ascending keys leaves full pages behind it.
            int cut = at == end && page == pageCount - 1 ? end : 1 + PAGE_LOTS;
            split(page, cut, cut == end ? key : lots[cut]);
            int target = pageOf(key & ~OPENED);
            insert(target, target == page ? at : at - cut + 1, key, quantity);
            return;
        }
        if (end == lots.length) {
            lots = pages[page] = Arrays.copyOf(lots, Math.min(end + 16, 1 + 2 * PAGE_LOTS));
        }
        System.arraycopy(lots, at, lots, at + 2, end - at);
        lots[at] = key;
        lots[at + 1] = quantity;
        lots[0]++;
        size++;
    }

    private void split(int page, int cut, long firstUpperKey) {
        long[] lots = pages[page];
        long[] upper = Arrays.copyOfRange(lots, cut - 1, end(lots));
        upper[0] = upper.length / 2;
        pages[page] = Arrays.copyOf(lots, cut);
        pages[page][0] = cut / 2;
        if (pageCount == pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageCount);
            floors = Arrays.copyOf(floors, 2 * pageCount);
        }
        System.arraycopy(pages, page + 1, pages, page + 2, pageCount - page - 1);
        System.arraycopy(floors, page + 1, floors, page + 2, pageCount - page - 1);
        pages[page + 1] = upper;
        floors[page + 1] = firstUpperKey & ~OPENED;
        pageCount++;
    }

    private void remove(int page, int at) {
        long[] lots = pages[page];
        System.arraycopy(lots, at + 2, lots, at, end(lots) - at - 2);
        lots[0]--;
        size--;
        if ((int) lots[0] == 0 && pageCount > 1) {
            pageCount--;
            System.arraycopy(pages, page + 1, pages, page, pageCount - page);
            System.arraycopy(floors, page + 1, floors, page, pageCount - page);
        }
    }
}
