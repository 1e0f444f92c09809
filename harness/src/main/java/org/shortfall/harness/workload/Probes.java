package org.shortfall.harness.workload;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Accounts whose crossing tick is known. Each is an ordinary account, of any size from the largest down, that also
 * holds a large position in a stock of its own. That stock steps down and up by turns, and the step outweighs whatever
 * else moves the account, so each step down puts it in shortfall.
 */
public final class Probes {
    /** The step, which is 4% of the stock's opening price. */
    static final long STEP_CENTS = 400;

    private final WorkloadInstruments instruments;
    private final int[] accounts;
    private final long[] halfPeriodsNs;
    private final long[] firstStepsNs;

    Probes(BookShape shape, WorkloadInstruments instruments, int slowdown) {
        this.instruments = instruments;
        int count = shape.probes();
        Dice dice = shape.dice("probes");
        // Spaced evenly by the logarithm of rank, but never close enough to crowd out the ordinary large accounts.
        accounts = IntStream.range(0, count)
                .map(probe -> 8 * probe + (int) StrictMath.pow(shape.accounts() * 0.6, (double) probe / count) - 1)
                .toArray();
        // Periods all differ, so that no probe stays in step with a node's timers.
        halfPeriodsNs = IntStream.range(0, count)
                .mapToLong(
                        probe -> Math.round((probe == 0 ? 0.25 : 1) * dice.between(probe, 900_000, 1_100_000)) * 1_000)
                .map(ns -> ns * slowdown)
                .toArray();
        firstStepsNs = IntStream.range(0, count)
                .mapToLong(probe -> Math.round(dice.between(-1 - probe, 200_000, 2_000_000)) * 1_000)
                .map(ns -> ns * slowdown)
                .toArray();
    }

    public int count() {
        return accounts.length;
    }

    /** Probe 0 is the largest account. */
    public int account(int probe) {
        return accounts[probe];
    }

    /** Negative for an account that is no probe. */
    public int probeOf(int account) {
        return Arrays.binarySearch(accounts, account);
    }

    public int instrument(int probe) {
        return instruments.probes.first() + probe;
    }

    /** The time of the tick that puts the account in shortfall, for the first time at {@code breach} 0. */
    public long breachNs(int probe, long breach) {
        return stepNs(probe, 2 * breach);
    }

    /** Whether the probe's stock is down at this time, so that its account is in shortfall. */
    public boolean isDown(int probe, long timeNs) {
        return timeNs >= firstStepsNs[probe] && (timeNs - firstStepsNs[probe]) / halfPeriodsNs[probe] % 2 == 0;
    }

    /** Whether the stock has had one price from the first of these times to the second. */
    public boolean isStill(int probe, long fromNs, long toNs) {
        return toNs - fromNs < halfPeriodsNs[probe] && isDown(probe, fromNs) == isDown(probe, toNs);
    }

    long stepNs(int probe, long step) {
        return firstStepsNs[probe] + step * halfPeriodsNs[probe];
    }

    long cents(int probe, long timeNs) {
        return instruments.openingCents(instrument(probe)) - (isDown(probe, timeNs) ? STEP_CENTS : 0);
    }
}
