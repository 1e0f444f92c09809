package org.shortfall.cli.csv;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.CashMovement;
import org.shortfall.model.Delivery;
import org.shortfall.model.Execution;
import org.shortfall.model.Input;
import org.shortfall.model.OpeningPosition;
import org.shortfall.model.Report;

/**
 * Finds rows that repeat another's key, in 8 bytes a row. One pass collects the keys' hashes; only if some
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
                    } else if (i >= 0 && keyChecks[i] == key.hashCode()) {
                        String fault = faultOfRepeat(input, contents[i] == RowKey.contentHash(input), file);
                        if (fault != null) {
                            badRows.add(
                                    line,
                                    "it has the same %s as line %d%s".formatted(key.columns(), firstLines[i], fault));
                        }
                    }
                },
                new BadRows());
    }

    /** Null if the row may be loaded beside the earlier one with its key. */
    private static @Nullable String faultOfRepeat(Input input, boolean isEqual, InputFile file) {
        if (input instanceof OpeningPosition) {
            return ": add up lots, or give them different books";
        } else if (!isEqual) {
            return input instanceof Execution && !file.legsShareIds()
                    ? ", but other content: for a spread's legs, give --legs-share-ids"
                    : ", but other content";
        }
        // A broker that cancels a trade and books it again may reuse its id. The cluster would count the two rows once.
        boolean movesAHolding = input instanceof Report || input instanceof CashMovement || input instanceof Delivery;
        return movesAHolding && !file.hasCopies()
                ? ", so only one of them would be booked: give it an id of its own, or give --rows-are-copies"
                : null;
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
