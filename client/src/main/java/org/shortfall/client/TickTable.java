package org.shortfall.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Tick;
import org.shortfall.model.Validator;
import org.shortfall.protocol.Corrections;
import org.shortfall.protocol.NameSpace;

/** A feed's latest tick for each instrument, in slots, and its watermark. Its lock is held while it is used. */
final class TickTable {
    static final long NO_WATERMARK = 0;

    private static final int MAX_INSTRUMENTS = 1 << 24;
    private static final int NO_SLOT = -1;
    private static final long NO_TIME = -1;

    private final Map<String, Integer> slots = new HashMap<>();

    /**
     * By an instrument's slot, a second one for its prices of zero or less. Only a node knows whether the instrument may have
     * those, so they must not overwrite the last price that is surely valid.
     */
    private final Map<Integer, Integer> lowSlots = new HashMap<>();

    private final BitSet withLowSlot = new BitSet();
    private final BitSet low = new BitSet();
    private final Corrections corrections = new Corrections();
    private final List<String> instruments = new ArrayList<>();

    /** Each slot's price, then its time, so that a tick touches one cache line. */
    private long[] cells = new long[64];

    /** A bit for each slot. A {@code BitSet} would find them one call at a time. */
    private long[] changed = new long[1];

    private long watermarkNs = NO_WATERMARK;
    private long latestAllowedNs;

    @SuppressWarnings("unused") // Written so that the compiler keeps the reads that fetch memory ahead.
    private long fetched;

    /**
     * Sets the latest time that a tick may have. If the clock was stepped back, a stored tick that is now past this
     * limit is replaced by whichever tick comes next.
     */
    void allowUpTo(long timeNs) {
        latestAllowedNs = timeNs;
    }

    long latestAllowedNs() {
        return latestAllowedNs;
    }

    void put(String instrument, long price, long timeNs) {
        put(slotOf(instrument), price, timeNs);
    }

    /** Each loop is short and follows one more pointer, so that the processor overlaps their waits for memory. */
    void putAll(String[] names, long[] prices, long[] timesNs, int count) {
        int[] found = new int[count];
        long sum = 0;
        for (int row = 0; row < count; row++) {
            sum += names[row].hashCode();
        }
        for (int row = 0; row < count; row++) {
            found[row] = slots.getOrDefault(names[row], NO_SLOT);
        }
        fetched = sum + fetch(found, count);
        for (int row = 0; row < count; row++) {
            put(found[row] < 0 ? slotOf(names[row]) : found[row], prices[row], timesNs[row]);
        }
    }

    /** Each is an instrument's first slot. */
    void putAll(int[] given, long[] prices, long[] timesNs, int count) {
        int size = size();
        for (int row = 0; row < count; row++) {
            if (given[row] < 0 || given[row] >= size || low.get(given[row])) {
                throw new InvalidInputException("this publisher gave no instrument the handle " + given[row]);
            }
        }
        fetched = fetch(given, count);
        for (int row = 0; row < count; row++) {
            put(given[row], prices[row], timesNs[row]);
        }
    }

    private long fetch(int[] coming, int count) {
        long sum = 0;
        for (int row = 0; row < count; row++) {
            sum += timeNs(Math.max(0, coming[row]));
        }
        return sum;
    }

    private void put(int slot, long price, long sourceNs) {
        if (price > 0 && sourceNs > timeNs(slot) && !withLowSlot.get(slot)) {
            set(slot, price, sourceNs);
        } else {
            putUnusual(slot, price, sourceNs);
        }
    }

    /** A low price is kept only while it is the latest, as a node that refuses it takes the instrument for unpriced. */
    private void putUnusual(int slot, long price, long sourceNs) {
        int lowSlot = withLowSlot.get(slot) ? lowSlots.getOrDefault(slot, NO_SLOT) : NO_SLOT;
        int latest = lowSlot != NO_SLOT && price(lowSlot) <= 0 ? lowSlot : slot;
        long timeNs = corrections.date(slot, price, sourceNs, price(latest), timeNs(latest));
        boolean isLatest = replaces(latest, price, timeNs);
        if (price > 0 && replaces(slot, price, timeNs)) {
            set(slot, price, timeNs);
        }
        if (isLatest && price <= 0) {
            set(lowSlot == NO_SLOT ? addLowSlot(slot) : lowSlot, price, timeNs);
        } else if (isLatest && lowSlot != NO_SLOT) {
            // A slow node may still be owed the low slot, and would take an older price there for a correction.
            cells[2 * lowSlot] = price;
            cells[2 * lowSlot + 1] = timeNs;
        }
    }

    private boolean replaces(int slot, long price, long timeNs) {
        return timeNs(slot) > latestAllowedNs || Tick.supersedes(timeNs, price, timeNs(slot), price(slot));
    }

    private void set(int slot, long price, long timeNs) {
        cells[2 * slot] = price;
        cells[2 * slot + 1] = timeNs;
        changed[slot >>> 6] |= 1L << slot;
    }

    int slotOf(String instrument) {
        int slot = slots.getOrDefault(instrument, NO_SLOT);
        if (slot == NO_SLOT) {
            slot = add(instrument);
            slots.put(instrument, slot);
        }
        return slot;
    }

    private int addLowSlot(int slot) {
        int lowSlot = add(instrument(slot));
        lowSlots.put(slot, lowSlot);
        withLowSlot.set(slot);
        low.set(lowSlot);
        return lowSlot;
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

    /** Copies out these slots' ticks. */
    void read(int[] wanted, long[] prices, long[] timesNs) {
        for (int row = 0; row < wanted.length; row++) {
            prices[row] = price(wanted[row]);
        }
        for (int row = 0; row < wanted.length; row++) {
            timesNs[row] = timeNs(wanted[row]);
        }
    }

    /** The slots that have changed since the last call, in order. */
    int[] takeChanged() {
        int count = 0;
        for (long word : changed) {
            count += Long.bitCount(word);
        }
        int[] taken = new int[count];
        int row = 0;
        for (int at = 0; row < count; at++) {
            long word = changed[at];
            changed[at] = 0;
            // Most words have no slot, one or two, at random. Writing two regardless costs less than a mispredicted
            // branch.
            long rest = word & (word - 1);
            taken[Math.min(row + 1, count - 1)] = at * Long.SIZE + Long.numberOfTrailingZeros(rest);
            taken[row] = at * Long.SIZE + Long.numberOfTrailingZeros(word);
            for (int next = row + 2; (rest &= rest - 1) != 0; next++) {
                taken[next] = at * Long.SIZE + Long.numberOfTrailingZeros(rest);
            }
            row += Long.bitCount(word);
        }
        return taken;
    }

    /** Sets every slot that has a tick. One may have been made for a handle alone. */
    void findTicked(BitSet ticked) {
        for (int slot = 0; slot < size(); slot++) {
            if (low.get(slot) ? price(slot) <= 0 : timeNs(slot) != NO_TIME) {
                ticked.set(slot);
            }
        }
    }

    private int add(String instrument) {
        Validator.name(NameSpace.INSTRUMENT.label(), NameSpace.INSTRUMENT.check(instrument));
        int slot = size();
        Limits.whole("the number of instruments in a feed", slot + 1, 0, MAX_INSTRUMENTS);
        if (2 * slot == cells.length) {
            cells = Arrays.copyOf(cells, 2 * cells.length);
            changed = Arrays.copyOf(changed, cells.length / 2 / Long.SIZE);
        }
        cells[2 * slot + 1] = NO_TIME;

        instruments.add(instrument);
        return slot;
    }
}
