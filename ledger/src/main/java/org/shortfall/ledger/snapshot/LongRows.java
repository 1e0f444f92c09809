package org.shortfall.ledger.snapshot;

import java.util.Arrays;
import org.shortfall.protocol.ByteReader;

/** A row of a few longs for each id, all zero at first, in {@link Pages}. A snapshot leaves out the rows that are blank. */
public final class LongRows {
    private static final int PAGE_BITS = 8;

    private final int width;
    private final Pages pages;

    public LongRows(int width) {
        this(width, new Pages(width << PAGE_BITS));
    }

    private LongRows(int width, Pages pages) {
        this.width = width;
        this.pages = pages;
    }

    /** The rows from this id on are blank. */
    public int end() {
        return pages.count() << PAGE_BITS;
    }

    public long get(int id, int field) {
        return pages.read(id >>> PAGE_BITS)[start(id) + field];
    }

    public void set(int id, int field, long value) {
        pageToWrite(id)[start(id) + field] = value;
    }

    /** To get several fields of a row, which is at {@link #start} in it. */
    public long[] pageToRead(int id) {
        return pages.read(id >>> PAGE_BITS);
    }

    /** To set several fields of a row, which is at {@link #start} in it. */
    public long[] pageToWrite(int id) {
        return pages.write(id >>> PAGE_BITS);
    }

    public void clear(int id) {
        Arrays.fill(pageToWrite(id), start(id), start(id) + width, 0);
    }

    /** A copy that any thread may read for as long as it likes. */
    public LongRows copy() {
        return new LongRows(width, pages.copy());
    }

    public Items freeze() {
        LongRows frozen = new LongRows(width, pages.lend());
        return new Items(
                frozen.end(),
                (out, id) -> {
                    if (!frozen.isBlank(id)) {
                        out.varint(id);
                        for (int field = 0; field < width; field++) {
                            out.signed(frozen.get(id, field));
                        }
                    }
                },
                pages::endLoan);
    }

    /** Returns the id of the row. */
    public int restore(ByteReader item) {
        int id = (int) item.varint();
        for (int field = 0; field < width; field++) {
            set(id, field, item.signed());
        }
        return id;
    }

    private boolean isBlank(int id) {
        for (int field = 0; field < width; field++) {
            if (get(id, field) != 0) {
                return false;
            }
        }
        return true;
    }

    public int start(int id) {
        return width * (id & ((1 << PAGE_BITS) - 1));
    }
}
