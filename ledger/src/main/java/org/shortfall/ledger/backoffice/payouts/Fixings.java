package org.shortfall.ledger.backoffice.payouts;

import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.Adjustment;
import org.shortfall.ledger.state.Sections;
import org.shortfall.margin.rules.Rules;
import org.shortfall.margin.rules.Terms;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;

/**
 * Holds an option's settlement to exactly its intrinsic value. The underlying's fixing comes with the settlement, or else is its
 * closing mark. An index is fixed apart from its ticks, so no mark can stand in for that.
 */
record Fixings(Sections state, int option) {
    private static final long CENT = Decimals.ONE / 100;

    /** Why the option can't be settled at this price, or null. */
    @Nullable
    String objection(long price, @Nullable Long fixing) {
        Adjustment adjustment = state.adjustments.of(option);
        // Any other option that is settled at 0 has lapsed or been exercised, and Lapses tells which.
        if ((price == 0 && underlyingKind() != Kind.INDEX)
                || (adjustment.override() != null && adjustment.mark(0) == price)) {
            return null;
        }
        String name = state.names.instruments().name(option);
        String underlying = state.names.instruments().name(terms().underlying());
        if (fixing != null) {
            return isValueAt(fixing, price)
                    ? null
                    : "%s can't be settled at %s, as an option ends at what it is in the money by, and that is %s with %s fixed at %s"
                            .formatted(
                                    name,
                                    Decimals.format(price),
                                    Decimals.format(valueAt(fixing)),
                                    underlying,
                                    Decimals.format(fixing));
        }
        MarksAtExpiry marks = new MarksAtExpiry(state);
        boolean isBorneOut = underlyingKind() == Kind.INDEX
                ? price == 0 && marks.fixings(option).allMatch(this::isWellOutOfTheMoney)
                : marks.closes(option).anyMatch(close -> close != 0 && isValueAt(close, price));
        return isBorneOut
                ? null
                : "%s can't be settled at %s, as an option ends at exactly what it is in the money by, and no mark of %s bears that out: add underlying_price, the fixing"
                        .formatted(name, Decimals.format(price), underlying);
    }

    /** Whether a clearing house exercises the option at this fixing, though it is settled at 0. */
    boolean isExercised(long price, @Nullable Long fixing) {
        return fixing != null
                && price == 0
                && state.instruments.isOption(option)
                && underlyingKind() != Kind.INDEX
                && valueAt(fixing) >= CENT;
    }

    /** An adjusted contract on a stock is settled to the cent. */
    private boolean isValueAt(long fixing, long price) {
        long value = valueAt(fixing);
        return price == value
                || (underlyingKind() == Kind.STOCK && price % CENT == 0 && Math.abs(price - value) <= CENT / 2);
    }

    private boolean isWellOutOfTheMoney(long mark) {
        long delivered = Rules.delivered(terms(), mark);
        return mark != 0
                && Rules.inTheMoney(terms(), delivered) < -Math.abs(delivered) / PayoutCheck.FIXING_ERRORS_IN_MARK;
    }

    private long valueAt(long fixing) {
        return Math.max(0, Rules.inTheMoney(terms(), Rules.delivered(terms(), fixing)));
    }

    private Terms terms() {
        return state.instruments.get(option).terms();
    }

    private Kind underlyingKind() {
        return state.instruments.get(terms().underlying()).terms().kind();
    }
}
