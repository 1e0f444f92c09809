package org.shortfall.ledger.snapshot;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.shortfall.protocol.ByteReader;

/** A time for each of the latest keys. It has a fixed size, so that memory does not grow with the days. */
public final class RecentKeys implements Section {
    public static final long ABSENT = Long.MIN_VALUE;

    private static final int MOST = 1 << 16;

    /** Oldest first. */
    private final SequencedMap<Long, Long> timesNs = new LinkedHashMap<>();

    /** Keys are stored, so this must never change. */
    public static long key(String... parts) {
        long hash = 0;
        for (String part : parts) {
            byte[] bytes = part.getBytes(StandardCharsets.UTF_8);
            hash = Hashes.ofBytes(Hashes.mix(hash, bytes.length + 1L), bytes, 0, bytes.length);
        }
        return hash;
    }

    public boolean isEmpty() {
        return timesNs.isEmpty();
    }

    public boolean has(long key) {
        return timesNs.containsKey(key);
    }

    /** Or {@link #ABSENT}. */
    public long timeNs(long key) {
        return timesNs.getOrDefault(key, ABSENT);
    }

    /** Returns the time of the key that made room for it, or {@link #ABSENT}. */
    public long put(long key, long timeNs) {
        timesNs.putLast(key, timeNs);
        return timesNs.size() > MOST ? timesNs.pollFirstEntry().getValue() : ABSENT;
    }

    public void clear() {
        timesNs.clear();
    }

    /** Says whether it was there. */
    public boolean remove(long key) {
        return timesNs.remove(key) != null;
    }

    /** Drops the oldest keys while they are from before this time, and returns their latest time, or {@link #ABSENT}. */
    public long dropBefore(long timeNs) {
        long latestNs = ABSENT;
        while (!timesNs.isEmpty() && timesNs.firstEntry().getValue() < timeNs) {
            latestNs = Math.max(latestNs, timesNs.pollFirstEntry().getValue());
        }
        return latestNs;
    }

    @Override
    public Items freeze() {
        return Items.of(
                timesNs.entrySet().stream().map(Map.Entry::copyOf).toList(),
                (each, out) -> out.i64(each.getKey()).i64(each.getValue()));
    }

    @Override
    public void restore(ByteReader item) {
        put(item.i64(), item.i64());
    }
}
