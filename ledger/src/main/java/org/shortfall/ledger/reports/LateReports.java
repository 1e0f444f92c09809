package org.shortfall.ledger.reports;

import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.LongArrayQueue;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.protocol.ByteReader;

/**
 * Fingerprints of the latest trades that were saved under a date so old that the next input may drop it. A sender that
 * missed the acknowledgement of one sends it again, and must not be told that it is unbooked.
 */
public final class LateReports implements Section {
    /** Four times what a drop copy has in flight. */
    private static final int MOST = 1 << 16;

    private final LongArrayQueue oldestFirst = new LongArrayQueue();
    private final Long2LongCounterMap counts = new Long2LongCounterMap(0);

    void add(long fingerprint) {
        oldestFirst.addLong(fingerprint);
        counts.incrementAndGet(fingerprint);
        if (oldestFirst.size() > MOST) {
            counts.decrementAndGet(oldestFirst.removeLong());
        }
    }

    boolean has(long fingerprint) {
        return counts.containsKey(fingerprint);
    }

    /** The index is written because the state hash does not depend on the order of items. */
    @Override
    public Items freeze() {
        long[] frozen = oldestFirst.stream().mapToLong(Long::longValue).toArray();
        return new Items(frozen.length, (out, index) -> out.varint(index).i64(frozen[index]));
    }

    @Override
    public void restore(ByteReader item) {
        item.varint();
        add(item.i64());
    }
}
