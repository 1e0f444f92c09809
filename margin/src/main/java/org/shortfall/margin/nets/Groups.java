package org.shortfall.margin.nets;

import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.LongHashSet;
import org.shortfall.margin.accounts.ReadAhead;
import org.shortfall.margin.rules.GroupCharge;
import org.shortfall.margin.sheet.Rows;
import org.shortfall.margin.sheet.Sheet;
import org.shortfall.model.Scenarios;

/**
 * What the classes of each sleeve's groups add up to, so that a fill in one class need not read the others. A group has a slot with two
 * parts. Each round adds up its <i>results</i> from nothing. Its <i>steps</i> last, and {@link GroupedStocks} pushes changes into them.
 * While a group has a class among the {@link ExactNets}, they work out its charge.
 */
final class Groups {
    // A slot's steps: the stocks' value, their results at the first point down and the first point up, and their
    // magnitude.
    static final int STEPS = 4;
    static final int STEP_VALUE = 0;
    static final int STEP_DOWN = 1;
    static final int STEP_UP = 2;
    static final int STEP_MAGNITUDE = 3;

    // A slot's results: one for each point, and then these.
    private static final int RESULTS = 16;
    private static final int VALUE = 10;
    private static final int UNPAID_CLASSES = 11;
    private static final int MINIMUM = 12;
    private static final int MAGNITUDE = 13;

    // These two outlast a round. The key is zero while the slot is free.
    private static final int KEY = 14;
    private static final int MEMBERS = 15;

    private static final int POINTS_EACH_WAY = Scenarios.POINTS / 2;

    /** The keys of groups whose sums no longer fit longs. Their owners' totals are wrong, and must be built again. */
    final LongHashSet overflowed = new LongHashSet();

    /** The slots with an exact class whose other classes have changed. */
    final IntHashSet exactOutdated = new IntHashSet();

    private final NetIndex index;
    private final Totals totals;
    private final SweptTotals swept;
    private final IntArrayList freeSlots = new IntArrayList();
    private final BitSet exact = new BitSet();
    private final Int2ObjectHashMap<GroupCharge.QuickOffset> quickOffsets = new Int2ObjectHashMap<>();
    private long lastOffset;
    private GroupCharge.QuickOffset lastQuick = GroupCharge.QuickOffset.of(0);
    private long[] results = {};
    private long[] steps = {};
    private int slots;

    Groups(NetIndex index, Totals totals, SweptTotals swept) {
        this.index = index;
        this.totals = totals;
        this.swept = swept;
    }

    /** A slot's results take two whole cache lines. */
    private static int resultsOf(int slot) {
        return Sheet.ALIGNMENT + RESULTS * slot;
    }

    /** Counts one more class in a sleeve's group, and returns the group's slot. */
    int join(int sleeve, int group) {
        long key = NetKey.of(sleeve, NetKey.GROUP, group);
        int slot = slotOf(key);
        if (slot < 0) {
            slot = freeSlots.isEmpty() ? slots++ : freeSlots.popInt();
            if (STEPS * slots > steps.length) {
                steps = Arrays.copyOf(steps, STEPS * (slots + slots / 2));
                results = Arrays.copyOf(results, resultsOf(slots + slots / 2));
            }
            results[resultsOf(slot) + KEY] = key;
            index.put(key, slot + 1L);
        }
        results[resultsOf(slot) + MEMBERS]++;
        return slot;
    }

    /** -1 if the sleeve has no class in the group. */
    int slotOf(long key) {
        return (int) index.get(key) - 1;
    }

    /** For a class whose figures have been taken out. */
    void leave(int slot) {
        if (--results[resultsOf(slot) + MEMBERS] == 0) {
            index.remove(results[resultsOf(slot) + KEY]);
            overflowed.remove(results[resultsOf(slot) + KEY]);
            Arrays.fill(results, resultsOf(slot), resultsOf(slot + 1), 0);
            Arrays.fill(steps, STEPS * slot, STEPS * (slot + 1), 0);
            freeSlots.pushInt(slot);
        }
    }

    int sleeve(int slot) {
        return NetKey.sleeve(results[resultsOf(slot) + KEY]);
    }

    long[] steps() {
        return steps;
    }

    void prefetch(int slot) {
        ReadAhead.keep(steps[STEPS * slot]);
        ReadAhead.keep(results[resultsOf(slot)]);

        ReadAhead.keep(results[resultsOf(slot) + MEMBERS]);
    }

    static void expectResults(int slot, Fetches fetches) {
        fetches.add(resultsOf(slot));

        fetches.add(resultsOf(slot) + MAGNITUDE);
    }

    void fetchResults(Fetches fetches) {
        fetches.readFrom(results);
    }

