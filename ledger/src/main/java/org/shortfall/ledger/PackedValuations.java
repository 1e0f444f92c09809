package org.shortfall.ledger;

import java.math.BigDecimal;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.shortfall.model.Margin;
import org.shortfall.model.Tag;

/** Valuations of one tag in two arrays. Kept as four objects each, they would lengthen every collection's pause. */
final class PackedValuations extends AbstractList<Valuation> implements RandomAccess {
    private static final int WIDTH = 4;
    private static final int CENTS = 2;
    private static final int LONG_DIGITS = 18;
    private static final long INCOMPLETE = 1;
    private static final long OVERRIDDEN = 2;

    private final Tag tag;
    private final String[] accounts;
    private final long[] rows;

    private PackedValuations(Tag tag, List<Valuation> values) {
        this.tag = tag;
        accounts = new String[values.size()];
        rows = new long[WIDTH * accounts.length];
        for (int i = 0; i < accounts.length; i++) {
            Valuation value = values.get(i);
            Margin margin = value.margin();
            accounts[i] = value.account();
            rows[WIDTH * i] = margin.equity().scaleByPowerOfTen(CENTS).longValue();
            rows[WIDTH * i + 1] = margin.requirement().scaleByPowerOfTen(CENTS).longValue();
            rows[WIDTH * i + 2] = (margin.incomplete() ? INCOMPLETE : 0) | (margin.overridden() ? OVERRIDDEN : 0);
            rows[WIDTH * i + 3] = value.feeds();
        }
    }

    /** An equal list. It is the same one if an amount is too large to pack. */
    static List<Valuation> of(Tag tag, List<Valuation> values) {
        boolean fit = values.stream()
                .map(Valuation::margin)
                .allMatch(margin -> fits(margin.equity()) && fits(margin.requirement()));
        return fit ? new PackedValuations(tag, values) : values;
    }

    private static boolean fits(BigDecimal amount) {
        return amount.scale() == CENTS && amount.precision() <= LONG_DIGITS;
    }

    @Override
    public Valuation get(int index) {
        long flags = rows[WIDTH * index + 2];
        Margin margin = new Margin(
                BigDecimal.valueOf(rows[WIDTH * index], CENTS),
                BigDecimal.valueOf(rows[WIDTH * index + 1], CENTS),
                (flags & INCOMPLETE) != 0,
                (flags & OVERRIDDEN) != 0);
        return new Valuation(accounts[index], margin, rows[WIDTH * index + 3], tag);
    }

    @Override
    public int size() {
        return accounts.length;
    }
}
