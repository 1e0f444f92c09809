package org.shortfall.ledger.actions;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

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

    private final Deque<long[]> fullPages = new ArrayDeque<>();
    private long[] page = new long[WIDTH * PAGE_FILLS];
    private int end;

    /** This many of the oldest pages may still be read by a snapshot. */
    private int frozenPages;

    private long[] forgottenUntilNs = new long[0];

    public record Trade(int account, int book, int instrument, long quantity, long price, long timeNs) {}

    public void add(int account, int book, int instrument, long quantity, long price, long timeNs, long nowNs) {
        long[] rows = page;
        rows[end] = account;
        rows[end + 1] = book;
        rows[end + INSTRUMENT] = instrument;
        rows[end + 3] = quantity;
        rows[end + 4] = price;
        rows[end + TIME] = timeNs;
        end += WIDTH;
        if (end == rows.length) {
            turnPage(
                    fullPages.size() < KEPT / PAGE_FILLS
                            ? new long[rows.length]
                            : forgetOldest(nowNs + CREDIBLE_LEAD_NS));
        }
    }

    private void turnPage(long[] next) {
        fullPages.add(page);
        page = next;
        end = 0;
    }

    /** Returns a page to write on. Pages live long enough to be promoted, so new ones would burden the collector. */
    private long[] forgetOldest(long limitNs) {
        long[] rows = fullPages.removeFirst();
        for (int at = 0; at < rows.length; at += WIDTH) {
            int instrument = (int) rows[at + INSTRUMENT];
            noteForgotten(instrument, Math.min(rows[at + TIME], limitNs));
        }
        if (frozenPages == 0) {
            return rows;
        }
        frozenPages--;
        return new long[rows.length];
    }

    private void noteForgotten(int instrument, long timeNs) {
        if (instrument >= forgottenUntilNs.length) {
            forgottenUntilNs = Arrays.copyOf(forgottenUntilNs, instrument + instrument / 4 + 16);
        }
        forgottenUntilNs[instrument] = Math.max(forgottenUntilNs[instrument], timeNs);
    }

    /** The latest time of an instrument's fills that are no longer kept, or 0. */
    public long forgottenUntilNs(int instrument) {
        return instrument < forgottenUntilNs.length ? forgottenUntilNs[instrument] : 0;
    }

    public List<Trade> since(long timeNs, IntPredicate instruments) {
        List<Trade> found = new ArrayList<>();
        for (long[] rows : pages()) {
            for (int at = 0; at < rows.length; at += WIDTH) {
                int instrument = (int) rows[at + INSTRUMENT];
                if (rows[at + TIME] >= timeNs && instruments.test(instrument)) {
                    found.add(new Trade(
                            (int) rows[at],
                            (int) rows[at + 1],
                            instrument,
                            rows[at + 3],
                            rows[at + 4],
                            rows[at + TIME]));
                }
            }
        }
        return found;
    }

    private List<long[]> pages() {
        List<long[]> pages = new ArrayList<>(fullPages);
        pages.add(Arrays.copyOf(page, end));
        return pages;
    }

    /** An item is a page of fills or an instrument's forgotten time, and its first byte says which. */
    @Override
    public Items freeze() {
        frozenPages = fullPages.size();
        List<long[]> pages = pages();
        long[] forgotten = forgottenUntilNs.clone();
        return new Items(pages.size() + forgotten.length, (out, index) -> {
            int instrument = index - pages.size();
            if (instrument < 0) {
                write(pages.get(index), out.bool(true));
            } else if (forgotten[instrument] != 0) {
                out.bool(false).varint(instrument).i64(forgotten[instrument]);
            }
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
        long[] column = new long[in.count("fills in a page", PAGE_FILLS)];
        for (int field = 0; field < WIDTH && column.length > 0; field++) {
            in.column(column, column.length);
            for (int row = 0; row < column.length; row++) {
                page[row * WIDTH + field] = column[row];
            }
        }
        end = column.length * WIDTH;
        if (end == page.length) {
            turnPage(new long[page.length]);
        }
    }
}
