package org.shortfall.replica.index;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.identity.Lookup;
import org.shortfall.ledger.identity.OriginalCursor;
import org.shortfall.ledger.identity.Span;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.Original;
import org.shortfall.storage.Disk;
import org.shortfall.storage.DiskFile;

/** One finished file of the index. It is open only while it is read, and any trouble is a storage exception. */
final class IndexFile {
    private record Row(int source, long sequence, Original original) {}

    private final Disk disk;
    private final IndexFormat format;
    private final long sizeBytes;
    private final Bounds bounds;

    IndexFile(Disk disk, IndexFormat format) {
        this.disk = disk;
        this.format = format;
        try (DiskFile file = disk.open(format.name())) {
            sizeBytes = file.size();
            bounds = Bounds.read(new ByteReader(format.read(file::read, sizeBytes, IndexFormat.BOUNDS)));
        }
    }

    Span span() {
        return format.span();
    }

    IndexFormat format() {
        return format;
    }

    long sizeBytes() {
        return sizeBytes;
    }

    /** Fills in those originals that are still null and that this file has. Returns how many. */
    int find(List<Lookup> lookups, @Nullable Original[] originals) {
        if (nextCandidate(lookups, originals, 0) == originals.length) {
            return 0;
        }
        try (DiskFile file = disk.open(format.name())) {
            return find(file::read, lookups, originals);
        }
    }

    /** Reads the whole file at once, which a slow disk does far sooner than it reads thousands of buckets. */
    Copy copy() {
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(sizeBytes));
        try (DiskFile file = disk.open(format.name())) {
            file.read(0, bytes);
        }
        return new Copy(bytes.flip());
    }

    /** The file's bytes, in memory. */
    final class Copy {
        private final ByteBuffer bytes;

        private Copy(ByteBuffer bytes) {
            this.bytes = bytes;
        }

        boolean isOf(IndexFile file) {
            return IndexFile.this.equals(file);
        }

        /** Null for each that the file lacks. */
        List<@Nullable Original> find(List<Lookup> lookups) {
            @Nullable Original[] originals = new Original[lookups.size()];
            IndexFile.this.find(this::read, lookups, originals);
            return Arrays.asList(originals);
        }

        void verify() {
            for (int part = 0; part < format.parts(); part++) {
                format.read(this::read, sizeBytes, part);
            }
        }

        private void read(long offset, ByteBuffer into) {
            int from = (int) Math.min(offset, bytes.limit());
            into.put(bytes.slice(from, Math.min(into.remaining(), bytes.limit() - from)));
        }
    }

    private int find(BiConsumer<Long, ByteBuffer> file, List<Lookup> lookups, @Nullable Original[] originals) {
        int found = 0;
        Map<Integer, List<Row>> buckets = new HashMap<>();
        for (int i = nextCandidate(lookups, originals, 0);
                i < originals.length;
                i = nextCandidate(lookups, originals, i + 1)) {
            Lookup lookup = lookups.get(i);
            List<Row> rows = buckets.computeIfAbsent(
                    format.bucketOf(lookup.source(), lookup.sequence()),
                    bucket -> decode(format.read(file, sizeBytes, bucket)));
            originals[i] = search(rows, lookup);
            found += originals[i] == null ? 0 : 1;
        }
        return found;
    }

    private int nextCandidate(List<Lookup> lookups, @Nullable Original[] originals, int from) {
        int i = from;
        while (i < originals.length
                && (originals[i] != null
                        || !bounds.mayInclude(
                                lookups.get(i).source(), lookups.get(i).sequence()))) {
            i++;
        }
        return i;
    }

    private static List<Row> decode(byte[] bucket) {
        List<Row> rows = new ArrayList<>();
        ByteReader in = new ByteReader(bucket);
        for (OriginalCursor cursor = new OriginalCursor(); cursor.read(in); ) {
            rows.add(new Row(cursor.source(), cursor.sequence(), cursor.original()));
        }
        return rows;
    }

    private static @Nullable Original search(List<Row> rows, Lookup lookup) {
        for (Row row : rows) {
            if (row.sequence == lookup.sequence() && row.source == lookup.source()) {
                return row.original;
            }
        }
        return null;
    }
}
