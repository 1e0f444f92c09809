package org.shortfall.margin;

import org.shortfall.model.Kind;

/** Everyone's short options on one underlying that are in no class. It keeps their charges in the {@link Totals}. */
final class ShortOptions extends Records {
    /** Packed as in {@link Quantities}. */
    private static final int UNITS_AND_CELL = 0;

    private static final int STRIKE_AND_IS_CALL = 1;
    private static final int WIDTH = 2;

    private final long optionRate;
    private long largestUnits;

    ShortOptions(Terms underlying) {
        super(WIDTH);
        optionRate = underlying.rates().optionRate();
    }

    private long units(int slot) {
        return Quantities.quantityIn(data[WIDTH * slot + UNITS_AND_CELL]);
    }

    /** {@code units} is the size of the position, and {@code mark} the underlying's. */
    void set(int slot, int sleeve, Terms option, long units, long mark, Totals totals) {
        int cell = Totals.requirementCell(sleeve);
        long strikeAndIsCall = 2 * option.strike() + (option.kind() == Kind.CALL ? 1 : 0);
        totals.add(cell, units - units(slot), chargeEach(strikeAndIsCall, new Rules.Underlying(mark, optionRate)));
        data[WIDTH * slot + UNITS_AND_CELL] = Quantities.pack(cell, units);
        data[WIDTH * slot + STRIKE_AND_IS_CALL] = strikeAndIsCall;
        largestUnits = Math.max(largestUnits, units);
    }

    void move(long oldMark, long mark, Totals totals) {
        Rules.Underlying before = new Rules.Underlying(oldMark, optionRate);
        Rules.Underlying after = new Rules.Underlying(mark, optionRate);
        // One sleeve may own every record.
        boolean unchecked = totals.reserve((double) Rules.Underlying.largestChange(before, after) * largestUnits * end);
        long[] cells = totals.cells();
        for (int at = 0; at < end; at += WIDTH) {
            long held = data[at + UNITS_AND_CELL];
            long option = data[at + STRIKE_AND_IS_CALL];
            long change = chargeEach(option, after) - chargeEach(option, before);
            if (unchecked) {
                cells[Quantities.ownerIn(held)] += Quantities.quantityIn(held) * change;
            } else {
                totals.add(Quantities.ownerIn(held), Quantities.quantityIn(held), change);
            }
        }
    }

    private static long chargeEach(long strikeAndIsCall, Rules.Underlying underlying) {
        return underlying.shortOptionCharge(strikeAndIsCall & 1, strikeAndIsCall >> 1);
    }
}
