package org.shortfall.harness.workload;

import java.util.Arrays;
import java.util.stream.IntStream;

/** A book, and the traffic on it for any schedule. Immutable; each stream that it makes belongs to one thread. */
public final class Workload {
    private final BookShape shape;
    private final WorkloadInstruments instruments;
    private final WorkloadAccounts accounts;
    private final Probes probes;
    private final WorkloadPositions positions;
    private final Lottery instrumentPopularity;
    private final double totalTickWeight;

    public Workload(BookShape shape) {
        this(shape, 1);
    }

    /** @param probeSlowdown how many times less often than for a benchmark the {@link Probes} cross */
    public Workload(BookShape shape, int probeSlowdown) {
        this.shape = shape;
        instruments = new WorkloadInstruments(shape);
        accounts = new WorkloadAccounts(shape);
        probes = new Probes(shape, instruments, probeSlowdown);
        positions = new WorkloadPositions(shape, instruments, accounts, probes);
        double[] weights = IntStream.range(0, instruments.probes.first())
                .mapToDouble(instruments::tickWeight)
                .toArray();
        instrumentPopularity = new Lottery(IntStream.range(0, weights.length)
                .mapToDouble(i -> instruments.indexes.holds(i) ? 0 : weights[i])
                .toArray());
        totalTickWeight = IntStream.range(0, weights.length)
                .filter(i -> !instruments.isSilent(i))
                .mapToDouble(i -> weights[i])
                .sum();
    }

    public BookShape shape() {
        return shape;
    }

    public WorkloadInstruments instruments() {
        return instruments;
    }

    public WorkloadAccounts accounts() {
        return accounts;
    }

    public Probes probes() {
        return probes;
    }

    public WorkloadPositions positions() {
        return positions;
    }

    public PricePaths prices(Schedule schedule) {
        return new PricePaths(instruments, probes, schedule);
    }

    public FillStream fills(Schedule schedule, Source source) {
        return new FillStream(this, schedule, source);
    }

    public TickStream ticks(Schedule schedule, int feed) {
        return new TickStream(this, schedule, feed);
    }

    public ReadStream reads(Schedule schedule, Source source) {
        return new ReadStream(accounts, schedule, source);
    }

    int drawInstrument(long randomBits) {
        return instrumentPopularity.draw(randomBits);
    }

    /** The feed's part of all ticks, apart from the probes'. */
    public double tickShareOf(int feed) {
        return Arrays.stream(instruments.instrumentsOn(feed))
                        .filter(i -> !instruments.probes.holds(i) && !instruments.isSilent(i))
                        .mapToDouble(instruments::tickWeight)
                        .sum()
                / totalTickWeight;
    }
}
