package org.shortfall.harness.workload;

/**
 * Every instrument's price at any moment of a run. A stock follows the market by its beta, wanders on its own, and
 * bounces between bid and ask; an option follows its underlying, a fund its index, and a future its first month. The wandering is a sum of noises of four wavelengths, which
 * looks like a random walk but can be read at any time without replaying the past.
 */
public final class PricePaths {
    /** The shortest noise's amplitude, which makes 0.02% in a second: a busy day, of about 50% a year. */
    private static final double SHORTEST_AMPLITUDE = 0.0001;

    private static final double MARKET_SHARE_OF_NOISE = 0.6;
    private static final double MOST_BETA = 1.5;
    private static final double CRASH_FALL = 0.11;
    private static final long CRASH_NS = 500_000_000;

    private final WorkloadInstruments instruments;
    private final Probes probes;
    private final long crashStartNs;
    private final Dice noise;
    private final Dice betas;
    private final Dice bounces;

    @SuppressWarnings("unused") // Written so that the compiler keeps the reads that fetch memory ahead.
    private long fetched;

    PricePaths(WorkloadInstruments instruments, Probes probes, Schedule schedule) {
        this.instruments = instruments;
        this.probes = probes;
        crashStartNs = schedule.day() == Day.CRASH ? schedule.eventS() * Schedule.NS_PER_S : Long.MAX_VALUE;
        noise = schedule.dice("noise");
        betas = schedule.dice("betas");
        bounces = schedule.dice("bounces");
    }

    public long cents(int instrument, long timeNs) {
        if (instruments.isSilent(instrument)) {
            return instruments.openingCents(instrument);
        }
        if (instruments.probes.holds(instrument)) {
            return probes.cents(instrument - instruments.probes.first(), timeNs);
        }
        int leader = instruments.pricing.leader(instrument);
        double marketMove = MARKET_SHARE_OF_NOISE * wander(-1, timeNs) - CRASH_FALL * crashProgress(timeNs);
        double move = instruments.isSilent(instruments.pricing.underlying(instrument))
                ? 0
                : betas.between(leader, 0.5, MOST_BETA) * marketMove + wander(leader, timeNs);
        double mid = instruments.pricing.centsAfter(instrument, move);
        return Math.max(1, Math.round(mid + bounces.between(timeNs * 31 + instrument, -1, 1)));
    }

    /** Reads ahead what pricing a range of these will need. It only makes that faster. */
    void fetch(int[] coming, int from, int to) {
        long sum = 0;
        for (int row = from; row < to; row++) {
            sum += instruments.pricing.prefetch(coming[row]);
        }
        fetched = sum;
    }

    /** Whether a stock with the highest beta falls by over 5% while half of the ticks go once round all the instruments. */
    static boolean outrunsTicks(int instruments, Load load) {
        double roundNs = 2.0 * instruments / load.ticksPerS() * Schedule.NS_PER_S;
        return MOST_BETA * CRASH_FALL * roundNs / CRASH_NS > 0.05;
    }

    /** While prices fall, and as long again. */
    boolean crashing(long timeNs) {
        return timeNs >= crashStartNs && timeNs - crashStartNs < 2 * CRASH_NS;
    }

    private double crashProgress(long timeNs) {
        return timeNs < crashStartNs ? 0 : Math.min(1, (double) (timeNs - crashStartNs) / CRASH_NS);
    }

    /** The wavelengths are 0.13 s, 2 s, 34 s and 9 minutes. */
    private double wander(int path, long timeNs) {
        return SHORTEST_AMPLITUDE * wave(path, 27, timeNs)
                + 4 * SHORTEST_AMPLITUDE * wave(path, 31, timeNs)
                + 16 * SHORTEST_AMPLITUDE * wave(path, 35, timeNs)
                + 64 * SHORTEST_AMPLITUDE * wave(path, 39, timeNs);
    }

    /** From -1 to 1, with a wavelength of 2^shift ns. */
    private double wave(int path, int shift, long timeNs) {
        long knot = timeNs >> shift;
        long key = (long) path << 32 | (long) shift << 24 | knot;
        double along = (double) (timeNs - (knot << shift)) / (1L << shift);
        double before = knot == 0 ? 0 : noise.between(key, -1, 1);
        return before + along * (noise.between(key + 1, -1, 1) - before);
    }
}
