package org.shortfall.margin.engine;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.accounts.Invariants;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.RuleChange;

/**
 * For each instrument, everything whose value or charge moves with its mark: its {@link Positions}, and the {@link Families}
 * that it is in. They stand in the {@link Totals} at marks of their own, which follow the latest only when somebody needs a
 * value. So many epochs can be applied as one.
 */
final class ByInstrument {
    /** Applying a mark to its list takes about as long as so much of {@link Families#update}. */
    private static final int MARK_WORK = 256;

    private final Instruments instruments;
    private final Totals totals;
    private final Totals scratchTotals = new Totals();
    private final BitSet moved = new BitSet();
    private final Families families;
    private final Floors floors;
    private final MarkBatch batch;

    /** On a wide book most marks are for instruments that have no list here. */
    final BitSet withPositions = new BitSet();

    private @Nullable Positions[] positions = new Positions[0];
    /** The value at which each list stands, where a net can read it without waiting for the list. */
    private long[] values = new long[0];

    /** {@code exposures} are by account. */
    ByInstrument(Instruments instruments, Totals totals, IntFunction<Exposure> exposures) {
        this.instruments = instruments;
        this.totals = totals;
        families = new Families(this, exposures);
        floors = new Floors(this, instruments);
        batch = new MarkBatch(this, floors);
        makeRoom();
    }

    Instruments instruments() {
        return instruments;
    }

    Totals totals() {
        return totals;
    }

    Totals scratchTotals() {
        return scratchTotals;
    }

    Families families() {
        return families;
    }

    boolean isHeld(int instrument) {
        return withPositions.get(instrument) && !positions(instrument).isEmpty();
    }

    Positions positions(int instrument) {
        Positions list = positions[instrument];
        return list != null ? list : newPositions(instrument);
    }

    /** What a unit of an instrument that is held is valued at. */
    long value(int instrument) {
        return values[instrument];
    }

    /** An instrument's list has moved. */
    void valueMoved(int instrument, long value) {
        families.valueMoved(instrument, value(instrument), value);
        values[instrument] = value;
    }

    /** For instruments that are new. */
    void makeRoom() {
        int capacity = instruments.capacity();
        if (capacity > positions.length) {
            positions = Arrays.copyOf(positions, capacity);
            values = Arrays.copyOf(values, capacity);
            families.makeRoomFor(capacity);
        }
    }

    /** The instrument has changed in any way. Nobody may have a position in it. */
    void reset(int instrument) {
        Invariants.check(!isHeld(instrument), "a list is emptied before it is dropped");
        withPositions.clear(instrument);
        positions[instrument] = null;
        families.forget(instrument);
    }

    /** The instrument has new terms, which are {@linkplain Terms#isHeldAlike held alike}. */
    void termsChanged(int instrument) {
        if (withPositions.get(instrument)) {
            positions(instrument).setTerms(instruments.terms(instrument), totals);
            floors.follow(instrument, positions(instrument));
        }
        markMoved(instrument);
    }

    void markMoved(int instrument) {
        moved.set(instrument);
    }

    /** Or terms or vectors that the families have yet to follow. */
    boolean hasMarksToApply() {
        return !moved.isEmpty() || families.hasUpdates();
    }

    /** Brings the totals up to date with everything. */
    void applyMarks() {
        if (hasMarksToApply() || families.hasChanges()) {
            applyMarks(Integer.MAX_VALUE);
        }
    }

    /** Does about as much of that as so many marks take. Returns whether it was all. Until then the totals mean nothing. */
    boolean applyMarks(int most) {
        int left = most;
        if (!moved.isEmpty()) {
            int next = moved.nextSetBit(0);
            for (; next >= 0 && left > 0; next = moved.nextSetBit(next + 1), left--) {
                batch.add(next);
            }
            batch.apply();
            if (next >= 0) {
                moved.clear(0, next);
                return false;
            }
            moved.clear();
            batch.applyFloors();
        }
        return families.update((long) MARK_WORK * left);
    }

    private Positions newPositions(int instrument) {
        Positions list = new Positions(
                instruments.terms(instrument),
                instruments.has(RuleChange.CLASSES_AND_GROUPS),
                instruments.valuedAt(instrument));
        withPositions.set(instrument);
        positions[instrument] = list;
        values[instrument] = list.mark();
        floors.follow(instrument, list);
        return list;
    }
}
