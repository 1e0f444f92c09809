package org.shortfall.ledger.backoffice.definitions;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.core.Verdict;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.snapshot.RecentKeys;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Account;
import org.shortfall.model.Instrument;
import org.shortfall.model.Rates;
import org.shortfall.model.Reason.Cause;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.RuleChange;
import org.shortfall.model.TermsDoubt;
import org.shortfall.model.Times;

/**
 * Doubts a whole row that brings back a term which has been replaced. It may be an old file's, or a true return: terms carry no
 * date, so it is applied and flagged. A row that only changes terms is meant, and so are whole rows that follow each other at one opening price.
 */
public final class ReplacedRates {
    private static final String VOLATILITY = "volatility";

    // What a key is about. These are stored.
    private static final String REPLACED = "replaced";
    private static final String EDITED = "edited";
    private static final String DISPLACED = "displaced";
    private static final String STATED_PRICE = "price";

    /** Not all of its values are times. */
    public final RecentKeys rows = new RecentKeys();

    /** Each row whose opening price was replaced. A day's file has many, which must not crowd out the others. */
    public final RecentKeys pastRows = new RecentKeys();

    /** An instrument or an account, what its row opens with, and its terms by column. */
    private record Row(String name, String opening, Map<String, String> terms) {
        long key(String about, String column) {
            return RecentKeys.key(about, name, opening, column, term(column));
        }

        long wholeKey() {
            return RecentKeys.key(name, opening, terms.toString());
        }

        /** Its value is the fingerprint of the term that a doubted row displaced. */
        long doubtKey(String column) {
            return RecentKeys.key(DISPLACED, name, column);
        }

        long fingerprint(String column) {
            return RecentKeys.key(term(column));
        }

        String term(String column) {
            return Objects.requireNonNull(terms.get(column));
        }
    }

    /** The doubt on an instrument or an account. */
    private record Doubt(boolean isOpen, Consumer<String> raise, Runnable end) {}

    private final Sections state;

    /** It is null between inputs. */
    private @Nullable TermsDoubt news;

    public ReplacedRates(Sections state) {
        this.state = state;
    }

    /**
     * Comes just before a defined instrument takes a row.
     *
     * @param statedPrice the row's own opening price, which {@code given} lacks if the instrument has split
     * @param isWhole whether the row states a kind and a price, and does not only change some terms
     */
    void change(int id, Instrument old, Instrument given, long statedPrice, boolean isWhole) {
        SplitHistory splits = state.adjustments.of(id).splits();
        if (!applies() || state.propagation.isTaking() || (splits == null && old.equals(given))) {
            return;
        }
        String name = state.names.instruments().name(id);
        long oldPrice = old.price();
        long newPrice = given.price();
        if (splits != null && splits.presentEra() > 0) {
            // Rows are known as they were written, and a split keeps neither their price nor an option's name.
            Instrument first = splits.conversions().getFirst().before();
            name = first.instrument();
            long key = RecentKeys.key(STATED_PRICE, name);
            oldPrice = rows.has(key) ? rows.timeNs(key) : first.price();
            newPrice = isWhole ? statedPrice : oldPrice;
            if (newPrice != oldPrice) {
                rows.put(key, newPrice);
            }
        }
        change(
                new Row(name, Long.toString(oldPrice), termsOf(old)),
                new Row(name, Long.toString(newPrice), termsOf(given)),
                isWhole,
                new Doubt(
                        state.doubts.isOnInstrument(id, Cause.OLD_TERMS),
                        detail -> decide(id, detail),
                        () -> decide(id, "")));
    }

    private void decide(int id, String detail) {
        news = new TermsDoubt(state.names.instruments().name(id), detail);
        take(news);
    }

    public Verdict take(TermsDoubt doubt) {
        int id = state.instruments.listedId(doubt.instrument());
        if (doubt.detail().isEmpty()) {
            state.doubts.endOnInstrument(id, Cause.OLD_TERMS);
        } else {
            state.doubts.raiseOnInstrument(id, Cause.OLD_TERMS, Phrase.value(doubt.detail()));
        }
        return Verdict.SAVED;
    }

