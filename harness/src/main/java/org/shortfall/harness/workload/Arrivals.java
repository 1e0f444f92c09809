package org.shortfall.harness.workload;

import java.util.function.ToDoubleFunction;

/**
 * The moments at which one stream's events fall, in whole microseconds. Each second has exactly its scheduled count,
 * spread unevenly over slots of 10 ms. All streams share the same busy slots, as they do in a market.
 */
final class Arrivals {
    static final long NEVER = Long.MAX_VALUE;

    private static final int SLOTS_PER_S = 100;
    private static final long SLOT_US = 10_000;
    private static final double BURST_CHANCE = 0.04;

    private final Schedule schedule;
    private final ToDoubleFunction<Load> rate;
    private final Dice bursts;
    private final Dice jitter;
    private final double[] doneBySlotEnd = new double[SLOTS_PER_S];
    private long slot = -1;
    private long countInSecond;
    private long countBeforeSlot;
    private long countInSlot;
    private long takenInSlot;

    Arrivals(Schedule schedule, Dice jitter, ToDoubleFunction<Load> rate) {
        this.schedule = schedule;
        this.rate = rate;
        this.bursts = schedule.dice("bursts");
        this.jitter = jitter;
    }

    long total() {
        long total = 0;
        for (int second = 0; second < schedule.seconds(); second++) {
            total += countIn(second);
        }
        return total;
    }

    /** The next event's time, or {@link #NEVER} once the schedule has ended. */
    long nextNs() {
        while (takenInSlot == countInSlot) {
            if (slot + 1 == (long) schedule.seconds() * SLOTS_PER_S) {
                return NEVER;
            }
            enterNextSlot();
        }
        double place = (takenInSlot + jitter.uniform(slot << 24 | takenInSlot)) / countInSlot;
        takenInSlot++;
        return (slot * SLOT_US + (long) (place * SLOT_US)) * 1_000;
    }

    private long countIn(int second) {
        return Math.round(rate.applyAsDouble(schedule.loadIn(second)));
    }

    private void enterNextSlot() {
        slot++;
        countBeforeSlot += countInSlot;
        int slotInSecond = (int) (slot % SLOTS_PER_S);
        if (slotInSecond == 0) {
            shapeSecond();
        }
        double done = doneBySlotEnd[slotInSecond] / doneBySlotEnd[SLOTS_PER_S - 1];
        // The offset keeps slow streams from all falling in the same slots.
        double offset = jitter.uniform(-1 - slot / SLOTS_PER_S);
        countInSlot = Math.min(countInSecond, (long) (done * countInSecond + offset)) - countBeforeSlot;
        takenInSlot = 0;
    }

    private void shapeSecond() {
        countInSecond = countIn((int) (slot / SLOTS_PER_S));
        countBeforeSlot = 0;
        double sum = 0;
        for (int i = 0; i < SLOTS_PER_S; i++) {
            sum += schedule.bursts() ? busyness(slot + i) : 1;
            doneBySlotEnd[i] = sum;
        }
    }

    private double busyness(long slot) {
        return bursts.uniform(2 * slot) < BURST_CHANCE
                ? bursts.between(2 * slot + 1, 2, 3.5)
                : bursts.between(2 * slot + 1, 0.55, 1.3);
    }
}
