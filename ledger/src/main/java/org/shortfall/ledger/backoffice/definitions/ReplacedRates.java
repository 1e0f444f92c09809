package org.shortfall.ledger.backoffice.definitions;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.snapshot.RecentKeys;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Account;
import org.shortfall.model.Instrument;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Rates;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Times;

/**
 * Refuses an old file's row that would bring back a term which has been replaced. Terms carry no date, so the row is
 * known by that term and by what it opens with. A row that only changes terms is meant, and can go back to any.
 */
public final class ReplacedRates {
    public final RecentKeys rows = new RecentKeys();

    /** An instrument or an account, the words for what its row opens with, and its terms by column. These are stored as keys. */
    private record Row(String name, String opening, Map<String, String> terms) {
        long key(String column) {
            return RecentKeys.key(name, opening, column, Objects.requireNonNull(terms.get(column)));
        }
    }

    private final Sections state;

    public ReplacedRates(Sections state) {
        this.state = state;
    }

    /**
     * Comes just before a defined instrument takes new terms, and throws if it must not.
     *
     * @param statedPrice the row's own opening price, which {@code given} lacks if the instrument has split
     * @param isWhole whether the row states a kind and a price, and does not only change some terms
     */
    void change(int id, Instrument old, Instrument given, long statedPrice, boolean isWhole) {
        if (applies() && !old.equals(given)) {
            String name = state.names.instruments().name(id);
            Row row = rowOf(name, given);
            change(rowOf(name, old), row, isWhole ? inEveryEra(id, row, statedPrice) : List.of(), "kind");
        }
    }

    /** The row as it would have been remembered between any two splits. Its own price counts only before the first. */
    private List<Row> inEveryEra(int id, Row row, long statedPrice) {
        List<Row> forms = new ArrayList<>(List.of(row));
        SplitHistory splits = state.adjustments.of(id).splits();
        for (int era = 0; splits != null && era < splits.presentEra(); era++) {
            Instrument then = splits.conversions().get(era).before();
            forms.add(new Row(then.instrument(), Long.toString(era == 0 ? statedPrice : then.price()), row.terms));
        }
        return forms;
    }

    /** The same for an account, whose row is whole if it states an opening cash other than 0. Both have their multipliers. */
    void change(Account old, Account given, boolean isWhole) {
        Row row = rowOf(given);
        change(rowOf(old), row, isWhole ? List.of(row) : List.of(), "cash");
    }

    boolean applies() {
        return state.versions.has(RuleChange.REPLACED_RATES_STAY_REPLACED);
    }

    /** @param forms those by which an old row would be known. None if it only changes terms */
    private void change(Row old, Row given, List<Row> forms, String makesWhole) {
        List<String> changed = given.terms.keySet().stream()
                .filter(column -> !Objects.equals(old.terms.get(column), given.terms.get(column)))
                .toList();
        for (String column : state.propagation.isTaking() ? List.<String>of() : changed) {
            long replacedNs = forms.stream()
                    .mapToLong(form -> rows.timeNs(form.key(column)))
                    .max()
                    .orElse(RecentKeys.ABSENT);
            if (replacedNs != RecentKeys.ABSENT) {
                throw new InvalidInputException(
                        "this row's terms for %s were replaced at %s, so it looks like an old file's. To go back to its %s, send that with no %s"
                                .formatted(given.name, Times.toInstant(replacedNs), column, makesWhole));
            }
        }
        changed.forEach(column -> rows.put(old.key(column), state.calendar.bodyNs()));
    }

    private static Row rowOf(Account account) {
        Map<String, String> terms = new LinkedHashMap<>();
        terms.put("method", account.method().name());
        terms.put("house_multiplier", String.valueOf(account.houseMultiplier()));
        return new Row(account.account(), "", terms);
    }

    /** It leaves out a contract's size and strike, which have checks of their own, and its feed, which flags if it is wrong. */
    private static Row rowOf(String name, Instrument instrument) {
        Rates rates = instrument.rates();
        RiskTerms risk = instrument.risk();
        Map<String, String> terms = new LinkedHashMap<>();
        terms.put("long_rate", String.valueOf(rates.longRate()));
        terms.put("short_rate", String.valueOf(rates.shortRate()));
        terms.put("option_rate", String.valueOf(rates.optionRate()));
        terms.put("move_down", String.valueOf(rates.moveDown()));
        terms.put("move_up", String.valueOf(rates.moveUp()));
        terms.put("addon_rate", String.valueOf(rates.addonRate()));
        terms.put("max_move", String.valueOf(rates.ownMaxMove()));
        terms.put("leverage", String.valueOf(rates.leverage()));
        terms.put("contract_margin", String.valueOf(instrument.contractMargin()));
        terms.put("liquid_quantity", String.valueOf(instrument.liquidQuantity()));
        terms.put("expiry", String.valueOf(instrument.expiry()));
        terms.put("class", String.valueOf(risk.riskClass()));
        terms.put("group", String.valueOf(risk.group()));
        terms.put("offset", String.valueOf(risk.offset()));
        terms.put("spread_margin", String.valueOf(risk.spreadMargin()));
        terms.put("volatility", String.valueOf(risk.volatility()));
        terms.put("interest_rate", String.valueOf(risk.interestRate()));
        terms.put("yield", String.valueOf(risk.dividendYield()));
        terms.put("settles", String.valueOf(risk.settles()));
        return new Row(name, Long.toString(instrument.price()), terms);
    }
}
