package org.shortfall.client;

import java.math.BigDecimal;
import java.util.Comparator;

/**
 * A position or a balance on which the cluster and a statement disagree, as of the statement's cut-off.
 *
 * @param instrument empty for a balance
 * @param currency empty for a position
 * @param heldBack none of its account's breaks can be booked, as the statement may or may not allow for a bust or
 *     correction that came after its cut-off, or for a recent dividend
 */
public record Break(
        String account,
        String book,
        String instrument,
        String currency,
        BigDecimal booked,
        BigDecimal stated,
        boolean heldBack) {
    static final Comparator<Break> ORDER = Comparator.comparing(Break::account)
            .thenComparing(Break::currency)
            .thenComparing(Break::instrument)
            .thenComparing(Break::book);

    /** One that can be booked. */
    public Break(
            String account, String book, String instrument, String currency, BigDecimal booked, BigDecimal stated) {
        this(account, book, instrument, currency, booked, stated, false);
    }

    Break asHeldBack() {
        return new Break(account, book, instrument, currency, booked, stated, true);
    }

    /** What an adjustment adds. */
    public BigDecimal difference() {
        return stated.subtract(booked);
    }
}
