package org.shortfall.model;

import static java.util.Objects.requireNonNullElse;
import static org.shortfall.model.InstrumentChange.either;

import org.jspecify.annotations.Nullable;

/**
 * What an instrument offsets, and what prices the options on it. Numbers are {@link Decimals}, and a null is a term that
 * has not been stated.
 *
 * @param riskClass what nets with it in full. An instrument that names none is in its underlying's class, or else in the
 *     class that has its own name
 * @param group the classes whose gains offset each other's losses by the share {@code offset}
 * @param spreadMargin a future's charge for each calendar spread
 * @param volatility an option's, for a year; zero for the one that its mark implies
 * @param interestRate an underlying's, for a year
 * @param dividendYield an underlying's, for a year
 * @param settles an option's
 * @param style an option's
 * @param expiresAtNs when an option or a future stops trading on the day of its expiry
 * @param maxQuietDays how long a feed may go on naming the instrument with no tick, before its price is doubted
 * @param goodUntilNs until when the opening price of an instrument that is priced by hand counts as fresh
 * @param spanSeries {@code EXCHANGE:PRODUCT:PERIOD}, for a future or an option that is charged by a SPAN file
 * @param label a name by which house schedules refer to many instruments
 */
public record RiskTerms(
        @Nullable String riskClass,
        @Nullable String group,
        @Nullable Long offset,
        @Nullable Long spreadMargin,
        @Nullable Long volatility,
        @Nullable Long interestRate,
        @Nullable Long dividendYield,
        @Added @Nullable SettlementTime settles,
        @Added(since = Version.V6) @Nullable ExerciseStyle style,
        @Added(since = Version.V6) @Nullable Long expiresAtNs,
        @Added(since = Version.V6) @Nullable Long maxQuietDays,

        @Added(since = Version.V6) @Nullable Long goodUntilNs,

        @Added(since = Version.V6) @Nullable String spanSeries,
        @Added(since = Version.V6) @Nullable String label) {
    /** An empty cell keeps a term, so this word removes a {@code span_series}, a {@code label} or an account's {@code schedule}. */
    public static final String NO_NAME = "none";

    public static final RiskTerms NONE = new RiskTerms(null, null, null, null, null, null, null);

    private static final long LONGEST_QUIET_DAYS = 36_500 * Decimals.ONE;

    public RiskTerms {
        Limits.name("class", requireNonNullElse(riskClass, "-"));
        Limits.name("label", requireNonNullElse(label, "-"));
        String series = nameOrNull(spanSeries);
        if (series != null && !Limits.name("span_series", series).matches("[^:]+:.+:[^:]+")) {
            throw new InvalidInputException(
                    "span_series '" + series + "' is not EXCHANGE:PRODUCT:PERIOD, such as CME:ES:202703");
        }
        Limits.name("group", requireNonNullElse(group, "-"));
        Limits.decimal("offset", requireNonNullElse(offset, 0L), 0, Decimals.ONE);
        Limits.decimal("spread_margin", requireNonNullElse(spreadMargin, 0L), 0, Limits.MAX_PRICE);
        Limits.rate("volatility", requireNonNullElse(volatility, 0L));
        Limits.decimal("interest_rate", requireNonNullElse(interestRate, 0L), -Decimals.ONE, Decimals.ONE);
        Limits.decimal("yield", requireNonNullElse(dividendYield, 0L), -Decimals.ONE, Decimals.ONE);
        Limits.whole("expires_at", requireNonNullElse(expiresAtNs, 1L), 1, Long.MAX_VALUE - 1);
        Limits.decimal("max_quiet", requireNonNullElse(maxQuietDays, 1L), 1, LONGEST_QUIET_DAYS);
        Limits.whole("good_until", requireNonNullElse(goodUntilNs, 1L), 1, Long.MAX_VALUE);
    }

    /** Terms that state none of those that version 6 brought. */
    public RiskTerms(
            @Nullable String riskClass,
            @Nullable String group,
            @Nullable Long offset,
            @Nullable Long spreadMargin,
            @Nullable Long volatility,
            @Nullable Long interestRate,
            @Nullable Long dividendYield,
            @Nullable SettlementTime settles) {
        this(
                riskClass,
                group,
                offset,
                spreadMargin,
                volatility,
                interestRate,
                dividendYield,
                settles,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    /** Terms that do not say when an option settles. */
    public RiskTerms(
            @Nullable String riskClass,
            @Nullable String group,
            @Nullable Long offset,
            @Nullable Long spreadMargin,
            @Nullable Long volatility,
            @Nullable Long interestRate,
            @Nullable Long dividendYield) {
        this(riskClass, group, offset, spreadMargin, volatility, interestRate, dividendYield, null);
    }

    public static RiskTerms ofSettlement(SettlementTime settles) {
        return new RiskTerms(null, null, null, null, null, null, null, settles);
    }

    public static RiskTerms ofContract(
            @Nullable ExerciseStyle style, @Nullable Long expiresAtNs, @Nullable Long maxQuietDays) {
        return new RiskTerms(
                null, null, null, null, null, null, null, null, style, expiresAtNs, maxQuietDays, null, null, null);
    }

    public static RiskTerms ofGoodUntil(@Nullable Long goodUntilNs) {
        return new RiskTerms(null, null, null, null, null, null, null, null, null, null, null, goodUntilNs, null, null);
    }

    public static RiskTerms ofSpanSeries(@Nullable String series) {
        return new RiskTerms(null, null, null, null, null, null, null, null, null, null, null, null, series, null);
    }

    public static RiskTerms ofLabel(@Nullable String label) {
        return new RiskTerms(null, null, null, null, null, null, null, null, null, null, null, null, null, label);
    }

    /** Null for {@link #NO_NAME}, in any letter case. */
    public static @Nullable String nameOrNull(@Nullable String stated) {
        return NO_NAME.equalsIgnoreCase(stated) ? null : stated;
    }

    /** Whether it states any of the terms that {@link RuleChange#CONTRACT_TERMS} brought. */
    public boolean statesContractTerms() {
        return style != null
                || expiresAtNs != null
                || maxQuietDays != null
                || goodUntilNs != null
                || spanSeries != null
                || label != null;
    }

    public static RiskTerms ofClass(String riskClass) {
        return new RiskTerms(riskClass, null, null, null, null, null, null);
    }

    /** These terms, with those that {@code later} states in their place. */
    public RiskTerms then(RiskTerms later) {
        return new RiskTerms(
                either(later.riskClass, riskClass),
                either(later.group, group),
                either(later.offset, offset),
                either(later.spreadMargin, spreadMargin),
                either(later.volatility, volatility),
                either(later.interestRate, interestRate),
                either(later.dividendYield, dividendYield),
                either(later.settles, settles),
                either(later.style, style),
                either(later.expiresAtNs, expiresAtNs),
                either(later.maxQuietDays, maxQuietDays),
                either(later.goodUntilNs, goodUntilNs),
                either(later.spanSeries, spanSeries),
                either(later.label, label));
    }

    /** As it is stored, so that an instrument that states none of these keeps the bytes that it always had. */
    static @Nullable RiskTerms orNull(@Nullable RiskTerms terms) {
        return NONE.equals(terms) ? null : terms;
    }
}
