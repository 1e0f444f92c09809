package org.shortfall.ledger.actions;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Pages;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.QuantityCode;

/**
 * The latest fills, so that a split which arrives after its effective time can tell which of them were already in the
 * new shares. Of older fills it keeps only each instrument's latest time.
 */
public final class RecentFills implements Section {
    public static final int KEPT = 1 << 19;

    private static final int PAGE_FILLS = 1 << 10;
    private static final int WIDTH = 6;
    private static final int INSTRUMENT = 2;
    private static final int TIME = 5;

    /** A fill dated further past the shard's time than this is misdated, and must not block splits for ever. */
    private static final long CREDIBLE_LEAD_NS = 60_000_000_000L;

    private static final int RING_PAGES = KEPT / PAGE_FILLS + 1;
    private static final int FORGOTTEN_PAGE_BITS = 10;
    private static final int FORGOTTEN_IN_PAGE = 1 << FORGOTTEN_PAGE_BITS;

    /** The full pages, and after them the one being written. */
    private final Pages ring = new Pages(WIDTH * PAGE_FILLS);

    private final Pages forgottenUntilNs = new Pages(FORGOTTEN_IN_PAGE);
    private final IntPredicate isOwnAccount;

    /** Not replicated: it follows from the ring. */
    private @Nullable FillChains chains;

    private long pagesTurned;
    private int fullPages;
    private int page;
    private int end;

    public record Trade(int account, int book, int instrument, long millionths, long price, long timeNs) {}

    /** A fork leaves other shards' fills in the ring, and {@link #since} passes over them. */
    public RecentFills(IntPredicate isOwnAccount) {
        this.isOwnAccount = isOwnAccount;
    }

    public void add(int account, int book, int instrument, long millionths, long price, long timeNs, long nowNs) {
        long[] rows = ring.write(page);
        rows[end] = account;
        rows[end + 1] = book;
        rows[end + INSTRUMENT] = instrument;
        rows[end + 3] = QuantityCode.of(millionths);
        rows[end + 4] = price;
        rows[end + TIME] = timeNs;
        end += WIDTH;
        if (end == rows.length) {
            turnPage(nowNs + CREDIBLE_LEAD_NS);
        }
    }

    private void turnPage(long limitNs) {
        page = (int) (++pagesTurned % RING_PAGES);
        end = 0;
        if (fullPages < RING_PAGES - 1) {
            fullPages++;
            return;
        }
        long[] oldest = ring.read(page);
        for (int at = 0; at < oldest.length; at += WIDTH) {
            noteForgotten((int) oldest[at + INSTRUMENT], Math.min(oldest[at + TIME], limitNs));
        }
    }

    private void noteForgotten(int instrument, long timeNs) {
        long[] timesNs = forgottenUntilNs.write(instrument >>> FORGOTTEN_PAGE_BITS);
        int at = instrument & (FORGOTTEN_IN_PAGE - 1);
        timesNs[at] = Math.max(timesNs[at], timeNs);
    }

    /** The latest time of an instrument's fills that are no longer kept, or 0. */
    public long forgottenUntilNs(int instrument) {
        return timeNs(forgottenUntilNs, instrument);
    }

    private static long timeNs(Pages forgotten, int instrument) {
        return forgotten.read(instrument >>> FORGOTTEN_PAGE_BITS)[instrument & (FORGOTTEN_IN_PAGE - 1)];
    }

    /** The latest time of any fill that is no longer kept, or 0. */
    public long forgottenUntilNs() {
        return IntStream.range(0, forgottenUntilNs.count() * FORGOTTEN_IN_PAGE)
                .mapToLong(this::forgottenUntilNs)
                .max()
                .orElse(0);
    }

    /** These instruments' fills that are dated at this time or later, oldest first. */
    public List<Trade> since(long timeNs, BitSet instruments) {
        FillChains linked = linked();
        LongStream.Builder found = LongStream.builder();
        instruments.stream()
                .forEach(instrument -> linked.forEach(instrument, oldest(), fill -> {
                    if (pageOf(fill)[rowOf(fill) + TIME] >= timeNs
                            && isOwnAccount.test((int) pageOf(fill)[rowOf(fill)])) {
                        found.add(fill);
                    }
                }));
        return found.build()
                .sorted()
                .mapToObj(fill -> trade(pageOf(fill), rowOf(fill)))
                .toList();
    }

    private FillChains linked() {
        if (chains == null) {
            chains = new FillChains(RING_PAGES * PAGE_FILLS);
        }
        chains.extend(
                oldest(), pagesTurned * PAGE_FILLS + end / WIDTH, fill -> (int) pageOf(fill)[rowOf(fill) + INSTRUMENT]);
        return chains;
    }

    /** The number of the oldest fill that is kept. */
    private long oldest() {
        return (pagesTurned - fullPages) * PAGE_FILLS;
    }

    private long[] pageOf(long fill) {
        return ring.read(pageIndex(fill));
    }

