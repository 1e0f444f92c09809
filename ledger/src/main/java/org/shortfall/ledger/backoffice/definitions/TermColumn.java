package org.shortfall.ledger.backoffice.definitions;

import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.InstrumentChange;
import org.shortfall.model.RatesChange;
import org.shortfall.model.RiskTerms;

/** Each value that has a {@code stated_at} of its own. Snapshots hold their places in this list, so only add at the end. */
@SuppressWarnings({"ImmutableEnumChecker", "EnumOrdinal"}) // The functions have no state.
public enum TermColumn {
    METHOD,
    HOUSE_MULTIPLIER,
    SCENARIOS,
    OVERRIDE,
    CONFIRMATION,
    KIND(InstrumentChange::kind),
    PRICE(InstrumentChange::price),
    MULTIPLIER(InstrumentChange::multiplier),
    UNDERLYING(InstrumentChange::underlying),
    STRIKE(InstrumentChange::strike),
    EXPIRY(InstrumentChange::expiry),
    CONTRACT_MARGIN(InstrumentChange::contractMargin),
    LONG_RATE(row -> row.rates().longRate()),
    SHORT_RATE(row -> row.rates().shortRate()),
    OPTION_RATE(row -> row.rates().optionRate()),
    MOVE_DOWN(row -> row.rates().moveDown()),
    MOVE_UP(row -> row.rates().moveUp()),
    ADDON_RATE(row -> row.rates().addonRate()),
    MAX_MOVE(row -> row.rates().maxMove()),
    LEVERAGE(row -> row.rates().leverage()),
    LIQUID_QUANTITY(InstrumentChange::liquidQuantity),
    CURRENCY(InstrumentChange::currency),
    FEED(InstrumentChange::feed),
    DELIVERABLE(InstrumentChange::deliverable),
    CLASS(row -> row.risk().riskClass()),
    GROUP(row -> row.risk().group()),
    OFFSET(row -> row.risk().offset()),
    SPREAD_MARGIN(row -> row.risk().spreadMargin()),
    VOLATILITY(row -> row.risk().volatility()),
    INTEREST_RATE(row -> row.risk().interestRate()),
    YIELD(row -> row.risk().dividendYield()),
    SETTLES(row -> row.risk().settles()),
    STYLE(row -> row.risk().style()),
    EXPIRES_AT(row -> row.risk().expiresAtNs()),
    MAX_QUIET(row -> row.risk().maxQuietDays()),
    GOOD_UNTIL(row -> row.risk().goodUntilNs()),
    SPAN_SERIES(row -> row.risk().spanSeries()),
    LABEL(row -> row.risk().label()),
    SCHEDULE,
    /** No column: as of when an option's first terms were stated. Every shard keeps it. */
    DEFINITION,
    /** No column: as of when a row last changed what an option pays. Every shard keeps it. */
    REDEFINITION,
    /** No column: the time of the latest override that stated one. */
    DATED_OVERRIDE,
    /** No column: the same for {@link #GOOD_UNTIL}. */
    DATED_GOOD_UNTIL,
    /** No column: the time of a stock's latest action that may have changed its options. Every shard keeps it. */
    ADJUSTING_ACTION,
    /** No column: the same for a dividend that may yet prove regular. */
    UNTYPED_DIVIDEND,
    /** No column: the time of an option's latest adjustment after which it had no SPAN series. Every shard keeps it. */
    SERIES_CLEARED,
    /** No column: until when version 6 may have taken a repeat of an override, and dropped its time. Every shard keeps it. */
    DROPPED_REPEAT,
    /** No column: the time of an account's opening, if that was before openings accrued dividends. */
    UNACCRUED_OPENING,
    /** No column: the time of the latest split that came under a name. Every shard keeps it, by the name's own id. */
    SPLIT_UNDER_NAME,
    /** No column: it is set for a stock that was absorbed before version 7, while that may have been a rename. Every shard keeps it. */
    UNTYPED_JOIN,
    /** No column: what the upgrade to version 7 could tell of an earlier {@link #REDEFINITION}. Every shard keeps it. */
    EARLIER_REDEFINITION,
    /** No column: the time of an account's opening, if a statement with cash has since had that same cut-off. */
    RESTATED_OPENING;

