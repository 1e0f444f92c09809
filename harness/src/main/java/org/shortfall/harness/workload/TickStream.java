package org.shortfall.harness.workload;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/** One feed's ticks in order of time, as a cursor. Every site is sent the same ones, subject to its {@link FeedFaults}. */
public final class TickStream {
    /** Draws in a loop of their own wait for memory together. */
    private static final int DRAWN_AHEAD = 256;

    private record ProbeStep(int probe, long step, long timeNs) {}

    private final Probes probes;
    private final PricePaths prices;
    private final int[] instruments;
    private final Lottery popularity;
    private final Arrivals arrivals;
    private final Dice dice;
    private final long endNs;
    private final PriorityQueue<ProbeStep> probeSteps =
            new PriorityQueue<>(Comparator.comparingLong(ProbeStep::timeNs).thenComparingInt(ProbeStep::probe));

    private final int[] drawn = new int[DRAWN_AHEAD];
    private long ordinaryTicks;
    private long nextOrdinaryNs;
    private long timeNs;
    private int instrument;

    TickStream(Workload workload, Schedule schedule, int feed) {
        WorkloadInstruments market = workload.instruments();
        probes = workload.probes();
        prices = workload.prices(schedule);
        instruments = Arrays.stream(market.instrumentsOn(feed))
                .filter(i -> !market.probes.holds(i) && !market.isSilent(i))
                .toArray();
        double[] weights =
                Arrays.stream(instruments).mapToDouble(market::tickWeight).toArray();
        popularity = new Lottery(weights);
        double share = workload.tickShareOf(feed);
        dice = schedule.dice("ticks").fork(feed);
        Bursts bursts =
                new Bursts(schedule, TrafficShape.of(workload.shape(), schedule).burstsPerS());
        arrivals = new Arrivals(schedule, bursts, dice.fork("times"), load -> load.ticksPerS() * share);
        endNs = schedule.endNs();
        nextOrdinaryNs = arrivals.nextNs();
        for (int probe = 0; probe < probes.count(); probe++) {
            if (market.feedOf(probes.instrument(probe)) == feed) {
                plan(probe, 0);
            }
        }
    }

    /** Moves to the next tick, if there is one. */
    public boolean next() {
        ProbeStep step = probeSteps.peek();
        if (step != null && step.timeNs() <= nextOrdinaryNs) {
            probeSteps.remove();
            timeNs = step.timeNs();
            instrument = probes.instrument(step.probe());
            plan(step.probe(), step.step() + 1);
            return true;
        }
        if (nextOrdinaryNs == Arrivals.NEVER) {
            return false;
        }
        timeNs = nextOrdinaryNs;
        nextOrdinaryNs = arrivals.nextNs();
        instrument = pick(ordinaryTicks++);
        return true;
    }

    /** In a crash every other tick goes round all the instruments, so that even the quietest moves. */
    private int pick(long tick) {
        int row = (int) (tick % DRAWN_AHEAD);
        if (row == 0) {
            for (int ahead = 0; ahead < DRAWN_AHEAD; ahead++) {
                drawn[ahead] = instruments[popularity.draw(dice.bits(tick + ahead))];
            }
        }
        return tick % 2 == 0 && prices.crashing(timeNs)
                ? instruments[(int) (tick / 2 % instruments.length)]
                : drawn[row];
    }

    private void plan(int probe, long step) {
        long stepNs = probes.stepNs(probe, step);
        if (stepNs < endNs) {
            probeSteps.add(new ProbeStep(probe, step, stepNs));
        }
    }

    public long timeNs() {
        return timeNs;
    }

    public int instrument() {
        return instrument;
    }

    public long priceCents() {
        return prices.cents(instrument, timeNs);
    }

    /** How long after its source's time a tick of the feed reaches the site: up to half a millisecond. */
    public static long delayNs(int feed, int site) {
        return (feed + site) % Source.SITES * 250_000L;
    }
}
