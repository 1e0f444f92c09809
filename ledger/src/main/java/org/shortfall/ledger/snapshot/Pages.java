package org.shortfall.ledger.snapshot;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Longs in equal pages, all zero at first. A copy shares each page until it is next written, so copying costs next to
 * nothing. Pages that a snapshot has finished with are used again: new ones would outlive a collection, and lengthen it.
 */
public final class Pages {
    private static final byte KEPT_BY_COPY = 0;
    private static final byte LENT = 1;
    private static final byte OWN = 2;

    private final long[] blank;
    private long[][] pages = new long[0][];
    private byte[] holders = new byte[0];
    private final List<long[]> onlyLent = new ArrayList<>();

    /** These only save work, so a collection of the old generation may take them. A young collection leaves them. */
    private final List<WeakReference<long[]>> spare = new ArrayList<>();

    private int loans;

    // How many pages were copied during the present loan, and during each of the two before it.
    private int copies;
    private int lastCopies = Integer.MAX_VALUE;
    private int earlierCopies = Integer.MAX_VALUE;

    public Pages(int pageLongs) {
        this(new long[pageLongs]);
    }

    private Pages(long[] blank) {
        this.blank = blank;
    }

    /** All later pages are blank. */
    public int count() {
        return pages.length;
    }

    /** Not to be changed. It is the page's present content only until {@link #write} is next called for it. */
    public long[] read(int page) {
        return page < pages.length ? pages[page] : blank;
    }

    /** May be changed until the next copy or loan. */
    public long[] write(int page) {
        if (page >= holders.length || holders[page] != OWN) {
            own(page);
        }
        return pages[page];
    }

    /** A copy that any thread may read for as long as it likes. */
    public Pages copy() {
        Arrays.fill(holders, KEPT_BY_COPY);
        return shared();
    }

    /** A copy that may be read until {@link #endLoan}. */
    public Pages lend() {
        for (int page = 0; page < holders.length; page++) {
            holders[page] = holders[page] == OWN ? LENT : holders[page];
        }
        loans++;
        return shared();
    }

    /** Call once for each {@link #lend}. */
    public void endLoan() {
        if (--loans == 0) {
            // It keeps only as many as each of the last three loans needed, so one slow snapshot leaves nothing behind.
            int kept = Math.min(onlyLent.size(), Math.min(lastCopies, earlierCopies));
            earlierCopies = lastCopies;
            lastCopies = copies;
            copies = 0;
            spare.clear();
            onlyLent.subList(0, kept).forEach(page -> spare.add(new WeakReference<>(page)));
            onlyLent.clear();
        }
    }

    private Pages shared() {
        Pages copy = new Pages(blank);
        copy.pages = pages.clone();
        copy.holders = new byte[pages.length];
        return copy;
    }

    private long[] unusedPage() {
        while (!spare.isEmpty()) {
            long[] page = spare.removeLast().get();
            if (page != null) {
                return page;
            }
        }
        return new long[blank.length];
    }

    private void own(int page) {
        if (page >= pages.length) {
            int oldLength = pages.length;
            pages = Arrays.copyOf(pages, page + page / 4 + 1);
            holders = Arrays.copyOf(holders, pages.length);
            Arrays.fill(pages, oldLength, pages.length, blank);
        }
        if (holders[page] == KEPT_BY_COPY || loans > 0) {
            copies += loans > 0 ? 1 : 0;
            long[] old = pages[page];
            pages[page] = unusedPage();
            System.arraycopy(old, 0, pages[page], 0, old.length);
            if (holders[page] == LENT) {
                onlyLent.add(old);
            }
        }
        holders[page] = OWN;
    }
}
