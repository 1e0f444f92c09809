package org.shortfall.ledger.legacy;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.actions.SplitHistory;
import org.shortfall.ledger.backoffice.definitions.TermColumn;
import org.shortfall.ledger.doubts.Phrase;
import org.shortfall.ledger.doubts.StoredReason;
import org.shortfall.ledger.names.InstrumentNames;
import org.shortfall.ledger.names.Names;
import org.shortfall.ledger.snapshot.RecentKeys;
import org.shortfall.ledger.state.Sections;
import org.shortfall.model.Account;
import org.shortfall.model.Instrument;
import org.shortfall.model.Rates;
import org.shortfall.model.Reason.Cause;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.RuleChange;

/**
 * Version 5 doubts a whole row that brings back a term which has been replaced. It may be an old file's, or a true return: terms carry no
 * date, so it is applied and flagged. A row that only changes terms is meant, and so are whole rows that follow each other at one opening price.
 */
public final class ReplacedRates {
    /** A day's file has new ones with each price, and they often come round again together. */
    private static final Set<String> MARKET_DATA = Set.of("volatility", "yield", "interest_rate");

    private static final String LIQUID_QUANTITY = "liquid_quantity";

    /** An old file's feed flags by itself if it is wrong, so only a merger doubts one. */
    private static final String FEED = "feed";

    /** These do so too where they are worked out from the price. Each has its value for an instrument that has none. */
    private static final Map<String, Long> SIZES =
            Map.of("contract_margin", 0L, LIQUID_QUANTITY, Instrument.ALWAYS_LIQUID);

    /** How far rounding may take a size's move from its price's. A margin that an exchange raises moves further. */
    private static final double ROUNDING = 0.02;

    /** The terms of which a lower value asks for less. Each is always a number. */
    private static final Set<String> CHARGES =
            Set.of("long_rate", "short_rate", "option_rate", "move_down", "move_up", "addon_rate", "contract_margin");

    // What a key is about. These are stored.
    private static final String REPLACED = "replaced";
    private static final String CHANGED = "changed";
    private static final String ORIGINAL = "original";
    private static final String LAST_REPLACED = "ended";
    private static final String STOOD = "stood";
    private static final String EDITED = "edited";
    private static final String DISPLACED = "displaced";
    private static final String STATED_PRICE = "price";
    private static final String BEFORE_FIRST_CUT = "cut";
    private static final long UPGRADE = RecentKeys.key("upgrade");

    /** Its values are journal positions, but for a stated price, a displaced term and a charge before its first cut. */
    public final RecentKeys rows = new RecentKeys();

    /**
     * The position at which each opening price was first replaced, and the changed terms that stood with it. A day's file has many,
     * which must not crowd out the others.
     */
    public final RecentKeys pastRows = new RecentKeys();

    /** The sizes that stood with each replaced price. They are all that is kept of a size that follows its price. */
    public final RecentKeys pastSizes = new RecentKeys();

    /** The keys of replaced liquid quantities, which a day's file may change for every stock. */
    public final RecentKeys volumes = new RecentKeys();

    /**
     * An instrument with its opening price, or an account with 0, and its terms by column.
     *
     * @param name an instrument's first, which no split or change of symbol alters
     * @param hasUnknownPast it is an instrument from before the upgrade, when no replaced term was noted
     */
    private record Row(String name, long price, Map<String, String> terms, boolean hasUnknownPast) {
        Row named(String other) {
            return new Row(other, price, terms, hasUnknownPast);
        }

        long key(String about, String column) {
            return RecentKeys.key(about, name, Long.toString(price), column, term(column));
        }

        long keyAtAnyPrice(String about, String column) {
            return RecentKeys.key(about, name, column, term(column));
        }

        long priceKey() {
            return RecentKeys.key(name, Long.toString(price));
        }

        long columnKey(String about, String column) {
            return RecentKeys.key(about, name, column);
        }

        /** Its value is the fingerprint of the term that a doubted row displaced. */
        long doubtKey(String column) {
            return columnKey(DISPLACED, column);
        }

        boolean hasSize(String column) {
            Long none = SIZES.get(column);
            return none != null && number(column) != none;
        }

        long number(String column) {
            return Long.parseLong(term(column));
        }

        long fingerprint(String column) {
            return RecentKeys.key(term(column));
        }

