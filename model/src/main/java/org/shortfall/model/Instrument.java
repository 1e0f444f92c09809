package org.shortfall.model;

import java.time.LocalDate;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.naming.OsiSymbol;

/**
 * Defines an instrument, or changes its terms. Prices are {@link Decimals}.
 *
 * @param price the mark until the first tick
 * @param liquidQuantity shares held beyond this pay the add-on; {@link #ALWAYS_LIQUID} for no limit
 * @param deliverable how many units of its underlying one option delivers, where a split has made that differ from its
 *     multiplier. Its price and its strike still count for each unit of the multiplier
 * @param ownRisk null if it states none: see {@link #risk}
 */
public record Instrument(
        String instrument,
        Kind kind,
        long price,
        @StoredAs("multiplier") Multiplier exactMultiplier,
        @Nullable String underlying,
        long strike,
        @Nullable LocalDate expiry,
        long contractMargin,
        Rates rates,
        long liquidQuantity,
        String currency,
        String feed,
        @Nullable Multiplier deliverable,
        @Added @Nullable RiskTerms ownRisk,
        @Added(since = Version.V6) long statedAtNs)
        implements Input.ForEveryShard, Stated<Instrument> {
    public static final long ALWAYS_LIQUID = Long.MAX_VALUE;
    public static final String BASE_CURRENCY = "USD";
    public static final String MAIN_FEED = "main";

    /** The feed of an instrument that is priced by hand, which is never stale for want of one. */
    public static final String MANUAL_FEED = "manual";

    /** Inside a shard, the name of every instrument that has been forgotten. No user can send it. */
    public static final String FORGOTTEN = "\0forgotten";

    public Instrument {
        Limits.name("instrument", instrument);
        Limits.decimal("price", price, kind == Kind.FUTURE ? -Limits.MAX_PRICE : 0, Limits.MAX_PRICE);
        Limits.decimal("strike", strike, 0, Limits.MAX_PRICE);
        Limits.decimal("contract_margin", contractMargin, 0, Limits.MAX_PRICE);
        Limits.whole("liquid_quantity", liquidQuantity, 0, ALWAYS_LIQUID);
        Limits.name("currency", currency);
        Limits.name("feed", feed);
        if (underlying != null) {
            Limits.name("underlying", underlying);
        }
        if (kind.isOption() && (underlying == null || strike == 0)) {
            throw new InvalidInputException("option " + instrument + " needs an underlying and a strike");
        }
        if (deliverable != null && !kind.isOption()) {
            throw new InvalidInputException(instrument + " is not an option, so it has no deliverable");
        }
        ownRisk = RiskTerms.orNull(ownRisk);
    }

    /** Terms with no time: see {@link Stated}. */
    public Instrument(
            String instrument,
            Kind kind,
            long price,
            Multiplier exactMultiplier,
            @Nullable String underlying,
            long strike,
            @Nullable LocalDate expiry,
            long contractMargin,
            Rates rates,
            long liquidQuantity,
            String currency,
            String feed,
            @Nullable Multiplier deliverable,
            @Nullable RiskTerms ownRisk) {
        this(
                instrument,
                kind,
                price,
                exactMultiplier,
                underlying,
                strike,
                expiry,
                contractMargin,
                rates,
                liquidQuantity,
                currency,
                feed,
                deliverable,
                ownRisk,
                UNDATED);
    }

    /** An instrument that states no {@link RiskTerms}. */
    public Instrument(
            String instrument,
            Kind kind,
            long price,
            Multiplier multiplier,
            @Nullable String underlying,
            long strike,
            @Nullable LocalDate expiry,
            long contractMargin,
            Rates rates,
            long liquidQuantity,
            String currency,
            String feed,
            @Nullable Multiplier deliverable) {
        this(
                instrument,
                kind,
                price,
                multiplier,
                underlying,
                strike,
                expiry,
                contractMargin,
                rates,
                liquidQuantity,
                currency,
                feed,
                deliverable,
                null);
    }

    /** An instrument with a whole multiplier, which is also what it delivers. */
    public Instrument(
            String instrument,
            Kind kind,
            long price,
            long multiplier,
            @Nullable String underlying,
            long strike,
            @Nullable LocalDate expiry,
            long contractMargin,
            Rates rates,
            long liquidQuantity,
            String currency,
            String feed) {
        this(
                instrument,
                kind,
                price,
                Multiplier.of(multiplier),
                underlying,
                strike,
                expiry,
                contractMargin,
                rates,
                liquidQuantity,
                currency,
                feed,
                null);
    }

    /** As a whole number. It throws {@link ArithmeticException} for a fraction: see {@link #exactMultiplier}. */
    public long multiplier() {
        return exactMultiplier.wholeExact();
    }

    public RiskTerms risk() {
        return Objects.requireNonNullElse(ownRisk, RiskTerms.NONE);
    }

    @Override
    public Instrument statedAt(long timeNs) {
        return new Instrument(
                instrument,
                kind,
                price,
                exactMultiplier,
                underlying,
                strike,
                expiry,
                contractMargin,
                rates,
                liquidQuantity,
                currency,
                feed,
                deliverable,
                ownRisk,
                timeNs);
    }

    /** An option needs an expiry to be part of a spread. */
    public Instrument withExpiry(LocalDate date) {
        return InstrumentChange.ofExpiry(instrument, date).applyTo(this, _ -> null);
    }

    /** The same, with the terms that {@code stated} has in place of its own. */
    public Instrument withRisk(RiskTerms stated) {
        return InstrumentChange.ofRisk(instrument, stated).applyTo(this, _ -> null);
    }

    /** The same terms with another multiplier, which need not be whole. */
    public Instrument withMultiplier(Multiplier multiplier) {
        return resized(price, multiplier, strike, liquidQuantity, deliverable);
    }

    /** The same without what this version could not store, and with the expiry and the time of settlement that its symbol implies. Version 1 had no {@link RiskTerms}. */
    public Instrument asIn(Version version) {
        OsiSymbol symbol =
                kind.isOption() && version.has(RuleChange.MORNING_SETTLEMENT) ? OsiSymbol.parse(instrument) : null;
        RiskTerms stored = symbol != null && symbol.settlesInTheMorning()
                ? RiskTerms.ofSettlement(SettlementTime.AM).then(risk())
                : ownRisk;
        Instrument terms = restated(
                instrument, underlying, rates.asIn(version), feed, version.has(RuleChange.RISK_TERMS) ? stored : null);
        return symbol != null && expiry == null && version.has(RuleChange.CONSISTENT_TERMS)
                ? terms.withExpiry(symbol.expiry())
                : terms;
    }

    /** The same terms under another of the instrument's names. */
    public Instrument named(String name) {
        return restated(name, underlying, rates, feed, ownRisk);
    }

    public Instrument on(String otherUnderlying) {
        return restated(instrument, otherUnderlying, rates, feed, ownRisk);
    }

    public Instrument withRates(Rates stated) {
        return restated(instrument, underlying, stated, feed, ownRisk);
    }

    public Instrument withFeed(String name) {
        return restated(instrument, underlying, rates, name, ownRisk);
    }

    /** The same with other values for all that a split can change. Only an option keeps a deliverable. */
    public Instrument resized(
            long newPrice, Multiplier multiplier, long newStrike, long liquid, @Nullable Multiplier delivers) {
        return new Instrument(
                instrument,
                kind,
                newPrice,
                multiplier,
                underlying,
                newStrike,
                expiry,
                contractMargin,
                rates,
                liquid,
                currency,
                feed,
                kind.isOption() ? delivers : null,
                ownRisk,
                statedAtNs);
    }

    private Instrument restated(
            String name, @Nullable String stock, Rates newRates, String newFeed, @Nullable RiskTerms risk) {
        return new Instrument(
                name,
                kind,
                price,
                exactMultiplier,
                stock,
                strike,
                expiry,
                contractMargin,
                newRates,
                liquidQuantity,
                currency,
                newFeed,
                deliverable,
                risk,
                statedAtNs);
    }

    public static Instrument stock(String name, long price) {
        return withDefaults(name, Kind.STOCK, price, 1, null, 0, 0);
    }

    public static Instrument index(String name, long level) {
        return withDefaults(name, Kind.INDEX, level, 1, null, 0, 0);
    }

    /** In dollars, with a multiplier of 100. An option that an {@link InstrumentChange} defines takes those from its underlying. */
    public static Instrument option(String name, Kind kind, long price, String underlying, long strike) {
        return withDefaults(name, kind, price, 100, underlying, strike, 0);
    }

    public static Instrument future(String name, long price, long multiplier, long contractMargin) {
        return withDefaults(name, Kind.FUTURE, price, multiplier, null, 0, contractMargin);
    }

    private static Instrument withDefaults(
            String name,
            Kind kind,
            long price,
            long multiplier,
            @Nullable String underlying,
            long strike,
            long margin) {
        return new Instrument(
                name,
                kind,
                price,
                multiplier,
                underlying,
                strike,
                null,
                margin,
                Rates.DEFAULT,
                ALWAYS_LIQUID,
                BASE_CURRENCY,
                MAIN_FEED);
    }
}