    /** What the other shards must hear of the row that has just been taken. */
    public @Nullable TermsDoubt takeNews() {
        TermsDoubt taken = news;
        news = null;
        return taken;
    }

    /** The same for an account, whose row is whole if it states an opening cash other than 0. Both have their multipliers. */
    void change(int id, Account old, Account given, boolean isWhole) {
        Runnable end = () -> state.doubts.end(id, Cause.OLD_TERMS, Phrase.NONE);
        boolean isOpen = state.doubts.onAccounts.allOf(id).stream()
                .anyMatch(doubt -> doubt.stored().cause() == Cause.OLD_TERMS);
        Consumer<String> raise = detail -> {
            end.run();
            state.doubts.raise(id, StoredReason.of(Cause.OLD_TERMS).withDetail(Phrase.value(detail)));
        };
        change(rowOf(old), rowOf(given), isWhole, new Doubt(isOpen, raise, end));
    }

    boolean applies() {
        return state.versions.has(RuleChange.RETURNS_TO_OLD_TERMS_ARE_FLAGGED);
    }

    private void change(Row old, Row given, boolean isWhole, Doubt doubt) {
        List<String> changed = given.terms.keySet().stream()
                .filter(column -> !old.term(column).equals(given.term(column)))
                .toList();
        if (!changed.isEmpty()) {
            judge(old, given, changed, isWhole, doubt);
        }
        boolean isEdit = isWhole && old.opening.equals(given.opening);
        long nowNs = state.calendar.bodyNs();
        for (String column : changed) {
            if (!isEdit || !rows.has(old.key(EDITED, column))) {
                rows.put(old.key(REPLACED, column), nowNs);
            }
            if (isEdit) {
                rows.put(given.key(EDITED, column), nowNs);
            }
        }
        if (!old.opening.equals(given.opening)) {
            pastRows.put(old.wholeKey(), nowNs);
        }
    }

    /** A term is in doubt from a row that looks old until one that does not, or one that puts back what the first displaced. */
    private void judge(Row old, Row given, List<String> changed, boolean isWhole, Doubt doubt) {
        if (!doubt.isOpen) {
            given.terms.keySet().forEach(column -> rows.remove(given.doubtKey(column)));
        }
        boolean endedAny = false;
        for (String column : changed) {
            long key = given.doubtKey(column);
            long replacedNs = isWhole ? replacedNs(old, given, column) : RecentKeys.ABSENT;
            if (replacedNs == RecentKeys.ABSENT || rows.timeNs(key) == given.fingerprint(column)) {
                endedAny |= rows.remove(key);
            } else {
                if (!rows.has(key)) {
                    rows.put(key, old.fingerprint(column));
                }
                doubt.raise.accept(column + ", replaced at " + Times.toInstant(replacedNs));
            }
        }
        if (endedAny && given.terms.keySet().stream().noneMatch(column -> rows.has(given.doubtKey(column)))) {
            doubt.end.run();
        }
    }

    /** When this row's term ceased to stand together with its opening price, if it ever did. */
    private long replacedNs(Row old, Row given, String column) {
        // An option's daily price and volatility often come round again together.
        if (column.equals(VOLATILITY) && !old.opening.equals(given.opening)) {
            return RecentKeys.ABSENT;
        }
        return Math.max(rows.timeNs(given.key(REPLACED, column)), pastRows.timeNs(given.wholeKey()));
    }

    private static Row rowOf(Account account) {
        Map<String, String> terms = new LinkedHashMap<>();
        terms.put("method", account.method().name());
        terms.put("house_multiplier", String.valueOf(account.houseMultiplier()));
        return new Row("account " + account.account(), "", terms);
    }

    /** It leaves out a contract's size and strike, which have checks of their own, and its feed, which flags if it is wrong. */
    private static Map<String, String> termsOf(Instrument instrument) {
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
        terms.put(VOLATILITY, String.valueOf(risk.volatility()));
        terms.put("interest_rate", String.valueOf(risk.interestRate()));
        terms.put("yield", String.valueOf(risk.dividendYield()));
        terms.put("settles", String.valueOf(risk.settles()));
        return terms;
    }
}
