package org.shortfall.harness.workload;

import java.util.Objects;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;

/**
 * Everything that the opening book depends on. Scale 1 is 120,000 accounts with 9 million positions in 60,000
 * instruments. Above it instruments grow faster than accounts and ticks more slowly, to 1.2 million and 10 million a
 * second at scale 10.
 *
 * @param wide twenty times the instruments, and the largest account holds each of its instruments only once
 * @param untidy like a real broker's book, with {@link TrafficShape traffic} to match. The tidy one stays as it is from
 *     release to release, so that they can be compared
 * @param share 1 for the whole book. Otherwise it is the part of one shard among so many, the one with the largest account:
 *     its own accounts, fills and reads, and all of the instruments and ticks
 */
public record BookShape(double scale, long seed, boolean wide, boolean untidy, int share, MarketShape market) {
    public BookShape {
        if (!(scale >= 0.001 && scale <= 10)) {
            throw new InvalidInputException("scale " + scale + " is outside 0.001 to 10");
        }
        // The notes of runs by release 0.3 have none.
        share = Math.max(1, share);
        // A smaller share would be over half the largest account, or smaller than the smallest book.
        Limits.whole("--share at this scale", share, 1, (long) Math.min(15 * Math.max(1, scale), scale / 0.001));
        // The notes of runs by release 0.5 and earlier have none.
        market = Objects.requireNonNullElse(market, MarketShape.STANDARD);
        if (!untidy && (market.longChains() || market.groupedStocks())) {
            throw new InvalidInputException(
                    "the tidy book has no chains or groups: leave out --tidy to use --long-chains or --grouped-stocks");
        }
    }

    /** With the standard instruments. */
    public BookShape(double scale, long seed, boolean wide, boolean untidy, int share) {
        this(scale, seed, wide, untidy, share, MarketShape.STANDARD);
    }

    /** The whole book. */
    public BookShape(double scale, long seed, boolean wide, boolean untidy) {
        this(scale, seed, wide, untidy, 1);
    }

    /** The tidy book. */
    public BookShape(double scale, long seed, boolean wide) {
        this(scale, seed, wide, false);
    }

    public int accounts() {
        return (int) Math.round(120_000 * scale / share);
    }

    public long positions() {
        return Math.round(9_000_000 * scale / share);
    }

    public int largestAccountPositions() {
        return (int) Math.round(300_000 * Math.min(1, scale));
    }

    public int instruments() {
        return (int) (wide ? 20 * Math.round(60_000 * Math.min(1, scale)) : grown(60_000, 20));
    }

    public int feeds() {
        return scale > 1 ? 12 : untidy ? 1 << dice("feeds").below(0, 4) : 4;
    }

    /** The share of instruments that never tick after a run's opening image. */
    double silentShare() {
        return untidy ? dice("silence").between(0, 0.02, 0.1) : 0;
    }

    public int probes() {
        return Math.min(240, accounts() / 20);
    }

    public Load peak() {
        return new Load(
                Math.round(400_000 * scale / share), grown(1_500_000, 10 / 1.5), Math.round(50_000 * scale / share));
    }

    private long grown(double atScaleOne, double factorAtScaleTen) {
        return Math.round(
                atScaleOne * (scale <= 1 ? scale : StrictMath.pow(factorAtScaleTen, StrictMath.log10(scale))));
    }

    Dice dice(String purpose) {
        return new Dice(seed).fork(purpose);
    }
}
