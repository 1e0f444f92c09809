package org.shortfall.storage.identities;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.Disk;
import org.shortfall.storage.DiskFile;
import org.shortfall.storage.PendingFile;

/**
 * A sealed segment on disk: the format's version, and then each page with its checksum. The name says what it holds, so it
 * is the same file at every node, and one from another history is never taken for it.
 */
public record SegmentFile(long log, int number, long digest) {
    private static final int FORMAT = 1;
    private static final int STRIDE = Page.BYTES + Integer.BYTES;
    private static final int PAGES_PER_WRITE = 16;
    private static final Pattern NAME = Pattern.compile("reports-(-?\\d{1,18})-(\\d{1,9})-([0-9a-f]{16})");

    public static Optional<SegmentFile> ofName(String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches()
                ? Optional.of(new SegmentFile(
                        Long.parseLong(parts.group(1)),
                        Integer.parseInt(parts.group(2)),
                        HexFormat.fromHexDigitsToLong(parts.group(3))))
                : Optional.empty();
    }

    /** The names of a folder's segments. */
    public static List<String> namesIn(Disk disk) {
        return disk.list().stream().filter(name -> NAME.matcher(name).matches()).toList();
    }

    public String name() {
        return "reports-" + log + "-" + number + "-" + HexFormat.of().toHexDigits(digest);
    }

    /** Throws {@link DamagedFileException} unless the file is this segment, whole. */
    public void verify(DiskFile file) {
        var _ = readPages(file);
    }

    void write(HeapSegment segment, Disk disk) {
        try (PendingFile file = new PendingFile(disk, name())) {
            ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + PAGES_PER_WRITE * STRIDE)
                    .putInt(FORMAT);
            for (int page = 0; page < segment.checksums.length; page++) {
                out.put(segment.bytes, page * Page.BYTES, Page.BYTES)
                        .putInt(Hashing.placed(segment.checksums[page], digest, page));
                if (out.remaining() < STRIDE || page == segment.checksums.length - 1) {
                    file.append(out.flip());
                    out.clear();
                }
            }
            file.publish();
        }
    }

    HeapSegment read(DiskFile file, KeyHash keyHash) {
        HeapSegment segment = readPages(file);
        byte[] bytes = segment.bytes;
        for (int from = 0; from < bytes.length; from += Page.BYTES) {
            Page.forEachRecord(
                    bytes,
                    from,
                    from + Page.BYTES,
                    at -> segment.addRow(at, keyHash.of(bytes, at + Page.HEADER_BYTES, Page.keyEnd(bytes, at))));
        }
        return segment;
    }

    /** Reads a page into the start of a {@link #newPageBuffer}, and returns its checksum. */
    int readPage(DiskFile file, int page, byte[] buffer) {
        ByteBuffer into = ByteBuffer.wrap(buffer);
        file.read(Integer.BYTES + (long) page * STRIDE, into);
        int checksum = Hashing.checksum(into.slice(0, Page.BYTES));
        if (into.hasRemaining() || into.getInt(Page.BYTES) != Hashing.placed(checksum, digest, page)) {
            throw damaged();
        }
        return checksum;
    }

    static byte[] newPageBuffer() {
        return new byte[STRIDE];
    }

    private HeapSegment readPages(DiskFile file) {
        ByteBuffer format = ByteBuffer.allocate(Integer.BYTES);
        file.read(0, format);
        int pages = (int) Math.min(file.size() / STRIDE, IdentityStore.SEGMENT_PAGES);
        HeapSegment segment = new HeapSegment(number, pages, pages * Page.BYTES, 0);
        byte[] buffer = newPageBuffer();
        for (int page = 0; page < pages; page++) {
            segment.checksums[page] = readPage(file, page, buffer);
            System.arraycopy(buffer, 0, segment.bytes, page * Page.BYTES, Page.BYTES);
        }
        if (format.getInt(0) != FORMAT || segment.digest() != digest) {
            throw damaged();
        }
        return segment;
    }

    private DamagedFileException damaged() {
        return new DamagedFileException(name() + " in the fill index is damaged");
    }
}
