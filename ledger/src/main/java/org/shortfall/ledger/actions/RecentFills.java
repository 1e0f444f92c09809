package org.shortfall.ledger.actions;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Pages;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.model.TradeDays;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;
import org.shortfall.protocol.QuantityCode;

/**
 * The latest fills, so that a split which arrives after its effective time can tell which of them were already in the
 * new shares. Of older fills it keeps only each instrument's latest time and trade date. A fill that states its trade date is
 * given out at the time of its {@link Placement}.
 */
public final class RecentFills implements Section {
    public static final int KEPT = 1 << 19;

    private static final int PAGE_FILLS = 1 << 10;
    private static final int WIDTH = 6;

    // Where each column begins in a page. The upper half of a book's cell has the trade date.
    private static final int ACCOUNT = 0;
    private static final int BOOK = PAGE_FILLS;
    private static final int INSTRUMENT = 2 * PAGE_FILLS;
    private static final int QUANTITY = 3 * PAGE_FILLS;
    private static final int PRICE = 4 * PAGE_FILLS;
    private static final int TIME = 5 * PAGE_FILLS;

    /** A fill dated further past the shard's time than this is misdated, and must not block splits for ever. */
    private static final long CREDIBLE_LEAD_NS = 60_000_000_000L;

    /** The times of so many dropped pages are noted together, so that the table of them is fetched once, and not for each fill. */
    private static final int PAGES_NOTED_AT_ONCE = 64;

    private static final int RING_PAGES = KEPT / PAGE_FILLS + 1 + PAGES_NOTED_AT_ONCE;
    private static final int FORGOTTEN_PAGE_BITS = 10;
    private static final int FORGOTTEN_IN_PAGE = 1 << FORGOTTEN_PAGE_BITS;

    /** The dropped pages that are yet to be noted, the full ones that are kept, and the one being written. */
    private final Pages ring = new Pages(WIDTH * PAGE_FILLS);

    private final Pages forgottenUntilNs = new Pages(FORGOTTEN_IN_PAGE);

    /** Only fills that may have been made before their trade dates began count here. */
    private final Pages forgottenDays = new Pages(FORGOTTEN_IN_PAGE);

    private final IntPredicate isOwnAccount;
    private final Placement placement;

    /** For each dropped page that is yet to be noted, oldest first, the latest time that was credible when it was dropped. */
    private final LongArrayList droppedLimitsNs = new LongArrayList();

    /** Not replicated: it follows from the ring. */
    private @Nullable FillChains chains;

    private long pagesTurned;
    private int fullPages;
    private int page;
    private int end;

    public record Trade(int account, int book, int instrument, long millionths, long price, long timeNs) {}

    /** Where a fill's trade date puts it among the instrument's corporate actions. */
    public interface Placement {
        long placedNs(int instrument, long timeNs, long tradeDay);
    }

    public interface DatedFillVisitor {
        void visit(int account, int instrument, TradeTime time);
    }

    /** A fork leaves other shards' fills in the ring, and {@link #since} passes over them. */
    public RecentFills(IntPredicate isOwnAccount, Placement placement) {
        this.isOwnAccount = isOwnAccount;
        this.placement = placement;
    }

    /** The quantity is a {@link QuantityCode}. */
    public void add(
            int account, int book, int instrument, long quantity, long price, long timeNs, long tradeDay, long nowNs) {
        long[] cells = ring.write(page);
        int row = end++;
        cells[ACCOUNT + row] = account;
        cells[BOOK + row] = tradeDay << Integer.SIZE | book;
        cells[INSTRUMENT + row] = instrument;
        cells[QUANTITY + row] = quantity;
        cells[PRICE + row] = price;
        cells[TIME + row] = timeNs;
        if (end == PAGE_FILLS) {
            turnPage(nowNs + CREDIBLE_LEAD_NS);
        }
    }

    private void turnPage(long limitNs) {
        page = (int) (++pagesTurned % RING_PAGES);
        end = 0;
        if (fullPages < KEPT / PAGE_FILLS) {
            fullPages++;
            return;
        }
        droppedLimitsNs.addLong(limitNs);
        if (droppedLimitsNs.size() == PAGES_NOTED_AT_ONCE) {
            noteDroppedPages();
        }
    }

    /** Must come before any use of the forgotten times. */
    private void noteDroppedPages() {
        int count = droppedLimitsNs.size();
        for (int index = 0; index < count; index++) {
            long[] cells = ring.read(Math.floorMod(page - fullPages - count + index, RING_PAGES));
            long limitNs = droppedLimitsNs.getLong(index);
            for (int row = 0; row < PAGE_FILLS; row++) {
                raise(forgottenUntilNs, (int) cells[INSTRUMENT + row], Math.min(cells[TIME + row], limitNs));
                if (TradeDays.mayPrecede(cells[TIME + row], dayOf(cells, row))) {
                    raise(forgottenDays, (int) cells[INSTRUMENT + row], dayOf(cells, row));
                }
            }
        }
        droppedLimitsNs.clear();
    }

