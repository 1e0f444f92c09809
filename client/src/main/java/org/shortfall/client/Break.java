package org.shortfall.client;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * A position or a balance on which the cluster and a statement disagree, as of the statement's cut-off.
 *
 * @param instrument empty for a balance
 * @param currency empty for a position
 * @param booked for a balance, without the dividends whose pay dates are after the cut-off
 * @param heldBack none of its account's breaks can be booked, as the statement may or may not allow for a bust or
 *     correction that came after its cut-off, or for a dividend with no pay date, or is from before a merger or a change of terms
 * @param unpaidDividends the account is owed a dividend in this currency that has no pay date, so even a balance that agrees is held back
 */
public record Break(
        String account,
        String book,
        String instrument,
        String currency,
        BigDecimal booked,
        BigDecimal stated,
        boolean heldBack,
        boolean unpaidDividends) {
    static final Comparator<Break> ORDER = Comparator.comparing(Break::account)
            .thenComparing(Break::currency)
            .thenComparing(Break::instrument)
            .thenComparing(Break::book);

    /** One that can be booked. */
    public Break(
            String account, String book, String instrument, String currency, BigDecimal booked, BigDecimal stated) {
        this(account, book, instrument, currency, booked, stated, false);
    }

    /** One that no dividend holds back. */
    public Break(
            String account,
            String book,
            String instrument,
            String currency,
            BigDecimal booked,
            BigDecimal stated,
            boolean heldBack) {
        this(account, book, instrument, currency, booked, stated, heldBack, false);
    }

    /** The accounts that have such a break, each once. */
    public static List<String> accountsOf(List<Break> breaks, Predicate<Break> chosen) {
        return breaks.stream().filter(chosen).map(Break::account).distinct().toList();
    }

    Break asHeldBack() {
        return new Break(account, book, instrument, currency, booked, stated, true, unpaidDividends);
    }

    /** What an adjustment adds. */
    public BigDecimal difference() {
        return stated.subtract(booked);
    }
}
