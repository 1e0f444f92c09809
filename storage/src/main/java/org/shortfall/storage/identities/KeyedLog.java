package org.shortfall.storage.identities;

import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A map from bytes to bytes that only appends. The latest record for a key counts. Its bytes follow from the calls alone, so
 * every replica seals the same segments, and a snapshot need only name them and hold the open one. For the ledger's thread.
 */
public final class KeyedLog {
    /** Addresses have 40 bits. The last GiB is left for inputs that are already in suspense when a log is full. */
    public static final long FULL_BYTES = (1L << 40) - (1L << 30);

    /** A few probes are repeats or stragglers. This many in one segment's time show that the ids do not rise. */
    private static final int PROBES_THAT_LOAD_FILTERS = 4096;

    private static final long NOWHERE = -1;
    private static final int[] NO_SOURCES = {};

    /** A log at one moment: the digests of its sealed segments, and the pages of the open one. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Frozen(int segmentPages, long[] digests, byte[] open, int openBytes) {
        public int openPages() {
            return Math.ceilDiv(openBytes, Page.BYTES);
        }

        public byte[] openPage(int page) {
            return Arrays.copyOfRange(open, page * Page.BYTES, Math.min((page + 1) * Page.BYTES, openBytes));
        }
    }

    final long id;
    final long segmentBytes;

    private final IdentityStore store;
    private final HeapRecords recent;
    private long[] digests;
    private @Nullable Indexed indexed;
    private boolean dropped;
    private long probes;
    private long lastFound = NOWHERE;
    private long lastToCome = NOWHERE;
    private @Nullable Run comingIn;

    KeyedLog(IdentityStore store, long id, int segmentPages, long[] digests) {
        this.store = store;
        this.id = id;
        this.digests = digests;
        segmentBytes = (long) segmentPages * Page.BYTES;
        recent = new HeapRecords(digests.length, segmentPages, store.spares);
    }

    public long sizeBytes() {
        return digests.length * segmentBytes + recent.open().size;
    }

    public byte @Nullable [] get(byte[] key) {
        return get(store.hashForProbe(key, key.length), key, 0, key.length, null);
    }

    /** The other sources that have a record under the rest of this key, in ascending order. It takes one probe. */
    public int[] sourcesOfNamesakes(byte[] key) {
        return sourcesOfNamesakes(store.hashForProbe(key, key.length), key, 0, key.length, null);
    }

    public void put(byte[] key, byte[] value) {
        put(store.hashForProbe(key, key.length), key, 0, key.length, value, value.length);
    }

    /** Its files stay for as long as a snapshot may name them. */
    public void drop() {
        dropped = true;
        store.drop(this, recent.sealedCount());
    }

    public Frozen freeze() {
        HeapSegment open = recent.open();
        open.wasFrozen = true;
        return new Frozen(open.checksums.length, digests, open.bytes, open.size);
    }

    /** Adds a page's records. An earlier release's snapshot has all of a log's pages, which are sealed as they come. */
    public void restore(byte[] page, Consumer<byte[]> onKey) {
        Page.forEachRecord(page, 0, page.length, at -> {
            byte[] key = Page.key(page, at);
            put(key, Page.value(page, at));
            onKey.accept(key);
        });
    }

    /** @param ruledOut runs that are known not to have the key */
    byte @Nullable [] get(long hash, byte[] key, int from, int to, @Nullable Indexed ruledOut) {
        byte[] value = recent.get(hash, key, from, to);
        Indexed runs = indexed;
        if (value != null || runs == null) {
            return value;
        }
        if (runs.ahead != null && !isStillToCome(runs.ahead, hash, key, from, to)) {
            value = search(runs.ahead, hash, key, from, to);
        }
        return value != null || runs.equals(ruledOut) ? value : search(runs, hash, key, from, to);
    }

    /** @param ruledOut runs whose filters are known to lack the key's group */
    int[] sourcesOfNamesakes(long hash, byte[] key, int from, int to, @Nullable Indexed ruledOut) {
        Indexed runs = indexed;
        boolean isInNoRun = runs == null
                || (runs.equals(ruledOut) && (runs.ahead == null || isStillToCome(runs.ahead, hash, key, from, to)));
        return isInNoRun && !recent.hasGroupOf(hash) ? NO_SOURCES : searchGroup(hash, key, from, to);
    }

    private int[] searchGroup(long hash, byte[] key, int from, int to) {
        IntStream.Builder sources = IntStream.builder();
        ObjIntConsumer<byte[]> compare = (page, at) -> {
            if (KeyLayout.areNamesakes(key, from, to, page, at + Page.HEADER_BYTES, Page.keyEnd(page, at))) {
                sources.add(KeyLayout.sourceOf(page, at + Page.HEADER_BYTES, Page.keyEnd(page, at)));
            }
        };
        recent.forEachInGroupOf(hash, compare);
        Indexed runs = indexed;
        if (runs != null) {
            if (runs.ahead != null && !isStillToCome(runs.ahead, hash, key, from, to)) {
                forEachInGroupOf(hash, runs.ahead, compare);
            }
            runs.covers.forEach(cover -> forEachInGroupOf(hash, cover, compare));
        }
        return sources.build().sorted().distinct().toArray();
    }