        String term(String column) {
            return Objects.requireNonNull(terms.get(column));
        }
    }

    /**
     * The doubt on an instrument or an account.
     *
     * @param names all that its past may be kept under, as those that were merged into it had their own
     */
    private record Doubt(List<String> names, boolean isOpen, Consumer<String> raise, Runnable end) {}

    private final Sections state;

    public ReplacedRates(Sections state) {
        this.state = state;
    }

    /** The note is the oldest key, so the upgrade is forgotten before any cut since. */
    public void noteUpgrade() {
        if (state.instruments.count() > 0) {
            rows.put(UPGRADE, state.progress.position());
        }
    }

    /**
     * Comes just before a defined instrument takes a row.
     *
     * @param statedPrice the row's own opening price, which {@code given} lacks if the instrument has split
     * @param isWhole whether the row states a kind and a price, and does not only change some terms
     */
    public void change(int id, Instrument old, Instrument given, long statedPrice, boolean isWhole) {
        SplitHistory splits = state.adjustments.of(id).splits();
        if (!applies() || state.propagation.isTaking() || (splits == null && old.equals(given))) {
            return;
        }
        String name = firstName(id);
        long oldPrice = old.price();
        long newPrice = given.price();
        if (splits != null && splits.presentEra() > 0) {
            // Rows are known as they were written, and a split does not keep their price.
            Instrument first = splits.conversions().getFirst().before();
            long key = RecentKeys.key(STATED_PRICE, name);
            oldPrice = rows.has(key) ? rows.timeNs(key) : first.price();
            newPrice = isWhole ? statedPrice : oldPrice;
            if (newPrice != oldPrice) {
                rows.put(key, newPrice);
            }
        }
        boolean hasUnknownPast = rows.has(UPGRADE) && !state.arrivals.isDefinitionRecorded(id);
        Row row = new Row(name, newPrice, termsOf(given), hasUnknownPast);
        List<String> names = Stream.concat(Stream.of(name), state.names.instruments().namesOf(id).stream())
                .distinct()
                .toList();
        change(
                new Row(name, oldPrice, termsOf(old), hasUnknownPast),
                row,
                isWhole,
                new Doubt(names, isOpen(id), detail -> decide(id, row, detail), () -> decide(id, row, "")));
    }

    /**
     * Comes just before one defined instrument is merged into another, whose terms stand. Nothing shows which terms are meant, so
     * each that differs is doubted, as if an old row had displaced the other's. So is each that was in doubt already.
     */
    public void merge(int from, int into) {
        if (!applies() || state.propagation.isTaking()) {
            return;
        }
        Row lost = rowOf(from);
        Row kept = rowOf(into);
        if (!isOpen(into)) {
            clearDoubts(kept);
        }
        List<String> doubted = new ArrayList<>();
        for (String column : kept.terms.keySet()) {
            long displaced = isOpen(from) && rows.has(lost.doubtKey(column))
                    ? rows.timeNs(lost.doubtKey(column))
                    : lost.fingerprint(column);
            boolean isUnstatedExpiry =
                    column.equals("expiry") && state.instruments.get(from).expiry() == null;
            if (displaced != kept.fingerprint(column) && !isUnstatedExpiry) {
                rows.put(kept.doubtKey(column), displaced);
                doubted.add(column);
            }
        }
        if (!doubted.isEmpty()) {
            InstrumentNames names = state.names.instruments();
            decide(
                    into,
                    kept,
                    "%s had another %s, and now has that of %s"
                            .formatted(names.name(from), String.join(" and ", doubted), names.name(into)));
        }
    }

    private boolean isOpen(int id) {
        return state.mergedTerms.isOpen(id);
    }

    private void decide(int id, Row row, String detail) {
        state.mergedTerms.decide(id, detail, column -> rows.has(row.doubtKey(column.label())));
    }

    /** At the next version, passes on which terms each open doubt is about, and forgets the rest. */
    public void retire() {
        state.instruments.forEachListed(id -> {
            if (isOpen(id)) {
                Row row = rowOf(id);
                state.mergedTerms.setColumnsInDoubt(
                        id,
                        TermColumn.where(
                                EnumSet.allOf(TermColumn.class), column -> rows.has(row.doubtKey(column.label()))));
            }
        });
        Stream.of(rows, pastRows, pastSizes, volumes).forEach(RecentKeys::clear);
    }

