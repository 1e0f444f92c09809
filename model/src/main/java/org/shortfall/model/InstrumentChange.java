package org.shortfall.model;

import java.time.LocalDate;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A row of a file of instruments. It sets the terms that it states, and keeps the others. For a new instrument the
 * others take their defaults. See {@link Instrument} for the units.
 */
public record InstrumentChange(
        String instrument,
        @Nullable Kind kind,
        @Nullable Long price,
        @Nullable Multiplier multiplier,
        @Nullable String underlying,
        @Nullable Long strike,
        @Nullable LocalDate expiry,
        @Nullable Long contractMargin,
        RatesChange rates,
        @Nullable Long liquidQuantity,
        @Nullable String currency,
        @Nullable String feed,
        @Nullable Multiplier deliverable,
        @Added @Nullable RiskTerms ownRisk,
        @Added(since = Version.V6) long statedAtNs)
        implements Input.ForEveryShard, Stated<InstrumentChange> {
    private static final long OPTION_MULTIPLIER = 100;

    public InstrumentChange {
        Limits.name("instrument", instrument);
        Limits.price("price", or(price, 0L));
        Limits.decimal("strike", or(strike, 0L), 0, Limits.MAX_PRICE);
        Limits.decimal("contract_margin", or(contractMargin, 0L), 0, Limits.MAX_PRICE);
        Limits.whole("liquid_quantity", or(liquidQuantity, 0L), 0, Instrument.ALWAYS_LIQUID);
        Limits.name("underlying", or(underlying, instrument));
        Limits.name("currency", or(currency, Instrument.BASE_CURRENCY));
        Limits.name("feed", or(feed, Instrument.MAIN_FEED));
        ownRisk = RiskTerms.orNull(ownRisk);
    }

    /** A change with no time: see {@link Stated}. */
    public InstrumentChange(
            String instrument,
            @Nullable Kind kind,
            @Nullable Long price,
            @Nullable Multiplier multiplier,
            @Nullable String underlying,
            @Nullable Long strike,
            @Nullable LocalDate expiry,
            @Nullable Long contractMargin,
            RatesChange rates,
            @Nullable Long liquidQuantity,
            @Nullable String currency,
            @Nullable String feed,
            @Nullable Multiplier deliverable,
            @Nullable RiskTerms ownRisk) {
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
                ownRisk,
                UNDATED);
    }

    @Override
    public InstrumentChange statedAt(long timeNs) {
        return new InstrumentChange(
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
                ownRisk,
                timeNs);
    }

    /** The row that states all that these terms have. Applied to no instrument, it gives them again. */
    public static InstrumentChange of(Instrument terms) {
        return new InstrumentChange(
                terms.instrument(),
                terms.kind(),
                terms.price(),
                terms.exactMultiplier(),
                terms.underlying(),
                terms.strike(),
                terms.expiry(),
                terms.contractMargin(),
                terms.rates().stated(),
                terms.liquidQuantity(),
                terms.currency(),
                terms.feed(),
                terms.deliverable(),
                terms.ownRisk(),
                terms.statedAtNs());
    }

    public RiskTerms risk() {
        return or(ownRisk, RiskTerms.NONE);
    }

    public static InstrumentChange ofRisk(String instrument, RiskTerms risk) {
        return new InstrumentChange(
                instrument, null, null, null, null, null, null, null, RatesChange.NONE, null, null, null, null, risk);
    }

    public static InstrumentChange ofExpiry(String instrument, LocalDate expiry) {
        return new InstrumentChange(
                instrument, null, null, null, null, null, expiry, null, RatesChange.NONE, null, null, null, null, null);
    }

    public static InstrumentChange ofRates(String instrument, RatesChange rates) {
        return new InstrumentChange(
                instrument, null, null, null, null, null, null, null, rates, null, null, null, null, null);
    }

    /** The one change that does what this and then {@code later} would. */
    public InstrumentChange then(InstrumentChange later) {
        return new InstrumentChange(
                instrument,
                either(later.kind, kind),
                either(later.price, price),
                either(later.multiplier, multiplier),
                either(later.underlying, underlying),
                either(later.strike, strike),
                either(later.expiry, expiry),
                either(later.contractMargin, contractMargin),
                rates.then(later.rates),
                either(later.liquidQuantity, liquidQuantity),
                either(later.currency, currency),
                either(later.feed, feed),
                either(later.deliverable, deliverable),
                risk().then(later.risk()),
                later.statedAtOr(statedAtNs));
    }

    /**
     * The terms after this change. It throws {@link InvalidInputException} if they would lack something or be wrong.
     *
     * @param old null for a new instrument
     * @param defined gives an instrument's terms by name, or null. A new option takes some from its underlying
     */
    public Instrument applyTo(@Nullable Instrument old, Function<String, @Nullable Instrument> defined) {
        Instrument base = old == null || (kind != null && !isLike(kind, old.kind())) ? fresh(old, defined) : old;
        return new Instrument(
                base.instrument(),
                or(kind, base.kind()),
                or(price, base.price()),
                or(multiplier, base.exactMultiplier()),
                either(underlying, base.underlying()),
                or(strike, base.strike()),
                either(expiry, base.expiry()),
                or(contractMargin, base.contractMargin()),
                rates.applyTo(base.rates()),
                or(liquidQuantity, base.liquidQuantity()),
                or(currency, base.currency()),
                or(feed, base.feed()),
                either(deliverable, base.deliverable()),
                base.risk().then(risk()),
                statedAtOr(base.statedAtNs()));
    }

    private long statedAtOr(long earlierNs) {
        return statedAtNs == UNDATED ? earlierNs : statedAtNs;
    }

    private static boolean isLike(Kind one, Kind other) {
        return one == other || (one.isOption() && other.isOption());
    }

    /** What a new instrument, or one of a new kind, starts from. A multiplier of another kind would mean nothing. */
    private Instrument fresh(@Nullable Instrument old, Function<String, @Nullable Instrument> defined) {
        Long mark = old == null ? price : or(price, old.price());
        if (kind == null || mark == null) {
            throw new InvalidInputException("instrument %s is not defined yet, so it needs a %s"
                    .formatted(instrument, kind == null ? "kind" : "price"));
        }
        String what = kind.name().toLowerCase(Locale.ROOT) + " " + instrument;
        if (kind == Kind.FUTURE && contractMargin == null) {
            throw new InvalidInputException(what + " needs a contract_margin");
        }
        if (multiplier == null && (kind == Kind.FUTURE || kind == Kind.BOND)) {
            throw new InvalidInputException(what + " needs a multiplier"
                    + (kind == Kind.BOND ? ", such as 0.01 if it is held by face value and priced per 100" : ""));
        }
        Instrument head = kind.isOption() && underlying != null ? defined.apply(underlying) : null;
        Instrument quotedLike = either(head, old);
        return new Instrument(
                old == null ? instrument : old.instrument(),
                kind,
                mark,
                head != null && head.kind() == Kind.FUTURE
                        ? head.exactMultiplier()
                        : Multiplier.of(kind.isOption() ? OPTION_MULTIPLIER : 1),
                underlying,
                or(strike, 0L),
                old == null ? null : old.expiry(),
                0,
                old == null ? Rates.DEFAULT : old.rates(),
                old == null ? Instrument.ALWAYS_LIQUID : old.liquidQuantity(),
                quotedLike == null ? Instrument.BASE_CURRENCY : quotedLike.currency(),
                old == null ? Instrument.MAIN_FEED : old.feed(),
                null,
                old == null ? null : old.ownRisk());
    }

    private static <T> T or(@Nullable T stated, T otherwise) {
        return Objects.requireNonNullElse(stated, otherwise);
    }

    static <T> @Nullable T either(@Nullable T stated, @Nullable T otherwise) {
        return stated != null ? stated : otherwise;
    }
}