    /** Between rounds, this and {@link #afterChange} go around each change to a slot, and keep its owner's totals right. */
    void beforeChange(int slot) {
        post(slot, -1);
    }

    void afterChange(int slot) {
        post(slot, 1);
    }

    private void post(int slot, int sign) {
        long charge = charge(slot);
        swept.post(sleeve(slot), sign, value(slot), charge, isPaidFor(slot) ? charge : 0);
    }

    void setExact(int slot, boolean isExact) {
        beforeChange(slot);
        exact.set(slot, isExact);
        afterChange(slot);
    }

    /** The membership is the class's offset above its group's slot. */
    void addClass(long membership, long[] sums, int first, int sign) {
        long[] all = results;
        int at = resultsOf((int) membership);
        long offset = membership >> 32;
        if (offset != lastOffset) {
            lastOffset = offset;
            lastQuick = quickOffsets.computeIfAbsent((int) offset, (int each) -> GroupCharge.QuickOffset.of(each));
        }
        if (Rows.sizeOf(sums[first + ClassSums.MAGNITUDE]) < lastQuick.exactUnder()) {
            long fraction = lastQuick.fraction();
            for (int point = 0; point < Scenarios.POINTS; point++) {
                all[at + point] += sign * GroupCharge.QuickOffset.result(sums[first + point], fraction);
            }
        } else {
            for (int point = 0; point < Scenarios.POINTS; point++) {
                all[at + point] += sign * GroupCharge.result(sums[first + point], offset);
            }
        }
        all[at + VALUE] += sign * sums[first + ClassSums.VALUE];
        all[at + UNPAID_CLASSES] += ClassSums.isPaidFor(sums, first) ? 0 : sign;
        all[at + MINIMUM] += sign * sums[first + ClassSums.MINIMUM];
        all[at + MAGNITUDE] += sign * sums[first + ClassSums.MAGNITUDE];
    }

    /** Adds the results of a lone stock whose steps would need rounding. */
    void addStock(int slot, long units, long[] rows, int row, long offset, int sign) {
        for (int point = 0; point < Scenarios.POINTS; point++) {
            results[resultsOf(slot) + point] += sign * GroupCharge.result(units * rows[row + point], offset);
        }
    }

    void noteOverflow(int slot) {
        overflowed.add(results[resultsOf(slot) + KEY]);
    }

    void beginRound() {
        long[] all = results;
        for (int at = resultsOf(0); at < resultsOf(slots); at += RESULTS) {
            for (int cell = 0; cell < KEY; cell++) {
                all[at + cell] = 0;
            }
        }
    }

    void addAllTo(Sums sums) {
        for (int slot = 0; slot < slots; slot++) {
            if (results[resultsOf(slot) + KEY] != 0) {
                long charge = charge(slot);
                int sleeve = sleeve(slot);
                sums.addToSleeve(sleeve, value(slot), charge);
                if (totals.hasExempt(sleeve) && isPaidFor(slot)) {
                    sums.add(totals.exemptCell(sleeve), charge);
                }
            }
        }
    }

    private long value(int slot) {
        return results[resultsOf(slot) + VALUE] + steps[STEPS * slot + STEP_VALUE];
    }

    /** Zero, and noted for later, if it can't be worked out here. */
    private long charge(int slot) {
        if (results[resultsOf(slot) + MAGNITUDE] + steps[STEPS * slot + STEP_MAGNITUDE] >= Rows.TOO_LARGE) {
            noteOverflow(slot);
            return 0;
        } else if (exact.get(slot)) {
            exactOutdated.add(slot);
            return 0;
        }
        int middle = resultsOf(slot) + POINTS_EACH_WAY;
        long down = -minimum(slot);
        long up = down;
        for (int step = 1; step <= POINTS_EACH_WAY; step++) {
            down = Branchless.min(down, results[middle - step] + step * steps[STEPS * slot + STEP_DOWN]);
            up = Branchless.min(up, results[middle - 1 + step] + step * steps[STEPS * slot + STEP_UP]);
        }
        return -Branchless.min(down, up);
    }

    long result(int slot, int point) {
        return results[resultsOf(slot) + point]
                + (point < POINTS_EACH_WAY
                        ? (POINTS_EACH_WAY - point) * steps[STEPS * slot + STEP_DOWN]
                        : (point - POINTS_EACH_WAY + 1) * steps[STEPS * slot + STEP_UP]);
    }

    long minimum(int slot) {
        return results[resultsOf(slot) + MINIMUM];
    }

    /** Whether it has only long options. Any lone stock has a magnitude. */
    boolean isPaidFor(int slot) {
        return (results[resultsOf(slot) + UNPAID_CLASSES] | steps[STEPS * slot + STEP_MAGNITUDE]) == 0;
    }
}
