package org.shortfall.cli.csv;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.LongHashSet;
import org.shortfall.model.Execution;
import org.shortfall.model.OpeningPosition;

/**
 * Finds rows that repeat a key with other content, or a position at all, in 8 bytes a row. One pass collects the keys' hashes; only if some
 * repeat is the file read again, to compare those rows. A very large file takes its keys a share at a time.
 */
final class RepeatedKeys {
    /** Hashes are dealt by their top bits, so that each bucket can be compared within the processor's cache. */
    private static final int BUCKET_BITS = 8;

    private static final int BUCKETS = 1 << BUCKET_BITS;

    private final int share;
    private final int shares;
    private final long[][] hashes = new long[BUCKETS][16];
    private final int[] counts = new int[BUCKETS];

    RepeatedKeys(int share, int shares) {
        this.share = share;
        this.shares = shares;
    }

    void add(RowKey key) {
        long hash = key.wideHash();
        if (Math.floorMod(hash, shares) == share) {
            int bucket = (int) (hash >>> (Long.SIZE - BUCKET_BITS));
            int count = counts[bucket]++;
            if (count == hashes[bucket].length) {
                hashes[bucket] = Arrays.copyOf(hashes[bucket], count + count / 2);
            }
            hashes[bucket][count] = hash;
        }
    }

    /** Call it once, after every row was added to one of the parts. */
    static void report(List<RepeatedKeys> parts, InputFile file, BadRows badRows) {
        long[] repeated = repeatedHashes(parts);
        if (repeated.length == 0) {
            return;
        }
        int[] firstLines = new int[repeated.length];
        int[] keyChecks = new int[repeated.length];
        long[] contents = new long[repeated.length];
        file.forEach(
                (input, line) -> {
                    RowKey key = file.keyOf(input);
                    int i = Arrays.binarySearch(repeated, key.wideHash());
                    if (i >= 0 && firstLines[i] == 0) {
                        firstLines[i] = line;
                        keyChecks[i] = key.hashCode();
                        contents[i] = RowKey.contentHash(input);
                    } else if (i >= 0 && keyChecks[i] == key.hashCode() && input instanceof OpeningPosition) {
                        badRows.add(
                                line,
                                "it has the same %s as line %d: add up lots, or give them different books"
                                        .formatted(key.columns(), firstLines[i]));
                    } else if (i >= 0 && keyChecks[i] == key.hashCode() && contents[i] != RowKey.contentHash(input)) {
                        badRows.add(
                                line,
                                "it has the same %s as line %d, but other content%s"
                                        .formatted(
                                                key.columns(),
                                                firstLines[i],
                                                input instanceof Execution && !file.legsShareIds()
                                                        ? ": for a spread's legs, give --legs-share-ids"
                                                        : ""));
                    }
                },
                new BadRows());
    }

    private static long[] repeatedHashes(List<RepeatedKeys> parts) {
        return IntStream.range(0, BUCKETS)
                .parallel()
                .boxed()
                .flatMapToLong(bucket -> repeatedIn(parts, bucket))
                .sorted()
                .toArray();
    }

    private static LongStream repeatedIn(List<RepeatedKeys> parts, int bucket) {
        LongHashSet seen = new LongHashSet(
                2 * parts.stream().mapToInt(part -> part.counts[bucket]).sum());
        LongHashSet repeated = new LongHashSet();
        for (RepeatedKeys part : parts) {
            for (int i = 0; i < part.counts[bucket]; i++) {
                if (!seen.add(part.hashes[bucket][i])) {
                    repeated.add(part.hashes[bucket][i]);
                }
            }
            part.hashes[bucket] = new long[0];
        }
        return repeated.stream().mapToLong(Long::longValue);
    }
}
