package org.shortfall.margin.engine;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Terms;

/**
 * Keeps each held option's {@link Positions} at no less than its {@linkplain Rules#leastOptionValue least value}, without
 * a look at every option on each tick of its underlying.
 *
 * <p>An underlying has a band around its mark, and each list knows the highest floor that its option has in that band.
 * Only options marked under that are watched, and looked at on every tick. The rest wait until the band is left.
 */
final class Floors {
    /** Half a floor's allowance, so an option that is marked at its intrinsic value is not watched. */
    private static final long BAND_DIVISOR = 100;

    private final ByInstrument index;
    private final Instruments instruments;
    private final BitSet withBand = new BitSet();
    /** Underlyings whose options may not stand at their values. */
    private final BitSet unsettled = new BitSet();

    private @Nullable Band[] bands = new Band[0];

    private final int[] batch = new int[64];
    private int batched;

    @SuppressWarnings("unused") // Written so that the compiler keeps the reads that fetch memory ahead.
    private long touched;

    /** Moves an option's list. */
    @FunctionalInterface
    interface Mover {
        void move(int option, long value);
    }

    private static final class Band {
        long least;
        long most;
        /** Null if there are none. Some may since have had new terms, or lost their lists. */
        @Nullable
        IntHashSet watched;

        Band(long mark) {
            centerOn(mark);
        }

        void centerOn(long mark) {
            least = mark - Math.abs(mark) / BAND_DIVISOR;
            most = mark + Math.abs(mark) / BAND_DIVISOR;
        }

        boolean holds(long mark) {
            return least <= mark && mark <= most;
        }

        void watch(int option) {
            watched = Objects.requireNonNullElseGet(watched, IntHashSet::new);
            watched.add(option);
        }
    }

    Floors(ByInstrument index, Instruments instruments) {
        this.index = index;
        this.instruments = instruments;
    }

    boolean hasBand(int underlying) {
        return withBand.get(underlying);
    }

    /** Starts to follow a list, if its instrument has a floor. */
    void follow(int option, Positions list) {
        if (!instruments.hasFloor(option)) {
            list.highestFloor = Long.MIN_VALUE;
            return;
        }
        int underlying = instruments.terms(option).underlying();
        if (!hasBand(underlying)) {
            bands = underlying < bands.length ? bands : Arrays.copyOf(bands, underlying + underlying / 4 + 1);
            bands[underlying] = new Band(instruments.mark(underlying));
            withBand.set(underlying);
        }
        Band band = band(underlying);
        list.highestFloor = highestFloor(option, band);
        // The underlying may have left the band, with a tick that is not applied yet.
        if (instruments.mark(option) < Math.max(list.highestFloor, list.mark())) {
            band.watch(option);
        }
    }

    /** For one that {@link #hasBand}. */
    void underlyingTicked(int underlying, long mark) {
        Band band = band(underlying);
        if (band.watched != null || !band.holds(mark)) {
            unsettled.set(underlying);
        }
    }

    /** The option has ticked to under its highest floor. {@link #settle} will move its list. */
    void tickedLow(int option) {
        int underlying = instruments.terms(option).underlying();
        band(underlying).watch(option);
        unsettled.set(underlying);
    }

    /** Follows the ticks, once they are all among the latest marks. */
    void settle(Mover mover) {
        for (int next = unsettled.nextSetBit(0); next >= 0; next = unsettled.nextSetBit(next + 1)) {
            if (!band(next).holds(instruments.mark(next))) {
                moveBand(next);
            }
        }
        followBatch();
        for (int next = unsettled.nextSetBit(0); next >= 0; next = unsettled.nextSetBit(next + 1)) {
            Band band = band(next);
            if (band.watched != null) {
                settleWatched(next, band.watched, mover);
                band.watched = band.watched.isEmpty() ? null : band.watched;
            }
        }
        unsettled.clear();
    }

    private void moveBand(int underlying) {
        band(underlying).centerOn(instruments.mark(underlying));
        for (int option = instruments.firstOptionOn(underlying);
                option != Instruments.END;
                option = instruments.nextOption(option)) {
            batch[batched] = option;
            batched += index.withPositions.get(option) ? 1 : 0;
            if (batched == batch.length) {
                followBatch();
            }
        }
    }

    /** A crash moves every band several times a second, so the options are read ahead together. */
    private void followBatch() {
        long read = 0;
        for (int i = 0; i < batched; i++) {
            read += instruments.touch(batch[i]) + index.positions(batch[i]).touch();
        }
        touched = read;
        for (int i = 0; i < batched; i++) {
            follow(batch[i], index.positions(batch[i]));
        }
        batched = 0;
    }

    private void settleWatched(int underlying, IntHashSet watched, Mover mover) {
        for (IntHashSet.IntIterator each = watched.iterator(); each.hasNext(); ) {
            int option = each.nextValue();
            boolean followed =
                    index.withPositions.get(option) && instruments.terms(option).underlying() == underlying;
            if (followed) {
                mover.move(option, instruments.valuedAt(option));
            }
            if (!followed || instruments.mark(option) >= index.positions(option).highestFloor) {
                each.remove();
            }
        }
    }

    /** A call's floor only rises with its underlying, and a put's only falls. */
    private long highestFloor(int option, Band band) {
        Terms terms = instruments.terms(option);
        return Math.max(Rules.leastOptionValue(terms, band.least), Rules.leastOptionValue(terms, band.most));
    }

    private Band band(int underlying) {
        return Objects.requireNonNull(bands[underlying]);
    }
}
