package org.shortfall.margin;

import static org.shortfall.model.Scenarios.POINTS;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Method;

/**
 * The charges of a sleeve that do not follow from its rows one by one: classes, short options under the rules, and
 * concentration. There is a group for each underlying of an option held, and for each concentrated stock. A group
 * keeps its charge for as long as the underlying's mark stays in a range, so most cost a valuation one comparison.
 */
final class Groups {
    // A group's record. Only the portfolio method needs the fields from CLASS_UNITS on.
    private static final int CHARGE = 0;
    private static final int STOCK_UNITS = 1;
    private static final int SHORT_UNITS = 2;
    private static final int CLASS_UNITS = 3;
    private static final int REACH = 4;
    private static final int GAINS = 5;

    private static final double REACH_STEP = 0x1p30;

    private final Shared shared;
    private final Method method;
    private final Rows rows;
    private final int width;
    private final Slots slots = new Slots(0);
    private final Int128 total = new Int128();

    /** The least and the greatest mark at which each group's charge holds. */
    private long[] ranges = new long[0];

    private long[] records = new long[0];
    /** Each group's entry in {@link Holders}, then the row of its first option. */
    private int[] links = new int[0];

    private @Nullable Map<Integer, BigInteger> wideCharges;

    Groups(Shared shared, Method method, Rows rows) {
        this.shared = shared;
        this.method = method;
        this.rows = rows;
        width = method == Method.PORTFOLIO ? GAINS + POINTS : CLASS_UNITS;
    }

    /** The sum of the groups' charges, each as it was last worked out. */
    Int128 total() {
        return total;
    }

    Rows rows() {
        return rows;
    }

    int limit() {
        return slots.limit();
    }

    /** The underlying's group, or {@link Slots#NONE}. */
    int find(int underlying) {
        return slots.find(underlying);
    }

    int underlying(int group) {
        return slots.id(group);
    }

    /** {@link Holders#NO_SLOT} for a group not in use. */
    int holderSlot(int group) {
        return links[2 * group];
    }

    int firstOption(int group) {
        return links[2 * group + 1];
    }

    long stockUnits(int group) {
        return records[width * group + STOCK_UNITS];
    }

    /** Of the short options that are not in the class. */
    long shortUnits(int group) {
        return records[width * group + SHORT_UNITS];
    }

    /** Of the options in the class, long and short. */
    long classUnits(int group) {
        return method == Method.PORTFOLIO ? records[width * group + CLASS_UNITS] : 0;
    }

    /** May have wrapped, unless {@link #optionsReach} is narrow. */
    long optionsGain(int group, int point) {
        return records[width * group + GAINS + point];
    }

    /** At least the size of the options' gains and minimum, or else it is not narrow. */
    double optionsReach(int group) {
        return records[width * group + REACH] * REACH_STEP;
    }

    boolean inClass(int option) {
        return Rules.joinsClass(method, shared.instruments().hasScenarios(option));
    }

    int add(int underlying, int holderSlot) {
        int group = slots.add(underlying);
        if (2 * group == links.length) {
            ranges = Arrays.copyOf(ranges, 2 * slots.capacity());
            records = Arrays.copyOf(records, width * slots.capacity());
            links = Arrays.copyOf(links, 2 * slots.capacity());
        }
        links[2 * group] = holderSlot;
        links[2 * group + 1] = Slots.NONE;
        return group;
    }

    /** The group must have no options. */
    void remove(int group) {
        setCharge(group, 0);
        setRange(group, Long.MIN_VALUE, Long.MAX_VALUE);
        records[width * group + STOCK_UNITS] = 0;
        links[2 * group] = Holders.NO_SLOT;
        slots.remove(group);
    }

    void setStock(int group, long units) {
        records[width * group + STOCK_UNITS] = units;
        setRange(group, Long.MAX_VALUE, Long.MIN_VALUE);
    }

    void setOption(int group, int row, long oldUnits, long units) {
        int at = width * group;
        int option = rows.instrument(row);
        if (inClass(option)) {
            long[] gains = shared.instruments().scenarios(option);
            for (int point = 0; point < POINTS; point++) {
                records[at + GAINS + point] += (units - oldUnits) * gains[point];
            }
            records[at + CLASS_UNITS] += Math.abs(units) - Math.abs(oldUnits);
            records[at + REACH] += reachSteps(option, units) - reachSteps(option, oldUnits);
        } else {
            records[at + SHORT_UNITS] += Math.min(0, oldUnits) - Math.min(0, units);
        }
        if (oldUnits == 0) {
            rows.setNext(row, firstOption(group));
            links[2 * group + 1] = row;
        } else if (units == 0) {
            unlink(group, row);
        }
        setRange(group, Long.MAX_VALUE, Long.MIN_VALUE);
    }

    /** A whole number, so that taking it off again leaves no residue. */
    private long reachSteps(int option, long units) {
        double reach = Math.abs((double) units) * (shared.instruments().largestScenario(option) + Rules.CLASS_MINIMUM);
        return (long) Math.ceil(Math.min(reach, GroupCharge.NARROW) / REACH_STEP);
    }

    private void unlink(int group, int row) {
        int before = firstOption(group);
        if (before == row) {
            links[2 * group + 1] = rows.next(row);
            return;
        }
        while (rows.next(before) != row) {
            before = rows.next(before);
        }
        rows.setNext(before, rows.next(row));
    }

    void refreshAll(long[] quotes) {
        for (int group = 0, limit = slots.limit(); group < limit; group++) {
            refresh(group, quotes);
        }
    }

    void refresh(int group, long[] quotes) {
        long mark = quotes[Quotes.WIDTH * slots.id(group)];
        if (mark < ranges[2 * group] || mark > ranges[2 * group + 1]) {
            workOut(group);
        }
    }

    private void workOut(int group) {
        GroupCharge charge = shared.groupCharge();
        try {
            setCharge(group, charge.narrow(this, group));
        } catch (ArithmeticException e) {
            setWideCharge(group, charge.wide(method, positions(group)));
        }
        setRange(group, charge.floor(), charge.ceiling());
    }

    private void setCharge(int group, long charge) {
        total.addProduct(-1, records[width * group + CHARGE]);
        total.add(charge);
        records[width * group + CHARGE] = charge;
        BigInteger wide = wideCharges == null ? null : wideCharges.remove(group);
        if (wide != null) {
            total.add(wide.negate());
        }
    }

    private void setWideCharge(int group, BigInteger charge) {
        setCharge(group, 0);
        if (wideCharges == null) {
            wideCharges = new HashMap<>();
        }
        wideCharges.put(group, charge);
        total.add(charge);
    }

    private void setRange(int group, long floor, long ceiling) {
        ranges[2 * group] = floor;
        ranges[2 * group + 1] = ceiling;
    }

    /** The group's options, and its stock if that is held, each as one lot. */
    List<Lot> positions(int group) {
        List<Lot> positions = new ArrayList<>();
        for (int row = firstOption(group); row != Slots.NONE; row = rows.next(row)) {
            positions.add(shared.lot(rows.instrument(row), rows.units(row)));
        }
        if (stockUnits(group) != 0) {
            positions.add(shared.lot(underlying(group), stockUnits(group)));
        }
        return positions;
    }
}
