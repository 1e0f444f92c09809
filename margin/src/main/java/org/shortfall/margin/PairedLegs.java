package org.shortfall.margin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.shortfall.model.RuleChange;

/** Room in which a {@link PairedFamily} pairs one net. Its options are numbered in the order of their instruments. */
final class PairedLegs {
    final List<Pairing.HeldOption> options = new ArrayList<>();
    List<Strategy> strategies = List.of();

    /** By option: its instrument above its place in the net. */
    private long[] ids = new long[8];
    /** By option: the units that no strategy takes, negative if short. */
    private long[] lone = new long[8];

    private int count;

    @FunctionalInterface
    interface LegVisitor {
        /** {@code units} are negative if short. */
        void leg(int option, long units);
    }

    void start() {
        count = 0;
        options.clear();
    }

    void addOption(int instrument, int leg) {
        if (count == ids.length) {
            ids = Arrays.copyOf(ids, 2 * count);
            lone = new long[2 * count];
        }
        ids[count++] = (long) instrument << Integer.SIZE | leg;
    }

    /** After the last {@link #addOption}. Returns how many there are. The caller then fills in {@link #options}. */
    int sort() {
        Arrays.sort(ids, 0, count);
        return count;
    }

    void pair(long shares, Instruments instruments) {
        strategies = instruments.has(RuleChange.STRATEGIES)
                ? Pairing.of(shares, options, instruments.today(), instruments.version())
                : List.of();
        for (int option = 0; option < count; option++) {
            lone[option] = options.get(option).units();
        }
        for (int i = 0; i < strategies.size(); i++) {
            forEachLeg(strategies.get(i), (option, units) -> lone[option] -= units);
        }
    }

    int instrument(int option) {
        return (int) (ids[option] >>> Integer.SIZE);
    }

    int leg(int option) {
        return (int) ids[option];
    }

    long lone(int option) {
        return lone[option];
    }

    static void forEachLeg(Strategy strategy, LegVisitor visitor) {
        switch (strategy) {
            case Strategy.Combination(Strategy.Shape shape, long units, long _, int call, int put) -> {
                if (call != Strategy.NO_LEG) {
                    visitor.leg(call, shape.callSign * units);
                }
                if (put != Strategy.NO_LEG) {
                    visitor.leg(put, shape.putSign * units);
                }
            }
            case Strategy.Spread spread -> {
                for (Strategy.Cover cover : spread.covers()) {
                    visitor.leg(cover.shortLeg(), -cover.units());
                    visitor.leg(cover.longLeg(), cover.units());
                }
            }
        }
    }
}
