package org.shortfall.protocol;

import java.util.Arrays;

/** Prices with their source times, in columns, by ascending instrument id. Immutable. */
public final class Marks {
    /**
     * Every epoch costs a sweep of all accounts, so one must hold a whole round of the widest book, even in a crash. This many marks
     * usually take 1.5 MB. They never take over 11 MB, which still fits a peer's message.
     */
    public static final int MAX_SIZE = 1 << 19;

    public static final Marks NONE = new Builder(0).build();

    final int[] instruments;
    final long[] prices;
    final long[] timesNs;

    Marks(int[] instruments, long[] prices, long[] timesNs) {
        this.instruments = instruments;
        this.prices = prices;
        this.timesNs = timesNs;
    }

    public int size() {
        return instruments.length;
    }

    public int instrument(int row) {
        return instruments[row];
    }

    public long price(int row) {
        return prices[row];
    }

    public long timeNs(int row) {
        return timesNs[row];
    }

    /** The same instruments and times. It takes over the array, which has a price for each. */
    public Marks withPrices(long[] others) {
        if (others.length != size()) {
            throw new IllegalArgumentException(others.length + " prices were given for " + this);
        }
        return new Marks(instruments, others, timesNs);
    }

    public void writeTo(ByteWriter out) {
        MarksCodec.write(this, MarksCodec.Prices.WHOLE, out);
    }

    public static Marks read(ByteReader in) {
        return MarksCodec.read(in, MarksCodec.Prices.WHOLE);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Marks marks
                && Arrays.equals(instruments, marks.instruments)
                && Arrays.equals(prices, marks.prices)
                && Arrays.equals(timesNs, marks.timesNs);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(instruments) ^ Arrays.hashCode(prices) ^ Arrays.hashCode(timesNs);
    }

    @Override
    public String toString() {
        return size() + " marks";
    }

    /** Collects marks. {@link #build} empties it for the next set. */
    public static final class Builder {
        private int[] instruments;
        private long[] prices;
        private long[] timesNs;
        private int size;

        public Builder(int expectedSize) {
            instruments = new int[expectedSize];
            prices = new long[expectedSize];
            timesNs = new long[expectedSize];
        }

        public int size() {
            return size;
        }

        public Builder add(int instrument, long price, long timeNs) {
            if (size == MAX_SIZE || instrument <= (size == 0 ? -1 : instruments[size - 1]) || timeNs < 0) {
                throw new IllegalArgumentException(
                        "mark " + size + " (instrument " + instrument + ", time " + timeNs + ") can't follow the rest");
            }
            if (size == instruments.length) {
                instruments = Arrays.copyOf(instruments, 2 * size + 16);
                prices = Arrays.copyOf(prices, instruments.length);
                timesNs = Arrays.copyOf(timesNs, instruments.length);
            }
            instruments[size] = instrument;
            prices[size] = price;
            timesNs[size++] = timeNs;
            return this;
        }

        public Marks build() {
            Marks marks = new Marks(
                    Arrays.copyOf(instruments, size), Arrays.copyOf(prices, size), Arrays.copyOf(timesNs, size));
            size = 0;
            return marks;
        }
    }
}
