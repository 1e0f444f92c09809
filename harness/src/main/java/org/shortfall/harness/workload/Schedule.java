package org.shortfall.harness.workload;

import java.util.List;
import org.shortfall.model.Limits;

/**
 * One run's traffic: a warm-up that climbs to the first step's rates in its first half, then each step in turn. Times count from the start of the
 * warm-up.
 *
 * @param bursts false spaces the traffic evenly
 */
public record Schedule(long seed, Day day, boolean bursts, int warmUpS, int stepLengthS, List<Load> steps) {
    public static final long NS_PER_S = 1_000_000_000L;

    public Schedule {
        Limits.whole("the warm-up in seconds", warmUpS, 0, 3_600);
        Limits.whole("the length in seconds", stepLengthS, 1, 86_400);
        Limits.whole("the number of steps", steps.size(), 1, 100);
        steps = List.copyOf(steps);
    }

    public int seconds() {
        return warmUpS + stepLengthS * steps.size();
    }

    public long endNs() {
        return seconds() * NS_PER_S;
    }

    /** When every instrument ticks for the last time: a moment after the end, so that the burst is in nobody's wait. */
    public long closingNs() {
        return endNs() + 300_000_000;
    }

    /** The step that a moment is measured in, or -1 during the warm-up. */
    public int stepAt(long timeNs) {
        long measuredS = timeNs / NS_PER_S - warmUpS;
        return measuredS < 0 ? -1 : (int) Math.min(steps.size() - 1, measuredS / stepLengthS);
    }

    /** The second in which the day's event, such as an auction or a crash, takes place. */
    public int eventS() {
        return warmUpS + stepLengthS * steps.size() / 2;
    }

    public Load loadIn(int second) {
        Load load = steps.get(Math.max(0, stepAt(second * NS_PER_S)));
        int climbS = warmUpS / 2;
        if (second < climbS) {
            return load.times((second + 1.0) / (climbS + 1));
        }
        return day == Day.AUCTION && second == eventS()
                ? new Load(5 * load.fillsPerS(), 5 * load.ticksPerS(), load.readsPerS())
                : load;
    }

    Dice dice(String purpose) {
        return new Dice(seed).fork(purpose);
    }
}