    private void forEachInGroupOf(long hash, Cover cover, ObjIntConsumer<byte[]> action) {
        if (cover.run().filter.mayHave(hash)) {
            long[] addresses = store.addressesOf(cover.run(), KeyHash.groupOf(hash), hash | ~KeyHash.groupOf(-1));
            // Records of one page then share its read.
            Arrays.sort(addresses);
            for (long address : addresses) {
                if (cover.includes(address, segmentBytes)) {
                    action.accept(pageAt(address), offsetOf(address));
                }
            }
        }
    }

    void put(long hash, byte[] key, int from, int to, byte[] value, int valueLength) {
        HeapSegment sealed = recent.put(hash, key, from, to, value, valueLength);
        if (sealed != null) {
            digests = Arrays.copyOf(digests, digests.length + 1);
            digests[sealed.number] = sealed.digest();
            probes = 0;
            store.seal(this, sealed);
        }
    }

    void shrink() {
        recent.shrink();
    }

    long heapBytes() {
        return recent.heapBytes();
    }

    long prefetch(long hash) {
        return recent.prefetch(hash);
    }

    @Nullable
    Indexed indexed() {
        return indexed;
    }

    void countProbes(int count) {
        probes += count;
        if (probes >= PROBES_THAT_LOAD_FILTERS && probes - count < PROBES_THAT_LOAD_FILTERS) {
            store.loadFilters(this);
        }
    }

    /** Returns how many segments have left the heap. */
    int adopt(Indexed runs) {
        indexed = runs;
        return dropped ? 0 : recent.dropBefore(runs.segments());
    }

    private byte @Nullable [] search(Indexed runs, long hash, byte[] key, int from, int to) {
        if (runs.ceilings.isAbove(key, from, to)) {
            return null;
        }
        for (Cover cover : runs.covers) {
            byte[] value = search(cover, hash, key, from, to);
            if (value != null) {
                return value;
            }
        }
        return null;
    }

    private byte @Nullable [] search(Cover cover, long hash, byte[] key, int from, int to) {
        long address = cover.run().filter.mayHave(hash) ? find(cover, hash, key, from, to) : NOWHERE;
        if (address == NOWHERE) {
            return null;
        }
        lastFound = address;
        return Page.value(pageAt(address), offsetOf(address));
    }

    /**
     * True only if the run's one record of the key's group lies past the cover. A replay adds the records that the run's later segments
     * have already, so each is found just past the last, with no read of the index.
     */
    private boolean isStillToCome(Cover cover, long hash, byte[] key, int from, int to) {
        Run run = cover.run();
        if (!run.equals(comingIn) || lastToCome < cover.to() * segmentBytes || run.filter.mayHaveTwice(hash)) {
            return false;
        }
        int offset = Page.find(
                store.pages.read(segmentOf(run, lastToCome), pageOf(lastToCome)), offsetOf(lastToCome), key, from, to);
        if (offset >= 0) {
            lastToCome += offset - offsetOf(lastToCome);
        }
        return offset >= 0;
    }

    private SegmentFile segmentOf(Run run, long address) {
        int number = (int) (address / segmentBytes);
        return new SegmentFile(id, number, run.digests[number - run.name.from()]);
    }

    private int pageOf(long address) {
        return (int) (address % segmentBytes / Page.BYTES);
    }

    private long find(Cover cover, long hash, byte[] key, int from, int to) {
        // History is resent in order, so the record is mostly just past the last. It is the latest if the run has no
        // other.
        if (cover.includes(lastFound, segmentBytes) && !cover.run().filter.mayHaveTwice(hash)) {
            int offset = Page.find(pageAt(lastFound), offsetOf(lastFound), key, from, to);
            if (offset >= 0) {
                return lastFound - offsetOf(lastFound) + offset;
            }
            lastFound = NOWHERE;
        }
        for (long address : store.addressesOf(cover.run(), hash, hash)) {
            if (address >= cover.to() * segmentBytes) {
                lastToCome = store.has(segmentOf(cover.run(), address)) ? address : NOWHERE;
                comingIn = cover.run();
            }
            if (cover.includes(address, segmentBytes)
                    && Page.hasKey(pageAt(address), offsetOf(address), key, from, to)) {
                return address;
            }
        }
        return NOWHERE;
    }

    private static int offsetOf(long address) {
        return (int) (address % Page.BYTES);
    }

    private byte[] pageAt(long address) {
        int number = (int) (address / segmentBytes);
        return store.pages.read(new SegmentFile(id, number, digests[number]), pageOf(address));
    }
}
