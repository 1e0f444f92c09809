package org.shortfall.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * A long run of bytes that grows at one end and is dropped at the other. Its pages are used again, so a log that is
 * kept for many seconds gives the collector nothing to copy.
 */
final class PayloadStore {
    private final int pageBytes;
    private final long mostSparePages;
    private final List<byte[]> pages = new ArrayList<>();
    private final ArrayDeque<byte[]> spares = new ArrayDeque<>();
    private long firstPage;

    PayloadStore(int pageBytes, long mostSpareBytes) {
        this.pageBytes = pageBytes;
        this.mostSparePages = mostSpareBytes / pageBytes;
    }

    /** The offset must not be beyond what has been written. */
    void write(long offset, byte[] bytes) {
        for (int done = 0; done < bytes.length; ) {
            if (pageOf(offset + done) == pages.size()) {
                pages.add(spares.isEmpty() ? new byte[pageBytes] : spares.pop());
            }
            int start = (int) ((offset + done) % pageBytes);
            int length = Math.min(bytes.length - done, pageBytes - start);
            System.arraycopy(bytes, done, pages.get(pageOf(offset + done)), start, length);
            done += length;
        }
    }

    byte[] read(long offset, long endOffset) {
        byte[] bytes = new byte[Math.toIntExact(endOffset - offset)];
        for (int done = 0; done < bytes.length; ) {
            int start = (int) ((offset + done) % pageBytes);
            int length = Math.min(bytes.length - done, pageBytes - start);
            System.arraycopy(pages.get(pageOf(offset + done)), start, bytes, done, length);
            done += length;
        }
        return bytes;
    }

    void dropBefore(long offset) {
        for (; pageOf(offset) > 0; firstPage++) {
            byte[] page = pages.removeFirst();
            if (spares.size() < mostSparePages) {
                spares.push(page);
            }
        }
    }

    private int pageOf(long offset) {
        return (int) (offset / pageBytes - firstPage);
    }
}
