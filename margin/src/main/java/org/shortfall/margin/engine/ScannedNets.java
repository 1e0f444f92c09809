package org.shortfall.margin.engine;

import static org.shortfall.margin.engine.StressedLegs.GAINS;
import static org.shortfall.margin.rules.FuturesScan.SCENARIOS;

import org.agrona.collections.IntArrayList;
import org.shortfall.margin.rules.Mixed;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Scenarios;

/** The nets of a class of futures and the options on them, under either method. They add a charge for spreads to the worst loss. */
final class ScannedNets extends StressedNets {
    // Two more columns, which count the contracts of futures.
    static final int LONGS = GAINS + SCENARIOS;
    static final int SHORTS = LONGS + 1;

    /** A field after the sums: the greatest among the net's futures. */
    private static final int SPREAD_MARGIN = SUMS + SHORTS + 1;

    private static final int WIDTH = SPREAD_MARGIN + 1;

    ScannedNets(Families families, int key) {
        super(families, key, SCENARIOS, SHORTS + 1, WIDTH, null, 0);
    }

    @Override
    public int setLeg(int net, int leg, int instrument, long millionths, boolean isWide) {
        int at = WIDTH * net;
        if (leg == NO_SLOT) {
            data[at + SPREAD_MARGIN] = Math.max(data[at + SPREAD_MARGIN], spreadMarginOf(instrument));
        } else if (millionths == 0 && families.instruments.underlying(instrument) == Terms.NO_UNDERLYING) {
            data[at + SPREAD_MARGIN] = greatestSpreadMargin(sleeveOf(net));
        }
        return super.setLeg(net, leg, instrument, millionths, isWide);
    }

    /** A scan has six more points than a class. */
    @Override
    void addOption(long[] legs, int from, int to, long[] amounts) {
        super.addOption(legs, from, to, amounts);
        for (int slot = from; slot < to; slot++) {
            long times = Quantities.quantityIn(legs[slot]);
            int sums = WIDTH * netOrFirst(legs[slot]) + SUMS;
            for (int column = GAINS + Scenarios.POINTS; column < GAINS + SCENARIOS; column++) {
                data[sums + column] += times * amounts[column];
            }
        }
    }

    private long spreadMarginOf(int instrument) {
        Terms terms = families.instruments.terms(instrument);
        return terms.kind().isOption() ? 0 : terms.risk().spreadMargin();
    }

    /** A leg that is being removed has already left its owner's entries. */
    private long greatestSpreadMargin(int sleeve) {
        IntArrayList named = families.instruments.namedIn(FamilyKeys.numberOf(key));
        long greatest = 0;
        for (int i = 0; i < named.size(); i++) {
            if (families.entriesOf(sleeve).isChargedIn(named.getInt(i), sleeve, key)) {
                greatest = Math.max(greatest, spreadMarginOf(named.getInt(i)));
            }
        }
        return greatest;
    }

    @Override
    boolean fits(int at) {
        return super.fits(at) && (spreads(at) + 1.0) * data[at + SPREAD_MARGIN] < MOST_CHARGE;
    }

    @Override
    long addOn(int at) {
        return spreads(at) * data[at + SPREAD_MARGIN];
    }

    @Override
    Mixed exactAddOn(int at) {
        return exact(at + SUMS + LONGS).min(exact(at + SUMS + SHORTS)).times(data[at + SPREAD_MARGIN]);
    }

    private long spreads(int at) {
        return Math.min(data[at + SUMS + LONGS], data[at + SUMS + SHORTS]);
    }
}
