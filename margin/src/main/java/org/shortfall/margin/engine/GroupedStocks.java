package org.shortfall.margin.engine;

import static org.shortfall.margin.accounts.ReadAhead.keep;
import static org.shortfall.margin.engine.Quantities.quantityIn;
import static org.shortfall.margin.engine.StressedLegs.ALONE;
import static org.shortfall.margin.engine.StressedLegs.GAINS;
import static org.shortfall.margin.engine.StressedLegs.netIn;
import static org.shortfall.margin.engine.StressedNets.CLASS_WIDTH;
import static org.shortfall.margin.engine.StressedNets.HEAD;
import static org.shortfall.margin.engine.StressedNets.SUMS;

import java.util.Arrays;
import org.shortfall.margin.rules.GroupCharge;
import org.shortfall.margin.rules.GroupCharge.QuickOffset;
import org.shortfall.model.Scenarios;

/**
 * Follows the ticks of the stocks in one class that is in a group. Each tick changes every holder's sums in the class, and with them its
 * results in the group.
 *
 * <p>Most holders have nothing else in the class. When the price is in cents and the rates are round, such a <i>lone</i>
 * leg's results are multiples of one step down and one step up. A tick then only adds to the group's {@link PendingSteps}, and reads neither net. The class's sums are out of
 * date until something else needs them, and are then worked out again from the leg.
 */
final class GroupedStocks {
    /** So many legs' nets, and theirs in the group, fit the fastest cache. */
    static final int TOGETHER = 64;

    private static final int COLUMNS = GAINS + Scenarios.POINTS;
    private static final int STEPS = Scenarios.POINTS / 2;
    private static final int NOT_LONE = 0;

    private final StressedNets nets;
    private final StressedNets group;
    private final StressedLists room;
    private final long offset;
    private final long quickOffset;

    /** For each net whose leg is lone, its net in the group, plus one. The net's {@link StressedNets#HEAD} then has the leg. */
    private int[] loneIn = {};

    GroupedStocks(StressedNets nets, StressedNets group, long offset, long quickOffset) {
        this.nets = nets;
        this.group = group;
        this.offset = offset;
        this.quickOffset = quickOffset;
        room = nets.families.stressed;
    }

    /**
     * Adds a stock's whole legs times their side's row of changes. The stock's reach must not have changed, and its amounts before must be
     * in {@link StressedLists#oldAmounts}. The {@link StressedNets#endChanges} of the class and the group must follow.
     */
    void add(int stock, long[] legs, int from, int to, long[] changes) {
        if (loneIn.length < nets.size()) {
            loneIn = Arrays.copyOf(loneIn, nets.size() + nets.size() / 4);
        }
        boolean mayBeLone = setStepChanges(changes);
        if (!mayBeLone) {
            restoreSums(legs, from, to, room.oldAmounts);
        }
        for (int start = from; start < to; start += TOGETHER) {
            int end = Math.min(to, start + TOGETHER);
            int others = addLoneLegs(legs, start, end);
            addOthers(stock, others, changes, mayBeLone);
        }
    }

    /** Works out how one share's steps change on each side. Returns false unless its results are multiples of steps, before and after. */
    private boolean setStepChanges(long[] changes) {
        long[] old = room.oldAmounts;
        long[] steps = room.stepChanges;
        long uneven = 0;
        for (int side = 0; side < 2; side++) {
            int row = side * COLUMNS;
            long sign = 1 - 2L * side;
            steps[side * PendingSteps.WIDTH + PendingSteps.ALONE] = changes[row + ALONE];
            for (int way = 0; way < 2; way++) {
                int nearest = row + GAINS + STEPS - 1 + way;
                long before = old[nearest];
                long after = before + changes[nearest];
                for (int step = 2; step <= STEPS; step++) {
                    int at = nearest + (2 * way - 1) * (step - 1);
                    uneven |= (old[at] - step * before) | (changes[at] - step * changes[nearest]);
                }
                uneven |= GroupCharge.roundedAway(before, offset) | GroupCharge.roundedAway(after, offset);
                steps[side * PendingSteps.WIDTH + PendingSteps.DOWN + way] =
                        sign * (GroupCharge.result(sign * after, offset) - GroupCharge.result(sign * before, offset));
            }
        }
        return uneven == 0;
    }

