package org.shortfall.margin;

import java.util.Arrays;
import org.shortfall.model.Kind;
import org.shortfall.model.Method;
import org.shortfall.model.Scenarios;

/**
 * For one method, what a unit of each instrument is worth, and what it is charged when held long or short on its own.
 * A charge that is not simply units x a figure of the instrument's own is zero here, and left to {@link Groups} or
 * {@link Sleeve}. Beside the table is a ring of its recent changes, laid out the same way.
 */
final class Quotes {
    /** A quote is a mark, a long charge and a short charge. */
    static final int WIDTH = 3;

    private final Method method;
    private long[] table = new long[0];
    private long[] changes = new long[0];

    Quotes(Method method) {
        this.method = method;
    }

    long[] table() {
        return table;
    }

    long[] changes() {
        return changes;
    }

    long largerCharge(int instrument) {
        return Math.max(table[WIDTH * instrument + 1], table[WIDTH * instrument + 2]);
    }

    void resize(int instruments, int ringEntries) {
        table = Arrays.copyOf(table, WIDTH * instruments);
        changes = new long[WIDTH * ringEntries];
    }

    /** Sets a quote, and writes how much it changed at {@code entry} in the ring. */
    void update(int instrument, int entry, Terms terms, boolean hasScenarios, long mark) {

        long longCharge = 0;
        long shortCharge = 0;
        switch (terms.kind()) {
            case FUTURE -> {}
            case CALL, PUT -> longCharge = Rules.joinsClass(method, hasScenarios) ? 0 : Rules.longCharge(terms, mark);
            case STOCK, BOND, FX -> {
                if (method == Method.RULES || terms.kind() != Kind.STOCK) {
                    longCharge = Rules.longCharge(terms, mark);
                    shortCharge = Rules.shortCharge(terms, mark);
                } else {
                    long down = Rules.stockGain(terms.rates(), mark, 0);
                    long up = Rules.stockGain(terms.rates(), mark, Scenarios.POINTS - 1);
                    longCharge = -Math.min(down, up);
                    shortCharge = Math.max(down, up);
                }
            }
        }
        set(WIDTH * instrument, WIDTH * entry, mark);
        set(WIDTH * instrument + 1, WIDTH * entry + 1, longCharge);
        set(WIDTH * instrument + 2, WIDTH * entry + 2, shortCharge);
    }

    void updateNothing(int entry) {
        Arrays.fill(changes, WIDTH * entry, WIDTH * (entry + 1), 0);
    }

    private void set(int cell, int change, long value) {
        changes[change] = value - table[cell];
        table[cell] = value;
    }
}
