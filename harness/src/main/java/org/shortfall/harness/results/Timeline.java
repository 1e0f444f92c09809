package org.shortfall.harness.results;

import java.util.Arrays;
import org.shortfall.harness.workload.Schedule;

/**
 * Counts in slots of 20 ms, from the start of a run until a minute after its end. Anything later goes in the last slot.
 *
 * @param counts by {@link Count} and slot
 * @param longestWaitsUs the longest fill-to-answer wait that ended in each slot
 */
@SuppressWarnings("ArrayRecordComponent") // counters, never compared
public record Timeline(int[][] counts, long[] longestWaitsUs) {
    public static final long SLOT_NS = 20_000_000;

    private static final long TAIL_NS = 60 * Schedule.NS_PER_S;

    static Timeline of(Schedule schedule) {
        int slots = (int) ((schedule.endNs() + TAIL_NS) / SLOT_NS);
        return new Timeline(new int[Count.values().length][slots], new long[slots]);
    }

    @SuppressWarnings("EnumOrdinal") // the hot path; result files carry a version
    private int[] row(Count count) {
        return counts[count.ordinal()];
    }

    private int slotAt(long timeNs) {
        return Math.clamp(timeNs / SLOT_NS, 0, longestWaitsUs.length - 1);
    }

    public void count(Count count, long nowNs, int amount) {
        row(count)[slotAt(nowNs)] += amount;
    }

    void noteWait(long nowNs, long waitNs) {
        int slot = slotAt(nowNs);
        longestWaitsUs[slot] = Math.max(longestWaitsUs[slot], waitNs / 1_000);
    }

    public long sum(Count count, long fromNs, long toNs) {
        return Arrays.stream(row(count), slotAt(fromNs), slotAt(toNs))
                .asLongStream()
                .sum();
    }

    public long total(Count count) {
        return Arrays.stream(row(count)).asLongStream().sum();
    }

    public double longestWaitMs(long fromNs, long toNs) {
        return Arrays.stream(longestWaitsUs, slotAt(fromNs), slotAt(toNs)).max().orElse(0) / 1_000.0;
    }

    void add(Timeline other) {
        for (int slot = 0; slot < longestWaitsUs.length; slot++) {
            longestWaitsUs[slot] = Math.max(longestWaitsUs[slot], other.longestWaitsUs[slot]);
            for (int row = 0; row < counts.length; row++) {
                counts[row][slot] += other.counts[row][slot];
            }
        }
    }
}