    private static void raise(Pages forgotten, int instrument, long value) {
        long[] values = forgotten.write(instrument >>> FORGOTTEN_PAGE_BITS);
        int at = instrument & (FORGOTTEN_IN_PAGE - 1);
        values[at] = Math.max(values[at], value);
    }

    private void noteForgotten(int instrument, long timeNs, long day) {
        raise(forgottenUntilNs, instrument, timeNs);
        if (day != TradeDays.NONE) {
            raise(forgottenDays, instrument, day);
        }
    }

    private static long dayOf(long[] cells, int row) {
        return cells[BOOK + row] >>> Integer.SIZE;
    }

    private long placedNs(long[] cells, int row) {
        long day = dayOf(cells, row);
        return day == TradeDays.NONE
                ? cells[TIME + row]
                : placement.placedNs((int) cells[INSTRUMENT + row], cells[TIME + row], day);
    }

    private TradeTime timeOf(long[] cells, int row) {
        return new TradeTime(cells[TIME + row], dayOf(cells, row), placedNs(cells, row));
    }

    /** The latest time of an instrument's fills that are no longer kept, or 0. */
    public long forgottenUntilNs(int instrument) {
        noteDroppedPages();
        long timeNs = valueOf(forgottenUntilNs, instrument);
        return Math.max(timeNs, placement.placedNs(instrument, timeNs, valueOf(forgottenDays, instrument)));
    }

    private static long valueOf(Pages forgotten, int instrument) {
        return forgotten.read(instrument >>> FORGOTTEN_PAGE_BITS)[instrument & (FORGOTTEN_IN_PAGE - 1)];
    }

    /** Whether every fill that is after a cut-off, by its time or by its trade date, is still kept. */
    public boolean hasAllAfter(long cutOffNs) {
        noteDroppedPages();
        long lastDay = TradeDays.endingAt(cutOffNs);
        return IntStream.range(0, forgottenUntilNs.count() * FORGOTTEN_IN_PAGE)
                .allMatch(id -> forgottenUntilNs(id) <= cutOffNs
                        && (lastDay == TradeDays.NONE || valueOf(forgottenDays, id) <= lastDay));
    }

    /** Visits these instruments' fills that state their trade dates. */
    public void forEachDated(BitSet instruments, DatedFillVisitor visitor) {
        FillChains linked = linked();
        instruments.stream()
                .forEach(instrument -> linked.forEach(instrument, oldest(), fill -> {
                    int account = (int) pageOf(fill)[rowOf(fill) + ACCOUNT];
                    if (dayOf(pageOf(fill), rowOf(fill)) != TradeDays.NONE && isOwnAccount.test(account)) {
                        visitor.visit(account, instrument, timeOf(pageOf(fill), rowOf(fill)));
                    }
                }));
    }

    /** These instruments' fills that are dated at this time or later, oldest first. */
    public List<Trade> since(long timeNs, BitSet instruments) {
        return between(timeNs, Long.MAX_VALUE, instruments);
    }

    /** The same, up to and including a time. */
    public List<Trade> between(long timeNs, long lastNs, BitSet instruments) {
        FillChains linked = linked();
        LongStream.Builder found = LongStream.builder();
        instruments.stream()
                .forEach(instrument -> linked.forEach(instrument, oldest(), fill -> {
                    long placedNs = placedNs(pageOf(fill), rowOf(fill));
                    if (placedNs >= timeNs
                            && placedNs <= lastNs
                            && isOwnAccount.test((int) pageOf(fill)[rowOf(fill) + ACCOUNT])) {
                        found.add(fill);
                    }
                }));
        return found.build()
                .sorted()
                .mapToObj(fill -> trade(pageOf(fill), rowOf(fill)))
                .toList();
    }

    /** The number that the next fill will get. A restore starts the numbers anew. */
    public long nextNumber() {
        return pagesTurned * PAGE_FILLS + end;
    }

    /** An account's kept fills from that number on, whatever their times. */
    public Stream<Trade> numberedFrom(long first, int account) {
        return LongStream.range(Math.max(first, oldest()), nextNumber())
                .filter(fill -> pageOf(fill)[rowOf(fill) + ACCOUNT] == account)
                .mapToObj(fill -> trade(pageOf(fill), rowOf(fill)));
    }

    private FillChains linked() {
        if (chains == null) {
            chains = new FillChains(RING_PAGES * PAGE_FILLS);
        }
        chains.extend(oldest(), nextNumber(), fill -> (int) pageOf(fill)[rowOf(fill) + INSTRUMENT]);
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
        return (int) (fill % PAGE_FILLS);
    }

    private Trade trade(long[] cells, int row) {
        return trade(cells, row, placedNs(cells, row));
    }

