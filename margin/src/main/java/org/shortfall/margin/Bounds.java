package org.shortfall.margin;

import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.IntArrayList;
import org.shortfall.model.Decimals;

/**
 * Shows which accounts cannot have crossed zero since they were last valued, so that a sweep can skip them.
 *
 * <p>Each mark has a narrow band around an anchor. Each {@link Sleeve} has a watch, whose room is how far its excess
 * may move. Think of the excess as it would be with every mark at its anchor. The real excess is within the watch's
 * noise of that, both when it was valued and now, so twice the noise comes off the room at the start. After that a
 * tick inside its band costs nothing. One outside moves the anchor, and takes the most that this could matter from
 * each holder's room. A fill does the same. A watch with no room left is due.
 *
 * <p>Floating point is safe here because every estimate errs upward, and it only decides who is valued exactly.
 */
final class Bounds {
    private static final double DUE = -1;
    private static final double UNUSED = Double.POSITIVE_INFINITY;
    /** Covers the rounding of per-unit charges. */
    private static final double ROUNDING_PER_UNIT = 4;
    /** Covers the rounding of doubles. */
    private static final double SAFE_SHARE = 0.999;

    private static final long BID_ASK_BOUNCE = Decimals.ONE / 50;

    private final Holders holders = new Holders();
    private final IntArrayList unused = new IntArrayList();

    /** By instrument: the anchor and the band's half width. */
    private long[] bands = new long[0];
    /** By instrument: the most that a move from the anchor to the band's edge does to the excess, per unit held. */
    private float[] reaches = new float[0];

    private double[] rooms = new double[0];
    /** At least the sum of weight x reach over the watch's entries. */
    private double[] noises = new double[0];

    private int[] accounts = new int[0];
    private int watches;

    /** No position may depend on the instrument meanwhile. */
    void define(int instrument, Terms terms, long mark) {
        if (instrument >= reaches.length) {
            reaches = Arrays.copyOf(reaches, instrument + instrument / 4 + 16);
            bands = Arrays.copyOf(bands, 2 * reaches.length);
            holders.makeRoomFor(reaches.length);
        }
        anchor(instrument, terms, mark);
    }

    void moved(int instrument, Terms terms, long mark) {
        long anchor = bands[2 * instrument];
        long distance = Math.abs(mark - anchor);
        if (distance <= bands[2 * instrument + 1]) {
            return;
        }
        double oldReach = reaches[instrument];
        anchor(instrument, terms, mark);
        double growth = Math.max(0, reaches[instrument] - oldReach);
        holders.addTo(rooms, instrument, -(distance * Rules.sensitivity(terms, Math.min(mark, anchor)) + growth));
        if (growth > 0) {
            holders.addTo(noises, instrument, growth);
        }
    }

    /** About a thousandth of the price, or of an option's strike. A power of two, so that it seldom changes. */
    private void anchor(int instrument, Terms terms, long mark) {
        long scale = Math.max(Math.abs(mark), terms.kind().isOption() ? terms.strike() : 0);
        long halfWidth = Long.highestOneBit(scale / 1024 + Math.min(BID_ASK_BOUNCE, scale / 128));
        bands[2 * instrument] = mark;
        bands[2 * instrument + 1] = halfWidth;
        reaches[instrument] =
                Math.nextUp((float) (halfWidth * Rules.sensitivity(terms, mark - halfWidth) + ROUNDING_PER_UNIT));
    }

    double reach(int instrument) {
        return reaches[instrument];
    }

    /** A new watch is due. */
    int open(int account) {
        if (unused.isEmpty() && watches == rooms.length) {
            rooms = Arrays.copyOf(rooms, 2 * watches + 16);
            noises = Arrays.copyOf(noises, rooms.length);
            accounts = Arrays.copyOf(accounts, rooms.length);
        }
        int watch = unused.isEmpty() ? watches++ : unused.popInt();
        rooms[watch] = DUE;
        noises[watch] = 0;
        accounts[watch] = account;
        return watch;
    }

    /** Its entries must have been released. */
    void close(int watch) {
        rooms[watch] = UNUSED;
        unused.pushInt(watch);
    }

    /** Notes that a watch depends on an instrument, with no weight yet. Returns the entry's slot. */
    int hold(int watch, int instrument) {
        return holders.add(instrument, watch);
    }

    void reweigh(int watch, int instrument, int slot, double oldWeight, double weight) {
        holders.setWeight(instrument, slot, weight);
        if (weight > oldWeight) {
            double growth = (weight - oldWeight) * reaches[instrument];
            noises[watch] += growth;
            rooms[watch] -= growth;
        }
    }

    /** For an entry that is weighed afresh whenever its watch is armed, and is not counted in the noise. */
    void weigh(int instrument, int slot, double weight) {
        holders.setWeight(instrument, slot, weight);
    }

    void release(int instrument, int slot) {
        holders.remove(instrument, slot);
    }

    double noise(int watch) {
        return noises[watch];
    }

    void setNoise(int watch, double noise) {
        noises[watch] = noise;
    }

    /** The sleeve has just been valued, and its excess may move by less than {@code slack}. */
    void arm(int watch, double slack, double otherNoise) {
        rooms[watch] = SAFE_SHARE * slack - 2 * (noises[watch] + otherNoise);
    }

    void spend(int watch, double room) {
        rooms[watch] -= room;
    }

    void wake(int watch) {
        rooms[watch] = DUE;
    }

    void addDueAccountsTo(BitSet due) {
        for (int watch = 0; watch < watches; watch++) {
            if (rooms[watch] <= 0) {
                due.set(accounts[watch]);
            }
        }
    }

    /** The watched accounts that hold the instrument or an option on it, or use it as a currency. */
    int[] accountsUsing(int instrument) {
        IntArrayList users = new IntArrayList();
        holders.forEach(instrument, (watch, _) -> users.addInt(accounts[watch]));
        return users.intStream().sorted().distinct().toArray();
    }
}
