package org.shortfall.storage;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How much a data folder keeps.
 *
 * @param historyBytes journal and snapshots beyond this are dropped, oldest first; the two newest snapshots and the
 *     journal since then stay whatever their size
 * @param leastHistoryBytes history beyond this takes no more of the disk than it leaves free
 * @param segmentBytes the size that journal segments grow to
 * @param archive opens the folder where history is copied before it is dropped, if there is one. That may fail or hang
 */
public record StorageOptions(
        long historyBytes,
        long leastHistoryBytes,
        int segmentBytes,
        @Nullable Supplier<Disk> archive) {
    public static final StorageOptions DEFAULTS = new StorageOptions(256L << 30, 2L << 30, 32 << 20, null);

    public StorageOptions(long historyBytes, int segmentBytes, @Nullable Supplier<Disk> archive) {
        this(historyBytes, historyBytes, segmentBytes, archive);
    }

    public StorageOptions {
        if (historyBytes < 0 || segmentBytes < 2 * Block.BYTES || segmentBytes % Block.BYTES != 0) {
            throw new IllegalArgumentException("History can't be negative, and a segment is two or more whole blocks");
        }
    }

    public StorageOptions withHistoryBytes(long bytes) {
        return new StorageOptions(bytes, segmentBytes, archive);
    }

    public StorageOptions withSegmentBytes(int bytes) {
        return new StorageOptions(historyBytes, leastHistoryBytes, bytes, archive);
    }

    public StorageOptions withArchive(Supplier<Disk> opener) {
        return new StorageOptions(historyBytes, leastHistoryBytes, segmentBytes, opener);
    }

    long budgetBytes(long usedBytes, long freeBytes) {
        return Math.clamp(usedBytes / 2 + freeBytes / 2, leastHistoryBytes, historyBytes);
    }
}
