package org.shortfall.storage.identities;

import org.jspecify.annotations.Nullable;
import org.shortfall.storage.DamagedFileException;
import org.shortfall.storage.DiskFile;

/** The pages that were last read from segments. Repeats mostly come in the order of their originals, so they share pages. */
final class PageCache {
    private static final int PAGES = 64;

    @SuppressWarnings("ArrayRecordComponent")
    private record Cached(SegmentFile segment, int page, byte[] bytes) {}

    private final StoreFolder folder;
    private final @Nullable Cached[] cached = new Cached[PAGES];

    PageCache(StoreFolder folder) {
        this.folder = folder;
    }

    /** A damaged segment is deleted, so that the next start fetches a peer's. */
    byte[] read(SegmentFile segment, int page) {
        int slot = (int) Hashing.scale(Hashing.mix(segment.digest(), page), PAGES);
        Cached found = cached[slot];
        if (found == null || found.page != page || !found.segment.equals(segment)) {
            cached[slot] = null;
            found = new Cached(segment, page, found == null ? SegmentFile.newPageBuffer() : found.bytes);
            try (DiskFile file = folder.open(segment.name())) {
                var _ = segment.readPage(file, page, found.bytes);
            } catch (DamagedFileException e) {
                folder.delete(segment.name());
                throw e;
            }
            cached[slot] = found;
        }
        return found.bytes;
    }
}
