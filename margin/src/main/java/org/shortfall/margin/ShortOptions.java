package org.shortfall.margin;

import java.util.Arrays;
import org.shortfall.model.Kind;

/**
 * Everyone's short options on one underlying that are in no class. It keeps their charges in the {@link Totals}. Many
 * records share a contract, meaning a strike and a kind, so a tick works out each contract's charge only once.
 */
final class ShortOptions extends Records {
    /** Packed as in {@link Quantities}. */
    private static final int UNITS_AND_CELL = 0;
    /** Its high half is an index in {@link #contracts}. */
    private static final int CONTRACT = 1;

    private static final int WIDTH = 2;

    private static final int STRIKE_AND_IS_CALL = 0;
    private static final int CHARGE = 1;
    private static final int LAST_CHANGE = 2;
    private static final int CONTRACT_WIDTH = 3;

    private final long optionRate;
    private long[] contracts = {};
    private long mark;
    private long largestUnits;

    ShortOptions(Terms underlying, long mark) {
        super(WIDTH, CONTRACT);
        this.mark = mark;
        optionRate = underlying.rates().optionRate();
    }

    long touch() {
        return (long) data.length + contracts.length;
    }

    /** {@code units} is the size of the position. */
    void set(int slot, int sleeve, Terms option, long units, Totals totals) {
        int at = WIDTH * slot;
        int cell = Totals.requirementCell(sleeve);
        long oldUnits = Quantities.quantityIn(data[at + UNITS_AND_CELL]);
        if (oldUnits == 0) {
            data[at + CONTRACT] =
                    (long) contractOf(2 * option.strike() + (option.kind() == Kind.CALL ? 1 : 0)) << Integer.SIZE;
        }
        totals.add(cell, units - oldUnits, contracts[contractAt(at) + CHARGE]);
        data[at + UNITS_AND_CELL] = Quantities.pack(cell, units);
        largestUnits = Math.max(largestUnits, units);
    }

    void move(long newMark, Totals totals) {
        long largestChange = moveContracts(newMark);
        if (largestChange == 0) {
            return;
        }
        // One sleeve may own every record.
        boolean unchecked = totals.reserve((double) largestChange * largestUnits * end);
        long[] cells = totals.cells();
        for (int at = 0; at < end; at += WIDTH) {
            long held = data[at + UNITS_AND_CELL];
            long change = contracts[contractAt(at) + LAST_CHANGE];
            if (unchecked) {
                cells[Quantities.ownerIn(held)] += Quantities.quantityIn(held) * change;
            } else {
                totals.add(Quantities.ownerIn(held), Quantities.quantityIn(held), change);
            }
        }
    }

    /** Returns the size of the largest change of charge. */
    private long moveContracts(long newMark) {
        mark = newMark;
        Rules.Underlying underlying = new Rules.Underlying(mark, optionRate);
        long largestChange = 0;
        for (int at = 0; at < contracts.length; at += CONTRACT_WIDTH) {
            long change = chargeEach(contracts[at + STRIKE_AND_IS_CALL], underlying) - contracts[at + CHARGE];
            contracts[at + CHARGE] += change;
            contracts[at + LAST_CHANGE] = change;
            largestChange = Math.max(largestChange, Math.abs(change));
        }
        return largestChange;
    }

    private int contractAt(int at) {
        return (int) (data[at + CONTRACT] >>> Integer.SIZE);
    }

    private int contractOf(long strikeAndIsCall) {
        int at = 0;
        while (at < contracts.length && contracts[at + STRIKE_AND_IS_CALL] != strikeAndIsCall) {
            at += CONTRACT_WIDTH;
        }
        if (at == contracts.length) {
            contracts = Arrays.copyOf(contracts, at + CONTRACT_WIDTH);
            contracts[at + STRIKE_AND_IS_CALL] = strikeAndIsCall;
            contracts[at + CHARGE] = chargeEach(strikeAndIsCall, new Rules.Underlying(mark, optionRate));
        }
        return at;
    }

    private static long chargeEach(long strikeAndIsCall, Rules.Underlying underlying) {
        return underlying.shortOptionCharge(strikeAndIsCall & 1, strikeAndIsCall >> 1);
    }
}
