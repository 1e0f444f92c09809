package org.shortfall.ledger.identity;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/** The numbers that this shard has lately saved, each with its account, and counted in the order of their saving. */
public final class NumberLog implements Section {
    private static final int PAGE_ROWS = 4096;

    /** About a megabyte, and far more than is on its way between shards that keep up. */
    private static final int BACKLOG_PAGES = 64;

    public interface Visitor {
        /** Returns whether to go on. */
        boolean visit(long ordinal, int source, long number, int account);
    }

    /** Rows with consecutive ordinals. Each is given by how it differs from the one before. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Page(long first, long end, byte[] rows) {
        boolean visit(long from, Visitor visitor) {
            ByteReader in = new ByteReader(rows);
            int source = 0;
            long number = 0;
            for (long ordinal = first; ordinal < end; ordinal++) {
                long accountAndChange = in.varint();
                source = (accountAndChange & 1) == 0 ? source : (int) in.varint();
                number += in.signed();
                if (ordinal >= from && !visitor.visit(ordinal, source, number, (int) (accountAndChange >>> 1))) {
                    return false;
                }
            }
            return true;
        }
    }

    private final Deque<Page> full = new ArrayDeque<>();
    private final ByteWriter open = new ByteWriter();
    private long openFirst;
    private long end;
    private int lastSource;
    private long lastNumber;
    private long start;
    private long mostRows;
    private volatile long backlogFrom = -1;

    public long end() {
        return end;
    }

    /** Whether it keeps a backlog of rows from this ordinal on. Any thread may ask. */
    public boolean hasBacklogFrom(long ordinal) {
        return ordinal <= backlogFrom;
    }

    private void noteBacklog() {
        backlogFrom = full.reversed().stream()
                .skip(BACKLOG_PAGES - 1)
                .mapToLong(Page::first)
                .findFirst()
                .orElse(-1);
    }

    /** From now on it drops its oldest rows past about so many. It takes none while that is zero. The caller restores it. */
    public void keepAtMost(long rows) {
        mostRows = rows;
    }

    void add(int source, long number, int account) {
        if (mostRows > 0) {
            append(source, number, account);
            if (end - openFirst == PAGE_ROWS) {
                seal();
                dropBefore(end - Math.min(end, mostRows));
            }
        }
    }

    private void append(int source, long number, int account) {
        open.varint((long) account << 1 | (source == lastSource ? 0 : 1));
        if (source != lastSource) {
            open.varint(source);
        }
        open.signed(number - lastNumber);
        lastSource = source;
        lastNumber = number;
        end++;
    }

    /** Leaves the ordinals up to this one unused. */
    public void skipTo(long ordinal) {
        seal();
        end = Math.max(end, ordinal);
        openFirst = end;
    }

    public void dropBefore(long ordinal) {
        start = Math.clamp(ordinal, start, end);
        if (start == end) {
            seal();
        }
        while (!full.isEmpty() && full.getFirst().end <= start) {
            full.removeFirst();
        }
        noteBacklog();
    }

    /** Oldest first. Returns whether the visitor saw them all. */
    public boolean forEachFrom(long ordinal, Visitor visitor) {
        long from = Math.max(start, ordinal);
        Deque<Page> wanted = new ArrayDeque<>(List.of(openPage()));
        full.reversed().stream().takeWhile(page -> page.end > from).forEachOrdered(wanted::addFirst);
        return wanted.stream().allMatch(page -> page.visit(from, visitor));
    }

    private void seal() {
        if (end > openFirst) {
            full.add(openPage());
            noteBacklog();
        }
        open.clear();
        openFirst = end;
        lastSource = 0;
        lastNumber = 0;
    }

    private Page openPage() {
        return new Page(openFirst, end, open.toArray());
    }

    /** The last item is the page that is not full, which may be empty. */
    @Override
    public Items freeze() {
        List<Page> pages = new ArrayList<>(full);
        if (end > 0) {
            pages.add(openPage());
        }
        long frozenStart = start;
        return Items.of(
                pages,
                (page, out) -> out.varint(frozenStart)
                        .varint(page.first)
                        .varint(page.end)
                        .bytes(page.rows));
    }

    @Override
    public void restore(ByteReader item) {
        start = item.varint();
        Page page = new Page(item.varint(), item.varint(), item.bytes());
        skipTo(page.first);
        var _ = page.visit(0, (_, source, number, account) -> {
            append(source, number, account);
            return true;
        });
    }
}
