package org.shortfall.model.span;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;

/**
 * The risk arrays of one product and period: a future, or options at several strikes. A file has up to millions of contracts, so they are
 * kept in one array.
 *
 * @param name {@code EXCHANGE:PRODUCT:PERIOD}, as an instrument's {@code span_series} gives it
 * @param commodity the code of its combined commodity
 * @param cells {@link #WIDTH} for each contract, in the order of their keys: its {@link #keyOf key}, its composite delta and its delta
 *     scaling factor as {@link Decimals}, and one long contract's loss in each scenario, in millionths. Nobody may change it
 */
@SuppressWarnings("ArrayRecordComponent") // It has an equals of its own.
public record SpanSeries(String name, String commodity, long[] cells) {
    public static final int SCENARIOS = 16;
    public static final int LOSS_PLACES = 6;

    // The cells of one contract, after its key.
    public static final int DELTA = 1;
    public static final int DELTA_SCALE = 2;
    public static final int FIRST_LOSS = 3;
    public static final int WIDTH = FIRST_LOSS + SCENARIOS;

    /** A longer series is divided into several of the same name. */
    public static final int MOST_CONTRACTS = 500;

    public SpanSeries {
        Limits.name("a SPAN series", name);
        if (cells.length % WIDTH != 0 || cells.length > WIDTH * MOST_CONTRACTS) {
            throw new InvalidInputException("the SPAN series " + name + " has a wrong number of values");
        }
        for (int at = 0; at < cells.length; at += WIDTH) {
            if (at > 0 && cells[at] <= cells[at - WIDTH]) {
                throw new InvalidInputException(
                        "the SPAN series " + name + " repeats a contract, or has them out of order");
            } else if (cells[at + DELTA_SCALE] <= 0) {
                throw new InvalidInputException("the SPAN series " + name + " needs a positive delta scaling factor");
            }
        }
    }

    public static long keyOf(Kind kind, long strike) {
        return kind.isOption() ? Math.multiplyExact(strike, 4) + (kind == Kind.CALL ? 1 : 2) : 0;
    }

    public int contracts() {
        return cells.length / WIDTH;
    }

    /** The index of the contract with this key, or -1. */
    public int indexOf(long key) {
        for (int at = 0; at < cells.length && cells[at] <= key; at += WIDTH) {
            if (cells[at] == key) {
                return at / WIDTH;
            }
        }
        return -1;
    }

    public long cell(int contract, int cell) {
        return cells[WIDTH * contract + cell];
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SpanSeries that
                && name.equals(that.name)
                && commodity.equals(that.commodity)
                && Arrays.equals(cells, that.cells);
    }

    @Override
    public int hashCode() {
        return name.hashCode();
    }
}
