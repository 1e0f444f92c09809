package org.shortfall.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.model.Limits;
import org.shortfall.model.Tick;
import org.shortfall.protocol.NameSpace;

/** A feed's latest tick for each instrument, in slots, and its watermark. Its lock is held while it is used. */
final class TickTable {
    static final long NO_WATERMARK = 0;

    private static final int MAX_INSTRUMENTS = 1 << 24;

    private final Map<String, Integer> slots = new HashMap<>();
    /** Only a node knows whether a negative price is good, so one must not displace the last price that surely is. */
    private final Map<String, Integer> negativeSlots = new HashMap<>();

    private final List<String> instruments = new ArrayList<>();
    private final BitSet changed = new BitSet();

    /** Each slot's price, then its time, so that a tick touches one cache line. */
    private long[] cells = new long[64];

    private long watermarkNs = NO_WATERMARK;
    private long latestAllowedNs;

    /** What was kept with a later time, before the clock was stepped back, gives way to whatever comes next. */
    void allowUpTo(long timeNs) {
        latestAllowedNs = timeNs;
    }

    long latestAllowedNs() {
        return latestAllowedNs;
    }

    void put(String instrument, long price, long timeNs) {
        Map<String, Integer> bySign = price < 0 ? negativeSlots : slots;
        Integer known = bySign.get(instrument);
        int slot = known != null ? known : add(instrument, bySign);
        if (known == null
                || timeNs(slot) > latestAllowedNs
                || Tick.supersedes(timeNs, price, timeNs(slot), price(slot))) {
            cells[2 * slot] = price;
            cells[2 * slot + 1] = timeNs;
            changed.set(slot);
        }
    }

    void completeTo(long timeNs) {
        watermarkNs = watermarkNs > latestAllowedNs ? timeNs : Math.max(watermarkNs, timeNs);
    }

    long watermarkNs() {
        return watermarkNs;
    }

    int size() {
        return instruments.size();
    }

    String instrument(int slot) {
        return instruments.get(slot);
    }

    long price(int slot) {
        return cells[2 * slot];
    }

    long timeNs(int slot) {
        return cells[2 * slot + 1];
    }

    /** The slots that changed since the caller last cleared this set. */
    BitSet changed() {
        return changed;
    }

    private int add(String instrument, Map<String, Integer> bySign) {
        Dictionary.requireUnicode(NameSpace.INSTRUMENT, NameSpace.INSTRUMENT.check(instrument));
        int slot = size();
        Limits.whole("the number of instruments in a feed", slot + 1, 0, MAX_INSTRUMENTS);
        if (2 * slot == cells.length) {
            cells = Arrays.copyOf(cells, 2 * cells.length);
        }
        bySign.put(instrument, slot);
        instruments.add(instrument);
        return slot;
    }
}