    /** Leaves the other legs in {@link StressedLists#sortedLegs}, and returns how many they are. The two sorts come in no order. */
    private int addLoneLegs(long[] legs, int from, int to) {
        long[] sorted = room.sortedLegs;
        int others = 0;
        int lone = TOGETHER;
        for (int slot = from; slot < to; slot++) {
            long leg = legs[slot];
            int inGroup = loneIn[StressedNets.netOrFirst(leg)];
            int isInUse = (int) ((quantityIn(leg) | -quantityIn(leg)) >>> 63);
            int isLone = -inGroup >>> 31;
            sorted[others] = leg;
            sorted[lone] = Quantities.pack(2 * (inGroup - isLone), quantityIn(leg));
            others += isInUse & ~isLone;
            lone += isInUse & isLone;
        }
        keep(nets.prefetch(sorted, 0, others));
        PendingSteps steps = group.pendingSteps();
        for (int i = TOGETHER; i < lone; i++) {
            int side = (int) (sorted[i] >> 63) & PendingSteps.WIDTH;
            steps.add(netIn(sorted[i]), quantityIn(sorted[i]), room.stepChanges, side);
        }
        return others;
    }

    private void addOthers(int stock, int count, long[] changes, boolean mayBeLone) {
        long[] legs = room.sortedLegs;
        for (int i = 0; i < count; i++) {
            keep(group.prefetch(nets.netInGroup(CLASS_WIDTH * netIn(legs[i])), true));
        }
        for (int i = 0; i < count; i++) {
            int net = netIn(legs[i]);
            int at = CLASS_WIDTH * net;
            if (nets.isChanging(net) || !nets.isQuick(at)) {
                nets.add(legs, i, i + 1, changes);
                continue;
            }
            addToBoth(at, quantityIn(legs[i]), changes, (int) (legs[i] >> 63) & COLUMNS);
            group.changeLater(nets.netInGroup(at));
            if (mayBeLone && nets.legCount(net) == 1) {
                loneIn[net] = nets.netInGroup(at) + 1;
                nets.data[at + HEAD] = Quantities.pack(stock, quantityIn(legs[i]));
            }
        }
    }

    /** Changes a net and its results in the group in one visit. It is written out, as the compiler's loop would check each index. */
    private void addToBoth(int at, long shares, long[] changes, int row) {
        long[] own = nets.data;
        long[] theirs = group.data;
        int sums = at + SUMS;
        int there = CLASS_WIDTH * nets.netInGroup(at) + SUMS;
        // A stock adds nothing to the minimum.
        own[sums + ALONE] += shares * changes[row + ALONE];
        theirs[there + ALONE] += shares * changes[row + ALONE];
        theirs[there + 11] += addGain(own, sums + 11, shares * changes[row + 11]);
        theirs[there + 2] += addGain(own, sums + 2, shares * changes[row + 2]);
        theirs[there + 3] += addGain(own, sums + 3, shares * changes[row + 3]);
        theirs[there + 4] += addGain(own, sums + 4, shares * changes[row + 4]);
        theirs[there + 5] += addGain(own, sums + 5, shares * changes[row + 5]);
        theirs[there + 6] += addGain(own, sums + 6, shares * changes[row + 6]);
        theirs[there + 7] += addGain(own, sums + 7, shares * changes[row + 7]);
        theirs[there + 8] += addGain(own, sums + 8, shares * changes[row + 8]);
        theirs[there + 9] += addGain(own, sums + 9, shares * changes[row + 9]);
        theirs[there + 10] += addGain(own, sums + 10, shares * changes[row + 10]);
    }

    /** Returns the change in what the gain counts for in the group. */
    private long addGain(long[] sums, int at, long change) {
        long before = sums[at];
        sums[at] = before + change;
        return QuickOffset.result(before + change, quickOffset) - QuickOffset.result(before, quickOffset);
    }

    /** Brings the sums of a net whose leg is lone up to date. The leg is then like any other until its next tick. */
    void restoreSums(int net) {
        long leg = nets.data[CLASS_WIDTH * net + HEAD];
        room.list(Quantities.ownerIn(leg)).copyRows(room.oldAmounts);
        restoreSums(net, quantityIn(leg), room.oldAmounts);
    }

    /** The same for any of a stock's legs that are lone, by the rows of amounts that the group has counted them at. */
    void restoreSums(long[] legs, int from, int to, long[] amounts) {
        for (int slot = from; slot < to; slot++) {
            int net = netIn(legs[slot]);
            if (quantityIn(legs[slot]) != 0 && net < loneIn.length && loneIn[net] != NOT_LONE) {
                restoreSums(net, quantityIn(legs[slot]), amounts);
            }
        }
    }

    private void restoreSums(int net, long shares, long[] amounts) {
        int at = CLASS_WIDTH * net;
        int row = shares < 0 ? COLUMNS : 0;
        for (int column = ALONE; column < COLUMNS; column++) {
            nets.data[at + SUMS + column] = shares * amounts[row + column];
        }
        nets.data[at + HEAD] = 0;
        loneIn[net] = NOT_LONE;
    }

    /** Reads what {@link #add} starts from. */
    long prefetch() {
        return loneIn.length == 0 ? 0 : (long) loneIn[0] + loneIn[loneIn.length - 1];
    }
}
