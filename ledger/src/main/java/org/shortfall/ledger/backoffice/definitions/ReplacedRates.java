package org.shortfall.ledger.backoffice.definitions;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

/**
 * Doubts a whole row that brings back a term which has been replaced. It may be an old file's, or a true return: terms carry no
 * date, so it is applied and flagged. A row that only changes terms is meant, and so are whole rows that follow each other at one opening price.
 */
public final class ReplacedRates {
    /** A day's file has new ones with each price, and they often come round again together. */
    private static final Set<String> MARKET_DATA = Set.of("volatility", "yield", "interest_rate");

    /** These do so too where they are worked out from the price. */
    private static final Set<String> SIZES = Set.of("contract_margin", "liquid_quantity");

    // What a key is about. These are stored.
    private static final String REPLACED = "replaced";
    private static final String FIRST_SET = "set";
    private static final String LAST_REPLACED = "ended";
    private static final String EDITED = "edited";
    private static final String DISPLACED = "displaced";
    private static final String STATED_PRICE = "price";

    /** Its values are journal positions, but for a stated price and a displaced term. */
    public final RecentKeys rows = new RecentKeys();

    /** The position at which each opening price was last replaced. A day's file has many, which must not crowd out the others. */
    public final RecentKeys pastRows = new RecentKeys();

    /** An instrument with its opening price, or an account with 0, and its terms by column. */
    private record Row(String name, long price, Map<String, String> terms) {
        long key(String about, String column) {
            return RecentKeys.key(about, name, Long.toString(price), column, term(column));
        }

        long keyAtAnyPrice(String about, String column) {
            return RecentKeys.key(about, name, column, term(column));
        }

        long priceKey() {
            return RecentKeys.key(name, Long.toString(price));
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
                new Row(name, oldPrice, termsOf(old)),
                new Row(name, newPrice, termsOf(given)),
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
        boolean isEdit = isWhole && old.price == given.price;
        long position = state.progress.position();
        for (String column : changed) {
            if (followsThePrice(old, given, column)) {
                continue;
            }
            if (!isEdit || !rows.has(old.key(EDITED, column))) {
                rows.put(old.key(REPLACED, column), position);
            }
            if (isEdit) {
                rows.put(given.key(EDITED, column), position);
            }
            rows.put(old.keyAtAnyPrice(LAST_REPLACED, column), position);
            if (!rows.has(given.keyAtAnyPrice(LAST_REPLACED, column))) {
                rows.put(given.keyAtAnyPrice(FIRST_SET, column), position);
            }
        }
        if (old.price != given.price) {
            pastRows.put(old.priceKey(), position);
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
            long replaced = isWhole ? replacedAt(old, given, column) : RecentKeys.ABSENT;
            if (replaced == RecentKeys.ABSENT || rows.timeNs(key) == given.fingerprint(column)) {
                endedAny |= rows.remove(key);
            } else {
                if (!rows.has(key)) {
                    rows.put(key, old.fingerprint(column));
                }
                doubt.raise.accept(column + ", replaced at position " + replaced);
            }
        }
        if (endedAny && given.terms.keySet().stream().noneMatch(column -> rows.has(given.doubtKey(column)))) {
            doubt.end.run();
        }
    }

    /** The position at which this row's term was replaced, if it has ever stood together with its opening price. */
    private long replacedAt(Row old, Row given, String column) {
        if (followsThePrice(old, given, column)) {
            return RecentKeys.ABSENT;
        }
        long priceReplaced = pastRows.timeNs(given.priceKey());
        long termReplaced = rows.timeNs(given.keyAtAnyPrice(LAST_REPLACED, column));
        boolean outlastedThePrice = old.price != given.price
                && rows.timeNs(given.keyAtAnyPrice(FIRST_SET, column)) < priceReplaced
                && priceReplaced <= termReplaced;
        return outlastedThePrice ? termReplaced : rows.timeNs(given.key(REPLACED, column));
    }

    /** A size may be rounded, so it can move up to twice as far as its price. */
    private static boolean followsThePrice(Row old, Row given, String column) {
        if (old.price == given.price) {
            return false;
        }
        return SIZES.contains(column)
                ? move(Long.parseLong(old.term(column)), Long.parseLong(given.term(column)))
                        <= 2 * move(old.price, given.price)
                : MARKET_DATA.contains(column);
    }

    /** As a share of the larger. They differ. */
    private static double move(long from, long to) {
        return Math.abs((double) to - from) / Math.max(Math.abs(from), Math.abs(to));
    }

    private static Row rowOf(Account account) {
        Map<String, String> terms = new LinkedHashMap<>();
        terms.put("method", account.method().name());
        terms.put("house_multiplier", String.valueOf(account.houseMultiplier()));
        return new Row("account " + account.account(), 0, terms);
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
        terms.put("volatility", String.valueOf(risk.volatility()));
        terms.put("interest_rate", String.valueOf(risk.interestRate()));
        terms.put("yield", String.valueOf(risk.dividendYield()));
        terms.put("settles", String.valueOf(risk.settles()));
        return terms;
    }
}
