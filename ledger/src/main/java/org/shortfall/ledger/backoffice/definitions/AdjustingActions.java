package org.shortfall.ledger.backoffice.definitions;

import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.shortfall.ledger.actions.Conversion;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Dividend;

/** The times of a stock's past actions after which a clearing house changes the terms of contracts on it. */
public record AdjustingActions(Sections state) {
    /** Its splits, and the dividends that are known to be special or are large. */
    public LongStream needingFutureTermsNs(int stock) {
        return LongStream.concat(
                splitsNs(stock, _ -> true),
                dividendsNs(
                        stock, dividend -> dividend.special() || state.payer.probablyAdjustsOptions(stock, dividend)));
    }

    /** The same without whole splits, which convert an option with no stated terms, and special dividends that are too small to adjust one. */
    LongStream needingOptionTermsNs(int stock) {
        return LongStream.concat(
                splitsNs(stock, split -> !split.ratio().isWhole()),
                dividendsNs(stock, dividend -> state.payer.probablyAdjustsOptions(stock, dividend)));
    }

    private LongStream splitsNs(int stock, Predicate<Conversion> chosen) {
        return state.adjustments.of(stock).conversions().stream().filter(chosen).mapToLong(Conversion::effectiveNs);
    }

    private LongStream dividendsNs(int stock, Predicate<Dividend> chosen) {
        return state.dividends.paid(stock).stream()
                .filter(dividend ->
                        dividend.amount() > 0 && state.dividends.stands(stock, dividend) && chosen.test(dividend))
                .mapToLong(Dividend::exTimeNs);
    }
}