    private static final List<TermColumn> ALL = List.of(values());
    private static final Set<TermColumn> OF_INSTRUMENTS =
            Collections.unmodifiableSet(where(ALL, column -> column.reader != null));

    private final @Nullable Function<InstrumentChange, @Nullable Object> reader;

    TermColumn() {
        reader = null;
    }

    TermColumn(Function<InstrumentChange, @Nullable Object> reader) {
        this.reader = reader;
    }

    /** The columns of a file of instruments. */
    static Set<TermColumn> ofInstruments() {
        return OF_INSTRUMENTS;
    }

    public static Set<TermColumn> where(Collection<TermColumn> columns, Predicate<TermColumn> test) {
        Set<TermColumn> found = EnumSet.noneOf(TermColumn.class);
        for (TermColumn column : columns) {
            if (test.test(column)) {
                found.add(column);
            }
        }
        return found;
    }

    static long maskOf(Set<TermColumn> columns) {
        return columns.stream().mapToLong(TermColumn::bit).sum();
    }

    static Set<TermColumn> in(long mask) {
        return where(ALL, column -> (mask & column.bit()) != 0);
    }

    static String labels(Set<TermColumn> columns) {
        return columns.stream().map(TermColumn::label).collect(Collectors.joining(", "));
    }

    /** The row with its other cells empty. */
    static InstrumentChange only(Set<TermColumn> kept, InstrumentChange row) {
        RatesChange rates = row.rates();
        RiskTerms risk = row.risk();
        return new InstrumentChange(
                row.instrument(),
                KIND.ifIn(kept, row.kind()),
                PRICE.ifIn(kept, row.price()),
                MULTIPLIER.ifIn(kept, row.multiplier()),
                UNDERLYING.ifIn(kept, row.underlying()),
                STRIKE.ifIn(kept, row.strike()),
                EXPIRY.ifIn(kept, row.expiry()),
                CONTRACT_MARGIN.ifIn(kept, row.contractMargin()),
                new RatesChange(
                        LONG_RATE.ifIn(kept, rates.longRate()),
                        SHORT_RATE.ifIn(kept, rates.shortRate()),
                        OPTION_RATE.ifIn(kept, rates.optionRate()),
                        MOVE_DOWN.ifIn(kept, rates.moveDown()),
                        MOVE_UP.ifIn(kept, rates.moveUp()),
                        ADDON_RATE.ifIn(kept, rates.addonRate()),
                        MAX_MOVE.ifIn(kept, rates.maxMove()),
                        LEVERAGE.ifIn(kept, rates.leverage())),
                LIQUID_QUANTITY.ifIn(kept, row.liquidQuantity()),
                CURRENCY.ifIn(kept, row.currency()),
                FEED.ifIn(kept, row.feed()),
                DELIVERABLE.ifIn(kept, row.deliverable()),
                new RiskTerms(
                        CLASS.ifIn(kept, risk.riskClass()),
                        GROUP.ifIn(kept, risk.group()),
                        OFFSET.ifIn(kept, risk.offset()),
                        SPREAD_MARGIN.ifIn(kept, risk.spreadMargin()),
                        VOLATILITY.ifIn(kept, risk.volatility()),
                        INTEREST_RATE.ifIn(kept, risk.interestRate()),
                        YIELD.ifIn(kept, risk.dividendYield()),
                        SETTLES.ifIn(kept, risk.settles()),
                        STYLE.ifIn(kept, risk.style()),
                        EXPIRES_AT.ifIn(kept, risk.expiresAtNs()),
                        MAX_QUIET.ifIn(kept, risk.maxQuietDays()),
                        GOOD_UNTIL.ifIn(kept, risk.goodUntilNs()),
                        SPAN_SERIES.ifIn(kept, risk.spanSeries()),
                        LABEL.ifIn(kept, risk.label())));
    }

    /** Null for an empty cell. */
    @Nullable
    Object cellOf(InstrumentChange row) {
        return reader == null ? null : reader.apply(row);
    }

    boolean namesAnInstrument() {
        return this == UNDERLYING || this == CURRENCY || this == CLASS;
    }

    long bit() {
        return 1L << ordinal();
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    <T> @Nullable T ifIn(Set<TermColumn> kept, @Nullable T value) {
        return kept.contains(this) ? value : null;
    }
}
