package org.shortfall.ledger.backoffice.definitions;

import java.util.List;
import org.shortfall.ledger.snapshot.RecentKeys;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Rates;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;

/**
 * Refuses an old file's row that would bring back rates which have been replaced. Terms carry no date, so the row is known by its
 * rates and its opening price. Whole rows that differ only in their rates may well be meant to go back and forth, and are let be.
 */
public final class ReplacedRates {
    public final RecentKeys rows = new RecentKeys();

    private final Sections state;

    public ReplacedRates(Sections state) {
        this.state = state;
    }

    /**
     * Comes just before a defined instrument takes new terms, and throws if it must not.
     *
     * @param isWhole whether the row defines the instrument, and does not only change some terms
     */
    void change(int id, Instrument old, Instrument given, boolean isWhole) {
        if (isWhole && changesRates(old, given) && rows.has(key(id, given)) && !state.propagation.isTaking()) {
            throw new InvalidInputException(
                    "this row's rates for %s were replaced at %s, so it looks like an old file's. To go back to them, send them with no kind"
                            .formatted(given.instrument(), Times.toInstant(rows.timeNs(key(id, given)))));
        }
        if (changesRates(old, given) && (!isWhole || old.price() != given.price())) {
            rows.put(key(id, old), state.calendar.bodyNs());
        }
    }

    private boolean changesRates(Instrument old, Instrument given) {
        return state.versions.has(RuleChange.REPLACED_RATES_STAY_REPLACED)
                && !ratesOf(old).equals(ratesOf(given));
    }

    private long key(int id, Instrument terms) {
        return RecentKeys.key(
                state.names.instruments().name(id), ratesOf(terms).toString(), Long.toString(terms.price()));
    }

    private static List<Long> ratesOf(Instrument terms) {
        Rates rates = terms.rates();
        return List.of(
                rates.longRate(),
                rates.shortRate(),
                rates.optionRate(),
                rates.moveDown(),
                rates.moveUp(),
                rates.addonRate(),
                terms.contractMargin());
    }
}
