package org.shortfall.storage.identities;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A log's newest segments, which no run indexes yet. Rows with the same head are chained, newest first, and a chain simply
 * ends where it leaves the segments that are still here. So nothing is ever removed, and a backlog needs no second table.
 */
final class HeapRecords {
    private static final int USUAL_HEADS = 1 << 20;

    /** For a log whose disk has lagged. Chains that never end would set all of their heads' bits. */
    private static final int HEADS_FOR_A_BACKLOG = 1 << 22;

    private static final int BACKLOG_SEGMENTS = 4;
    private static final int MOST_SPARES = 2;
    private static final int HEADS_PER_ROW = 4;
    private static final int ROW_BITS = 20;
    private static final int PLACE_BITS = 40;
    private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;

    private final List<HeapSegment> segments = new ArrayList<>();
    private final Queue<HeapSegment> spares;
    private HeapSegment open;

    /** The lowest place that is still here. A place is a segment's number, counted from one, and a row. */
    private long firstPlace;

    /** A chain's first place, under a bit for each of its groups, which spares most new keys the walk. */
    private long[] heads = new long[HEADS_PER_ROW];

    private int headsPerRow = HEADS_PER_ROW;

    HeapRecords(int firstSegment, int pages, Queue<HeapSegment> spares) {
        this.spares = spares;
        open = new HeapSegment(firstSegment, pages, 0, 0);
        segments.add(open);
        firstPlace = placeOf(firstSegment, 0);
    }

    HeapSegment open() {
        return open;
    }

    /** Brings a key's head into the cache. The caller must keep the result, or the load is optimized away. */
    long prefetch(long hash) {
        return heads[slotOf(hash)];
    }

    byte @Nullable [] get(long hash, byte[] key, int from, int to) {
        for (long place = newestOf(hash); place >= firstPlace; place = earlierThan(place, hash)) {
            HeapSegment segment = segmentAt(place);
            int at = segment.offsets[rowAt(place)];
            if (segment.hashes[rowAt(place)] == hash && Page.hasKey(segment.bytes, at, key, from, to)) {
                return Page.value(segment.bytes, at);
            }
        }
        return null;
    }

    boolean hasGroupOf(long hash) {
        return newestOf(hash) >= firstPlace;
    }

    /** Gives the bytes and the offset of each record in the hash's group. */
    void forEachInGroupOf(long hash, ObjIntConsumer<byte[]> action) {
        for (long place = newestOf(hash); place >= firstPlace; place = earlierThan(place, hash)) {
            action.accept(segmentAt(place).bytes, segmentAt(place).offsets[rowAt(place)]);
        }
    }

    /** The newest place of the hash's group, which is below the first if there is none. */
    private long newestOf(long hash) {
        long head = heads[slotOf(hash)];
        return (head & bitOf(hash)) == 0 ? 0 : skipOtherGroups(head & PLACE_MASK, hash);
    }

    private long earlierThan(long place, long hash) {
        return skipOtherGroups(segmentAt(place).links[rowAt(place)], hash);
    }

    private long skipOtherGroups(long from, long hash) {
        long place = from;
        while (place >= firstPlace && KeyHash.groupOf(segmentAt(place).hashes[rowAt(place)] ^ hash) != 0) {
            place = segmentAt(place).links[rowAt(place)];
        }
        return place;
    }

    private HeapSegment segmentAt(long place) {
        return segments.get((int) ((place - firstPlace) >>> ROW_BITS));
    }

    private static int rowAt(long place) {
        return (int) place & ((1 << ROW_BITS) - 1);
    }

    /** Returns the segment that had no room for the record, and is sealed now. */
    @Nullable
    HeapSegment put(long hash, byte[] key, int from, int to, byte[] value, int valueLength) {
        int length = Page.HEADER_BYTES + to - from + valueLength;
        HeapSegment sealed = null;
        int at = open.claim(length, hash);
        if (at < 0) {
            sealed = open;
            headsPerRow = HEADS_PER_ROW;
            open = sealed.next(spares.poll());
            segments.add(open);
            at = open.claim(length, hash);
        }
        Page.write(open.bytes, at, key, from, to, value, valueLength);
        if (heads.length < USUAL_HEADS && open.rows * headsPerRow > heads.length) {
            relink(2 * heads.length);
        } else if (heads.length == USUAL_HEADS && segments.size() >= BACKLOG_SEGMENTS) {
            relink(HEADS_FOR_A_BACKLOG);
        } else {
            link(open, open.rows - 1);
        }
        return sealed;
    }

    /** Gives up the room that only a busy log needs, until this one has filled another segment. */
    void shrink() {
        if (headsPerRow == HEADS_PER_ROW) {
            headsPerRow = 1;
            open.shrink();
            int rows = segments.stream().mapToInt(segment -> segment.rows).sum();
            relink(Math.min(heads.length, 2 * Integer.highestOneBit(Math.max(HEADS_PER_ROW, rows))));
        }
    }

    long heapBytes() {
        return (long) Long.BYTES * heads.length
                + segments.stream().mapToLong(HeapSegment::heapBytes).sum();
    }

    int sealedCount() {
        return segments.size() - 1;
    }

    /** Lets go of the segments before this one, which no other thread needs any more, and says how many there were. */
    int dropBefore(int number) {
        int count = Math.max(0, number - segments.getFirst().number);
        for (HeapSegment segment : segments.subList(0, count)) {
            if (!segment.wasFrozen && spares.size() < MOST_SPARES) {
                spares.add(segment);
            }
        }
        segments.subList(0, count).clear();
        firstPlace = placeOf(segments.getFirst().number, 0);
        return count;
    }

    private void relink(int count) {
        heads = new long[count];
        for (HeapSegment segment : segments) {
            for (int row = 0; row < segment.rows; row++) {
                link(segment, row);
            }
        }
    }

    private void link(HeapSegment segment, int row) {
        long hash = segment.hashes[row];
        long head = heads[slotOf(hash)];
        long earlier = head & PLACE_MASK;
        segment.links[row] = earlier;
        long earlierBits = (head ^ earlier) & (firstPlace - 1 - earlier) >> (Long.SIZE - 1);
        heads[slotOf(hash)] = earlierBits | bitOf(hash) | placeOf(segment.number, row);
    }

    private int slotOf(long hash) {
        return (int) (hash >>> KeyHash.BITS_BELOW_GROUP) & (heads.length - 1);
    }

    private static long bitOf(long hash) {
        return 1L << (PLACE_BITS + Hashing.scale(KeyHash.groupOf(hash), Long.SIZE - PLACE_BITS));
    }

    private static long placeOf(int segment, int row) {
        return (segment + 1L) << ROW_BITS | row;
    }
}
