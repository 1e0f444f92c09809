package org.shortfall.cli.csv;

import java.util.Arrays;
import org.shortfall.model.Input;

/**
 * Finds rows that repeat a key with other content, in 8 bytes a row. One pass collects the keys' hashes; only if some
 * repeat is the file read again, to compare those rows. A very large file takes its keys a share at a time.
 */
final class RepeatedKeys {
    private final int share;
    private final int shares;
    private long[] hashes = new long[1024];
    private int count;

    RepeatedKeys(int share, int shares) {
        this.share = share;
        this.shares = shares;
    }

    void add(Input input) {
        long hash = RowKey.of(input).wideHash();
        if (Math.floorMod(hash, shares) == share) {
            if (count == hashes.length) {
                hashes = Arrays.copyOf(hashes, count + count / 2);
            }
            hashes[count++] = hash;
        }
    }

    /** Call it once, after every row was added. */
    void report(InputFile file, BadRows badRows) {
        long[] repeated = repeatedHashes();
        if (repeated.length == 0) {
            return;
        }
        int[] firstLines = new int[repeated.length];
        int[] keyChecks = new int[repeated.length];
        long[] contents = new long[repeated.length];
        file.forEach(
                (input, line) -> {
                    RowKey key = RowKey.of(input);
                    int i = Arrays.binarySearch(repeated, key.wideHash());
                    if (i >= 0 && firstLines[i] == 0) {
                        firstLines[i] = line;
                        keyChecks[i] = key.hashCode();
                        contents[i] = RowKey.contentHash(input);
                    } else if (i >= 0 && keyChecks[i] == key.hashCode() && contents[i] != RowKey.contentHash(input)) {
                        badRows.add(
                                line,
                                "it has the same %s as line %d, but other content"
                                        .formatted(key.columns(), firstLines[i]));
                    }
                },
                new BadRows());
    }

    private long[] repeatedHashes() {
        Arrays.parallelSort(hashes, 0, count);
        int found = 0;
        for (int i = 1; i < count; i++) {
            if (hashes[i] == hashes[i - 1] && (found == 0 || hashes[found - 1] != hashes[i])) {
                hashes[found++] = hashes[i];
            }
        }
        hashes = Arrays.copyOf(hashes, found);
        return hashes;
    }
}