    private static int pageIndex(long fill) {
        return (int) (fill / PAGE_FILLS % RING_PAGES);
    }

    private static int rowOf(long fill) {
        return (int) (fill % PAGE_FILLS) * WIDTH;
    }

    private static Trade trade(long[] rows, int at) {
        return new Trade(
                (int) rows[at],
                (int) rows[at + 1],
                (int) rows[at + INSTRUMENT],
                QuantityCode.millionths(rows[at + 3]),
                rows[at + 4],
                rows[at + TIME]);
    }

    /** Copies the fills dated after a time, for any thread to go through later. */
    public Consumer<Consumer<Trade>> copyAfter(long timeNs) {
        List<long[]> copies = timeNs == Long.MAX_VALUE
                ? List.of()
                : pages().stream()
                        .filter(rows -> anyAfter(rows, timeNs))
                        .map(long[]::clone)
                        .toList();
        return visitor -> forEachAfter(copies, timeNs, visitor);
    }

    private static boolean anyAfter(long[] rows, long timeNs) {
        for (int at = TIME; at < rows.length; at += WIDTH) {
            if (rows[at] > timeNs) {
                return true;
            }
        }
        return false;
    }

    private static void forEachAfter(List<long[]> pages, long timeNs, Consumer<Trade> visitor) {
        for (long[] rows : pages) {
            for (int at = 0; at < rows.length; at += WIDTH) {
                if (rows[at + TIME] > timeNs) {
                    visitor.accept(trade(rows, at));
                }
            }
        }
    }

    /** Oldest first. They hold until the next fill, or while the ring is lent. */
    private List<long[]> pages() {
        List<long[]> pages = new ArrayList<>();
        for (int age = fullPages; age > 0; age--) {
            pages.add(ring.read(Math.floorMod(page - age, RING_PAGES)));
        }
        pages.add(Arrays.copyOf(ring.read(page), end));
        return pages;
    }

    /** An item is a page of fills or an instrument's forgotten time, and its first byte says which. */
    @Override
    public Items freeze() {
        ring.lend();
        List<long[]> pages = pages();
        Pages forgotten = forgottenUntilNs.lend();
        return new Items(
                pages.size() + forgotten.count() * FORGOTTEN_IN_PAGE,
                (out, index) -> {
                    int instrument = index - pages.size();
                    if (instrument < 0) {
                        write(pages.get(index), out.bool(true));
                    } else if (timeNs(forgotten, instrument) != 0) {
                        out.bool(false).varint(instrument).i64(timeNs(forgotten, instrument));
                    }
                },
                () -> {
                    ring.endLoan();
                    forgottenUntilNs.endLoan();
                });
    }

    private static void write(long[] rows, ByteWriter out) {
        long[] column = new long[rows.length / WIDTH];
        out.varint(column.length);
        for (int field = 0; field < WIDTH && column.length > 0; field++) {
            for (int row = 0; row < column.length; row++) {
                column[row] = rows[row * WIDTH + field];
            }
            out.column(column, column.length);
        }
    }

    @Override
    public void restore(ByteReader item) {
        if (item.bool()) {
            readPage(item);
        } else {
            noteForgotten((int) item.varint(), item.i64());
        }
    }

    private void readPage(ByteReader in) {
        long[] rows = ring.write(page);
        long[] column = new long[in.count("fills in a page", PAGE_FILLS)];
        for (int field = 0; field < WIDTH && column.length > 0; field++) {
            in.column(column, column.length);
            for (int row = 0; row < column.length; row++) {
                rows[row * WIDTH + field] = column[row];
            }
        }
        end = column.length * WIDTH;
        if (end == rows.length) {
            turnPage(Long.MAX_VALUE);
        }
    }

    /** Makes these instruments' fills trades of nothing, at no time. Returns the latest time that any of them had. */
    public long forget(BitSet instruments) {
        long latestNs =
                instruments.stream().mapToLong(this::forgottenUntilNs).max().orElse(0);
        for (int age = 0; age <= fullPages; age++) {
            int index = Math.floorMod(page - age, RING_PAGES);
            long[] rows = ring.read(index);
            for (int at = 0; at < (age == 0 ? end : rows.length); at += WIDTH) {
                if (instruments.get((int) rows[at + INSTRUMENT])) {
                    rows = ring.write(index);
                    latestNs = Math.max(latestNs, rows[at + TIME]);
                    rows[at + 3] = QuantityCode.of(0L);
                    rows[at + TIME] = 0;
                }
            }
        }
        return latestNs;
    }

    /** For an instrument that has been merged into another. */
    public void replaceInstrument(int from, int into) {
        FillChains linked = linked();
        linked.forEach(from, oldest(), fill -> ring.write(pageIndex(fill))[rowOf(fill) + INSTRUMENT] = into);
        linked.merge(from, into, oldest());
        noteForgotten(into, forgottenUntilNs(from));
    }
}
