package org.shortfall.ledger.market.prices;

import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Ratio;
import org.shortfall.ledger.backoffice.splits.SplitCalendar;
import org.shortfall.ledger.market.Definition;
import org.shortfall.ledger.market.InstrumentTable;
import org.shortfall.ledger.market.MarkedOption;
import org.shortfall.ledger.snapshot.Items;
import org.shortfall.ledger.snapshot.LongRows;
import org.shortfall.ledger.snapshot.Section;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Kind;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Times;
import org.shortfall.protocol.ByteReader;

/**
 * For each vector that a user has supplied within the last day, the price and the moves that it is for. Its gains are in
 * the option's {@link Definition}.
 */
public final class SuppliedVectors implements Section {

    static final long NONE = Long.MIN_VALUE;

    /** Vectors lapse on the minute, so that a load's are found in one search and not in one for each batch. */
    private static final long MINUTE_NS = TimeUnit.MINUTES.toNanos(1);

    /** In place of a time of lapse, for a vector whose day starts at the next epoch. */
    private static final long UNDATED = 1;

    private static final int LAPSE_NS = 0;
    private static final int UNDERLYING_PRICE = 1;
    private static final int MOVE_DOWN = 2;
    private static final int MOVE_UP = 3;

    private final LongRows rows = new LongRows(4);
    private final InstrumentTable instruments;
    private final SplitCalendar calendar;

    /** No vector lapses before this. */
    private long nextLapseNs = Long.MAX_VALUE;

    SuppliedVectors(InstrumentTable instruments, SplitCalendar calendar) {
        this.instruments = instruments;
        this.calendar = calendar;
    }

    /**
     * Starts the day of the vector that the option has just been given.
     *
     * @param underlyingPrice null for the underlying's present mark
     * @param timeNs zero if the journal's time is not known
     */
    void start(int option, @Nullable Long underlyingPrice, long timeNs) {
        int underlying = instruments.get(option).terms().underlying();
        Terms terms = instruments.get(underlying).terms();
        rows.set(option, UNDERLYING_PRICE, underlyingPrice == null ? instruments.mark(underlying) : underlyingPrice);
        rows.set(option, MOVE_DOWN, terms.rates().moveDown());
        rows.set(option, MOVE_UP, terms.rates().moveUp());
        lapseAt(option, timeNs == 0 ? UNDATED : lapseAfter(timeNs));
    }

    /** The vector that stands has been stated again, as of this time if that is positive. */
    public void restated(int option, long statedNs) {
        long lapseNs = rows.get(option, LAPSE_NS);
        if (statedNs > 0 && lapseNs != 0 && lapseNs < lapseAfter(statedNs)) {
            lapseAt(option, lapseAfter(statedNs));
        }
    }

    /** A time from which another shard counts the same day as this one does, or else the given one. */
    public long startNsOr(int option, long otherwiseNs) {
        long startNs = instruments.isListed(option) ? rows.get(option, LAPSE_NS) - Times.NS_PER_DAY : 0;
        return startNs > 0 ? startNs : otherwiseNs;
    }

    public static long lapseAfter(long timeNs) {
        return Math.ceilDiv(timeNs + Times.NS_PER_DAY, MINUTE_NS) * MINUTE_NS;
    }

    private void lapseAt(int option, long timeNs) {
        rows.set(option, LAPSE_NS, timeNs);
        if (timeNs < nextLapseNs) {
            nextLapseNs = timeNs;
            announceNextLapse();
        }
    }

    private void announceNextLapse() {
        calendar.needEpochForVectorsAt(nextLapseNs == UNDATED ? Long.MAX_VALUE : nextLapseNs);
    }

    /**
     * The underlying's price that the option's supplied vector is for, or {@link #NONE} if it has lapsed or the underlying's moves have
     * changed. An option on a future never uses one, since the futures scan does not use the vector's ten points.
     */
    long priceIfInDate(MarkedOption option) {
        long[] row = rows.pageToRead(option.id());
        int at = rows.start(option.id());
        return row[at + LAPSE_NS] != 0
                        && option.underlyingKind() != Kind.FUTURE
                        && option.moveDown() == row[at + MOVE_DOWN]
                        && option.moveUp() == row[at + MOVE_UP]
                ? row[at + UNDERLYING_PRICE]
                : NONE;
    }

    /** Whether supplying the option's vector again, for this price or for none, would say nothing new. */
    public boolean isRepeat(int option, @Nullable Long underlyingPrice) {
        MarkedOption marked = new MarkedOption(instruments);
        marked.read(option);
        long price = priceIfInDate(marked);
        return marked.underlyingKind() == Kind.FUTURE
                || (price != NONE && (underlyingPrice == null || underlyingPrice == price));
    }

    /** A shard that takes the vector hours later must not tie it to its own mark by then. */
    public Scenarios withItsPrice(int option, Scenarios sent) {
        return sent.underlyingPrice() != null || !instruments.isListed(option) || rows.get(option, LAPSE_NS) == 0
                ? sent
                : new Scenarios(sent.instrument(), sent.gains(), Math.max(0, rows.get(option, UNDERLYING_PRICE)));
    }

    long prefetch(int option) {
        return rows.get(option, LAPSE_NS) + rows.get(option, MOVE_UP);
    }

    void forget(int option) {
        rows.clear(option);
    }

    /** The option's underlying has split. */
    public void convert(int option, Ratio ratio) {
        if (rows.get(option, LAPSE_NS) != 0) {
            rows.set(option, UNDERLYING_PRICE, ratio.price(rows.get(option, UNDERLYING_PRICE)));
        }
    }

    /** Follows each epoch, and names the options whose vectors have lapsed by its time. */
    void lapse(long nowNs, IntConsumer lapsed) {
        if (nowNs < nextLapseNs) {
            return;
        }
        nextLapseNs = Long.MAX_VALUE;
        for (int option = 0; option < rows.end(); option++) {
            long lapseNs = rows.get(option, LAPSE_NS);
            if (lapseNs == UNDATED) {
                lapseNs = lapseAfter(nowNs);
                rows.set(option, LAPSE_NS, lapseNs);
            }
            if (lapseNs > nowNs) {
                nextLapseNs = Math.min(nextLapseNs, lapseNs);
            } else if (lapseNs != 0) {
                rows.clear(option);
                lapsed.accept(option);
            }
        }
        announceNextLapse();
    }

    @Override
    public Items freeze() {
        return rows.freeze();
    }

    @Override
    public void restore(ByteReader item) {
        int option = rows.restore(item);
        lapseAt(option, rows.get(option, LAPSE_NS));
    }
}
