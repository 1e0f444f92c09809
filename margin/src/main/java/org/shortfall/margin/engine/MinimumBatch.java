package org.shortfall.margin.engine;

import static org.shortfall.margin.accounts.ReadAhead.keep;

/**
 * Follows the new values of cheap options, which count in a class only through what a long contract adds to its minimum. Most lists
 * have two or three long legs. So those of many lists are gathered, and their nets are read ahead together.
 */
final class MinimumBatch {
    private static final int LISTS = 64;
    private static final int LEGS = 256;

    private final ByInstrument index;
    private final Shelves<StressedLegs> lists;
    private final int[] options = new int[LISTS];
    private final int[] places = new int[LISTS];
    private final int[] keys = new int[LISTS];

    // For each long leg that has been gathered: its family, its net, and what it adds to that one's minimum.
    private final int[] legKeys = new int[LEGS];
    private final int[] nets = new int[LEGS];
    private final long[] amounts = new long[LEGS];
    private int gathered;

    MinimumBatch(ByInstrument index, Shelves<StressedLegs> lists) {
        this.index = index;
        this.lists = lists;
    }

    /**
     * Takes some options from a set and follows them. Returns how many lists and legs that went through.
     *
     * @param families by instrument, the key of its list's nets
     * @param unusual is given each option whose list needs more than its header, and that is left as it is
     */
    int followSome(InstrumentSet due, int[] families, InstrumentSet unusual) {
        int count = due.take(options);
        fetchLists(count, families);
        int done = count;
        for (int i = 0; i < count; i++) {
            long[] data = lists.dataOf(options[i]);
            if (StressedLegs.isUsual(data, places[i])) {
                done += gather(data, places[i], keys[i], index.value(options[i]));
            } else {
                unusual.add(options[i]);
            }
        }
        addGathered();
        return done;
    }

    private void fetchLists(int count, int[] families) {
        for (int i = 0; i < count; i++) {
            places[i] = lists.placeOf(options[i]);
            keys[i] = families[options[i]];
            keep(index.value(options[i]));
        }
        for (int i = 0; i < count; i++) {
            long[] data = lists.dataOf(options[i]);
            keep(data[places[i]]
                    + data[places[i] + StressedLegs.LONG_MINIMUM]
                    + data[places[i] + StressedLegs.LEAST_HEADER]);
        }
        for (int i = 0; i < count; i++) {
            long[] data = lists.dataOf(options[i]);
            int first = places[i] + StressedLegs.LEAST_HEADER;
            int legs = Math.min(StressedLegs.FETCHED, Quantities.endIn(data[places[i] + Quantities.HEAD]));
            keep(data[first + legs / 2] + data[first + legs - 1]);
        }
        for (int i = 0; i < count; i++) {
            StressedNets family = index.families().findStressed(keys[i]);
            keep(family == null ? 0 : family.prefetchFields());
        }
    }

    /** Returns how many legs the list has. */
    private int gather(long[] data, int at, int key, long value) {
        long change = StressedLegs.changeMinimum(data, at, value);
        int legs = change == 0 ? 0 : Quantities.endIn(data[at + Quantities.HEAD]);
        int count = gathered;
        for (int slot = 0; slot < legs; slot++) {
            long leg = data[at + StressedLegs.LEAST_HEADER + slot];
            legKeys[count] = key;
            nets[count] = StressedLegs.netIn(leg);
            amounts[count] = Quantities.quantityIn(leg) * change;
            // Long and short legs come in no order, so a branch would be guessed wrong.
            count += (int) (-Quantities.quantityIn(leg) >>> 63);
            if (count == LEGS) {
                gathered = count;
                addGathered();
                count = 0;
            }
        }
        gathered = count;
        return legs;
    }

    private void addGathered() {
        Families families = index.families();
        int count = gathered;
        gathered = 0;
        for (int i = 0; i < count; i++) {
            keep(families.stressedNets(legKeys[i]).prefetch(nets[i], false));
        }
        for (int i = 0; i < count; i++) {
            keep(families.stressedNets(legKeys[i]).prefetchInGroup(nets[i]));
        }
        for (int i = 0; i < count; i++) {
            families.stressedNets(legKeys[i]).addToMinimum(nets[i], amounts[i]);
        }
    }
}