    private static Trade trade(long[] cells, int row, long placedNs) {
        return new Trade(
                (int) cells[ACCOUNT + row],
                (int) cells[BOOK + row],
                (int) cells[INSTRUMENT + row],
                QuantityCode.millionths(cells[QUANTITY + row]),
                cells[PRICE + row],
                placedNs);
    }

    /** Copies the fills that are after a cut-off, for any thread to go through later. */
    public Consumer<BiConsumer<Trade, TradeTime>> copyAfter(long cutOffNs) {
        List<PlacedPage> copies = cutOffNs == Long.MAX_VALUE
                ? List.of()
                : pages().stream()
                        .map(this::placed)
                        .filter(each -> each.rowsAfter(cutOffNs).findAny().isPresent())
                        .map(each -> new PlacedPage(each.cells.clone(), each.placedNs))
                        .toList();
        return visitor -> copies.forEach(each -> each.rowsAfter(cutOffNs)
                .forEach(row -> visitor.accept(trade(each.cells, row, each.placedNs[row]), each.timeOf(row))));
    }

    private PlacedPage placed(Page page) {
        long[] placedNs = new long[page.size];
        Arrays.setAll(placedNs, row -> placedNs(page.cells, row));
        return new PlacedPage(page.cells, placedNs);
    }

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record PlacedPage(long[] cells, long[] placedNs) {
        TradeTime timeOf(int row) {
            return new TradeTime(cells[TIME + row], dayOf(cells, row), placedNs[row]);
        }

        IntStream rowsAfter(long cutOffNs) {
            return IntStream.range(0, placedNs.length).filter(row -> timeOf(row).isAfter(cutOffNs));
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Page(long[] cells, int size) {
        void writeTo(ByteWriter out) {
            long[] column = new long[size];
            out.varint(size);
            for (int field = 0; field < WIDTH && size > 0; field++) {
                System.arraycopy(cells, field * PAGE_FILLS, column, 0, size);
                out.column(column, size);
            }
        }
    }

    /** Oldest first. They hold until the next fill, or while the ring is lent. */
    private List<Page> pages() {
        List<Page> pages = new ArrayList<>();
        for (int age = fullPages; age >= 0; age--) {
            pages.add(new Page(ring.read(Math.floorMod(page - age, RING_PAGES)), age == 0 ? end : PAGE_FILLS));
        }
        return pages;
    }

    /** An item is a page of fills or an instrument's forgotten time, and its first byte says which. */
    @Override
    public Items freeze() {
        noteDroppedPages();
        ring.lend();
        List<Page> pages = pages();
        Pages forgotten = forgottenUntilNs.lend();
        Pages days = forgottenDays.lend();
        return new Items(
                pages.size() + forgotten.count() * FORGOTTEN_IN_PAGE,
                (out, index) -> {
                    int instrument = index - pages.size();
                    if (instrument < 0) {
                        pages.get(index).writeTo(out.bool(true));
                    } else if (valueOf(forgotten, instrument) != 0 || valueOf(days, instrument) != TradeDays.NONE) {
                        out.bool(false).varint(instrument).i64(valueOf(forgotten, instrument));
                        if (valueOf(days, instrument) != TradeDays.NONE) {
                            out.varint(valueOf(days, instrument));
                        }
                    }
                },
                () -> {
                    ring.endLoan();
                    forgottenUntilNs.endLoan();
                    forgottenDays.endLoan();
                });
    }

    @Override
    public void restore(ByteReader item) {
        if (item.bool()) {
            readPage(item);
        } else {
            noteForgotten((int) item.varint(), item.i64(), item.remaining() > 0 ? item.varint() : TradeDays.NONE);
        }
    }

    private void readPage(ByteReader in) {
        long[] cells = ring.write(page);
        long[] column = new long[in.count("fills in a page", PAGE_FILLS)];
        for (int field = 0; field < WIDTH && column.length > 0; field++) {
            in.column(column, column.length);
            System.arraycopy(column, 0, cells, field * PAGE_FILLS, column.length);
        }
        end = column.length;
        if (end == PAGE_FILLS) {
            turnPage(Long.MAX_VALUE);
        }
    }

    /** Makes these instruments' fills trades of nothing, at no time. Returns the latest time that any of them had. */
    public long forget(BitSet instruments) {
        long latestNs =
                instruments.stream().mapToLong(this::forgottenUntilNs).max().orElse(0);
        for (int age = 0; age <= fullPages; age++) {
            int index = Math.floorMod(page - age, RING_PAGES);
            long[] cells = ring.read(index);
            for (int at = 0; at < (age == 0 ? end : PAGE_FILLS); at++) {
                if (instruments.get((int) cells[at + INSTRUMENT])) {
                    cells = ring.write(index);
                    latestNs = Math.max(latestNs, cells[at + TIME]);
                    cells[at + QUANTITY] = QuantityCode.of(0L);
                    cells[at + BOOK] = (int) cells[at + BOOK];
                    cells[at + TIME] = 0;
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
        noteForgotten(into, forgottenUntilNs(from), valueOf(forgottenDays, from));
    }
}
