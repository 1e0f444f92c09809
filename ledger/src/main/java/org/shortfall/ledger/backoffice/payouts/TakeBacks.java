package org.shortfall.ledger.backoffice.payouts;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Dividend;

/** Finds the dividend that a negative amount takes back, which decides from when statements have that too. */
record TakeBacks(Dividends dividends) {
    static final String UNCLEAR =
            "it must take back one dividend, and those of its ex_time have several pay dates: give the pay_date of that one, and at most its amount";

    /** Null if it could be of dividends with different pay times, or of none. */
    @Nullable
    Dividend targetOf(int instrument, Dividend takeBack, boolean goesByType) {
        List<Dividend> rows = dividends.near(instrument, takeBack.exTimeNs(), 0).toList();
        List<Dividend> fits = rows.stream()
                .filter(row -> dividends.left(instrument, row) > 0
                        && netPayableWith(instrument, row, rows) >= -takeBack.amount())
                .toList();
        fits = preferring(fits, row -> goesByType && !row.isOfOtherTypeThan(takeBack));
        fits = preferring(
                fits, row -> takeBack.payTimeNs() != 0 && Dividends.areOfOneDay(row.payTimeNs(), takeBack.payTimeNs()));
        fits = preferring(fits, row -> dividends.left(instrument, row) == -takeBack.amount());
        return fits.stream().mapToLong(Dividend::payTimeNs).distinct().count() == 1 ? fits.getLast() : null;
    }

    private long netPayableWith(int instrument, Dividend dividend, List<Dividend> rows) {
        return rows.stream()
                .filter(row -> dividends.payTimeOf(instrument, row) == dividend.payTimeNs())
                .mapToLong(Dividend::amount)
                .sum();
    }

    private static List<Dividend> preferring(List<Dividend> rows, Predicate<Dividend> better) {
        return rows.stream().anyMatch(better) ? rows.stream().filter(better).toList() : rows;
    }
}