    /** The same for an account, whose row is whole if it states an opening cash other than 0. Both have their multipliers. */
    public void change(int id, Account old, Account given, boolean isWhole) {
        Runnable end = () -> state.doubts.end(id, Cause.OLD_TERMS, Phrase.NONE);
        boolean isOpen = state.doubts.onAccounts.allOf(id).stream()
                .anyMatch(doubt -> doubt.stored().cause() == Cause.OLD_TERMS);
        Consumer<String> raise = detail -> {
            end.run();
            state.doubts.raise(id, StoredReason.of(Cause.OLD_TERMS).withDetail(Phrase.value(detail)));
        };
        Row row = rowOf(given);
        change(rowOf(old), row, isWhole, new Doubt(List.of(row.name), isOpen, raise, end));
    }

    public boolean applies() {
        return state.versions.has(RuleChange.RETURNS_TO_OLD_TERMS_ARE_FLAGGED)
                && !state.versions.has(RuleChange.LATEST_STATEMENT_STANDS);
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
            if (column.equals(FEED) || followsThePrice(old, given, column)) {
                continue;
            }
            RecentKeys changes = changesOf(column);
            if (!changes.has(old.columnKey(CHANGED, column))) {
                changes.put(old.keyAtAnyPrice(ORIGINAL, column), position);
            }
            changes.put(old.columnKey(CHANGED, column), position);
            changes.put(old.keyAtAnyPrice(LAST_REPLACED, column), position);
            if (!isEdit || !changes.has(old.key(EDITED, column))) {
                changes.put(old.key(REPLACED, column), position);
            }
            if (isEdit) {
                changes.put(given.key(EDITED, column), position);
            }
        }
        if (old.price != given.price) {
            notePastPrice(old, position);
        }
    }

    private RecentKeys changesOf(String column) {
        return column.equals(LIQUID_QUANTITY) ? volumes : rows;
    }

    /** But for a size, a term that has never changed needs no key: it stood with every price until it does. */
    private void notePastPrice(Row old, long position) {
        long firstReplaced = pastRows.timeNs(old.priceKey());
        pastRows.put(old.priceKey(), firstReplaced == RecentKeys.ABSENT ? position : firstReplaced);
        for (String column : old.terms.keySet()) {
            if (old.hasSize(column)) {
                pastSizes.put(old.key(STOOD, column), position);
            } else if (!MARKET_DATA.contains(column)
                    && changesOf(column).has(old.columnKey(CHANGED, column))
                    && !changesOf(column).has(old.key(REPLACED, column))) {
                pastRows.put(old.key(STOOD, column), position);
            }
        }
    }

    /** A term is in doubt from a row that looks old until one that does not, or one that puts back what the first displaced. */
    private void judge(Row old, Row given, List<String> changed, boolean isWhole, Doubt doubt) {
        if (!doubt.isOpen) {
            clearDoubts(given);
        }
        boolean endedAny = false;
        for (String column : changed) {
            long key = given.doubtKey(column);
            // To follow the price from a doubted row shows nothing, as the next old file does so too.
            boolean isExcused = !rows.has(key) && followsThePrice(old, given, column);
            String sign = isWhole && !isExcused ? signOfAge(old, given, column, doubt.names) : null;
            if (sign == null || rows.timeNs(key) == given.fingerprint(column)) {
                endedAny |= rows.remove(key);
            } else {
                if (!rows.has(key)) {
                    rows.put(key, old.fingerprint(column));
                }
                doubt.raise.accept(column + ", " + sign);
            }
        }
        if (endedAny && given.terms.keySet().stream().noneMatch(column -> rows.has(given.doubtKey(column)))) {
            doubt.end.run();
        }
    }

    private void clearDoubts(Row row) {
        row.terms.keySet().forEach(column -> rows.remove(row.doubtKey(column)));
    }

    private @Nullable String signOfAge(Row old, Row given, String column, List<String> names) {
        long replaced = names.stream()
                .mapToLong(name -> replacedAt(old, given.named(name), column))
                .max()
                .orElseThrow();
        if (replaced != RecentKeys.ABSENT) {
            return "replaced at position " + replaced;
        }
        return takeAsFirstCut(old, given, column) ? "perhaps replaced before the upgrade" : null;
    }

    /** The position at which this row's term was replaced, if it has ever stood together with its opening price. */
    private long replacedAt(Row old, Row given, String column) {
        RecentKeys changes = changesOf(column);
        long lastReplaced = changes.timeNs(given.keyAtAnyPrice(LAST_REPLACED, column));
        long sizeStoodUntil = pastSizes.timeNs(given.key(STOOD, column));
        if (sizeStoodUntil != RecentKeys.ABSENT) {
            return Math.max(sizeStoodUntil, lastReplaced);
        }
        long priceReplaced = pastRows.timeNs(given.priceKey());
        boolean outlastedThePrice = old.price != given.price
                && priceReplaced != RecentKeys.ABSENT
                && (priceReplaced <= changes.timeNs(given.keyAtAnyPrice(ORIGINAL, column))
                        || pastRows.has(given.key(STOOD, column)));
        return outlastedThePrice ? lastReplaced : changes.timeNs(given.key(REPLACED, column));
    }

    /**
     * Any charge that has not stood since the upgrade may have been replaced before it. To keep later days quiet, only the first
     * cut is doubted, with the rows that stay below what it cut while that doubt lasts.
     */
    private boolean takeAsFirstCut(Row old, Row given, String column) {
        if (!old.hasUnknownPast || !CHARGES.contains(column)) {
            return false;
        }
        long key = given.columnKey(BEFORE_FIRST_CUT, column);
        if (rows.has(key)) {
            return rows.has(given.doubtKey(column)) && given.number(column) < rows.timeNs(key);
        }
        boolean isCut =
                given.number(column) < old.number(column) && !rows.has(given.keyAtAnyPrice(LAST_REPLACED, column));
        if (isCut) {
            rows.put(key, old.number(column));
        }
        return isCut;
    }

    /** A margin moves with its price, and a liquid quantity may also move against it, as one that stands for a sum of money does. */
    private static boolean followsThePrice(Row old, Row given, String column) {
        if (old.price == given.price) {
            return false;
        } else if (!SIZES.containsKey(column)) {
            return MARKET_DATA.contains(column);
        }
        double ofPrice = move(old.price, given.price);
        double ofSize = move(old.number(column), given.number(column));
        double slack = Math.min(Math.abs(ofPrice), ROUNDING);
        return Math.abs(ofSize - ofPrice) <= slack
                || (column.equals(LIQUID_QUANTITY) && Math.abs(ofSize + ofPrice) <= slack);
    }

    /** The change in size, as a share of the larger. They differ. */
    private static double move(long from, long to) {
        return ((double) Math.abs(to) - Math.abs(from)) / Math.max(Math.abs(from), Math.abs(to));
    }

    private static Row rowOf(Account account) {
        Map<String, String> terms = new LinkedHashMap<>();
        terms.put("method", account.method().name());
        terms.put("house_multiplier", String.valueOf(account.houseMultiplier()));
        return new Row("account " + account.account(), 0, terms, false);
    }

    private Row rowOf(int id) {
        Instrument terms = state.instruments.given(id);
        return new Row(firstName(id), terms.price(), termsOf(terms), false);
    }

    private String firstName(int id) {
        return state.names.instruments().spellings().name(id);
    }

    private @Nullable String firstName(@Nullable String name) {
        int id = name == null ? Names.UNKNOWN : state.names.instruments().id(name);
        return id == Names.UNKNOWN ? name : firstName(id);
    }

    /** It leaves out a contract's size and strike, which have checks of their own. */
    private Map<String, String> termsOf(Instrument instrument) {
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
        terms.put(LIQUID_QUANTITY, String.valueOf(instrument.liquidQuantity()));
        terms.put("expiry", String.valueOf(instrument.expiry()));
        terms.put("class", String.valueOf(firstName(risk.riskClass())));
        terms.put("group", String.valueOf(risk.group()));
        terms.put("offset", String.valueOf(risk.offset()));
        terms.put("spread_margin", String.valueOf(risk.spreadMargin()));
        terms.put("volatility", String.valueOf(risk.volatility()));
        terms.put("interest_rate", String.valueOf(risk.interestRate()));
        terms.put("yield", String.valueOf(risk.dividendYield()));
        terms.put("settles", String.valueOf(risk.settles()));
        terms.put(FEED, instrument.feed());
        return terms;
    }
}
