package org.shortfall.ledger.market;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.shortfall.ledger.backoffice.splits.Adjustments;
import org.shortfall.ledger.names.Names;
import org.shortfall.margin.rules.RiskProfile;
import org.shortfall.margin.rules.Terms;
import org.shortfall.margin.span.SpanContract;
import org.shortfall.model.ExerciseStyle;
import org.shortfall.model.Gains;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Rates;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SettlementTime;
import org.shortfall.model.Version;
import org.shortfall.protocol.ByteReader;
import org.shortfall.protocol.ByteWriter;

/**
 * All of an instrument but its mark: its terms, the rest of what the user gave, and its scenario vector if it has one.
 * It is small and is stored by hand, as a wide book has a million of them in memory and in every snapshot.
 *
 * @param underlying as given, which {@link Terms} keeps only for an option
 * @param rates as given, while {@link Terms} has those in force
 */
public record Definition(
        Terms terms,
        long openingPrice,
        int underlying,
        @Nullable LocalDate expiry,
        Rates rates,
        @Nullable RiskTerms risk,
        Gains scenarios,
        @Nullable StandIn standIn) {
    /** The stored code of a kind is its place here. */
    private static final Kind[] KINDS = {Kind.STOCK, Kind.BOND, Kind.FUTURE, Kind.CALL, Kind.PUT, Kind.FX, Kind.INDEX};

    private static final List<Kind> KIND_CODES = List.of(KINDS);

    // The stored forms of rates.
    private static final int SIX_RATES = 0;
    private static final int DEFAULT_RATES = 1;
    private static final int RATES_AND_MAX_MOVE = 2;

    /** Added to the form of the rates if the terms that version 2 brought follow them. */
    private static final int LATER_TERMS = 16;

    /** Added to the form of the rates, with {@link #LATER_TERMS}, if the option states when it settles. */
    private static final int SETTLES_AM = 32;

    private static final int SETTLES_PM = 64;

    /** Added to the form of the rates, with {@link #LATER_TERMS}, if the terms that version 6 brought come last. */
    private static final int CONTRACT_TERMS = 128;

    /** A whole multiplier is stored alone. Anything else follows a zero, which no multiplier is. */
    private record Size(Multiplier multiplier, @Nullable Multiplier deliverable) {
        static Size of(Terms terms) {
            return new Size(terms.multiplier(), terms.deliverable());
        }

        void writeTo(ByteWriter out) {
            if (multiplier.isWhole() && deliverable == null) {
                out.varint(multiplier.wholeExact());
            } else {
                out.varint(0).varint(multiplier.hundredMillionths());
                out.varint(deliverable == null ? 0 : deliverable.hundredMillionths());
            }
        }

        static Size read(ByteReader in) {
            long whole = in.varint();
            if (whole != 0) {
                return new Size(Multiplier.of(whole), null);
            }
            Multiplier multiplier = new Multiplier(in.varint());
            long deliverable = in.varint();
            return new Size(multiplier, deliverable == 0 ? null : new Multiplier(deliverable));
        }
    }

    /** Resolves names that have all been interned. */
    static Definition of(Instrument given, List<Long> scenarios, Names instruments, Names feeds, Version version) {
        String className = given.risk().riskClass();
        int riskClass = className == null ? RiskProfile.NO_CLASS : instruments.id(className);
        return of(given, riskClass, scenarios, instruments, feeds, version);
    }

    private static Definition of(
            Instrument given, int riskClass, List<Long> scenarios, Names instruments, Names feeds, Version version) {
        String underlyingName = given.underlying();
        int underlying = underlyingName == null ? Terms.NO_UNDERLYING : instruments.id(underlyingName);
        Terms terms = Terms.of(
                given,
                underlying,
                given.currency().equals(Instrument.BASE_CURRENCY) ? Terms.USD : instruments.id(given.currency()),
                feeds.id(given.feed()),
                riskClass,
                version);
        return new Definition(
                terms,
                given.price(),
                underlying,
                given.expiry(),
                given.rates().equals(Rates.DEFAULT) ? Rates.DEFAULT : given.rates(),
                given.ownRisk(),
                Gains.copyOf(scenarios),
                null);
    }

    /** The instrument as the user gave it. */
    Instrument given(int id, Names instruments, Names feeds) {
        return new Instrument(
                instruments.name(id),
                terms.kind(),
                openingPrice,
                terms.multiplier(),
                underlying == Terms.NO_UNDERLYING ? null : instruments.name(underlying),
                terms.strike(),
                expiry,
                terms.contractMargin(),
                rates,
                terms.liquidQuantity(),
                terms.currency() == Terms.USD ? Instrument.BASE_CURRENCY : instruments.name(terms.currency()),
                feeds.name(terms.feed()),
                terms.deliverable(),
                riskIn(instruments));
    }

    /** A class that has an instrument's name goes by that instrument's present symbol. */
    private @Nullable RiskTerms riskIn(Names instruments) {
        int riskClass = terms.risk().riskClass();
        return risk == null || riskClass == RiskProfile.NO_CLASS
                ? risk
                : risk.then(RiskTerms.ofClass(instruments.name(riskClass)));
    }

    /** The class that a leveraged fund names, or {@link RiskProfile#NO_CLASS} for any other instrument. */
    int followedClass() {
        return rates.ownLeverage() == null ? RiskProfile.NO_CLASS : terms.risk().riskClass();
    }

    /** For a fund whose {@link #followedClass} has this instrument's name. Only a plain stock or index leads a class. */
    Definition following(Definition leader, Version version) {
        Kind kind = leader.terms.kind();
        if ((kind != Kind.STOCK && kind != Kind.INDEX) || leader.rates.ownLeverage() != null) {
            return this;
        }
        Terms moved = terms.withRates(terms.rates().following(leader.terms.rates()));
        if (version.has(RuleChange.SCHEDULES_RAISE_STATED_TERMS)) {
            moved = moved.withRisk(terms.risk().following(leader.terms));
        }
        return new Definition(moved, openingPrice, underlying, expiry, rates, risk, scenarios, standIn);
    }

    public @Nullable String spanSeries() {
        return risk == null ? null : RiskTerms.nameOrNull(risk.spanSeries());
    }

    /** See {@link SpanContract#sized}. */
    public @Nullable SpanContract inItsSize(SpanContract contract) {
        return contract.sized(
                terms.multiplier().hundredMillionths(),
                Objects.requireNonNullElse(terms.deliverable(), terms.multiplier())
                        .hundredMillionths(),
                openingPrice);
    }

    /** The contract follows from {@link SpanFiles}, so it is not stored here. */
    Definition withSpan(@Nullable SpanContract contract) {
        return new Definition(
                terms.withRisk(terms.risk().withSpan(contract)),
                openingPrice,
                underlying,
                expiry,
                rates,
                risk,
                scenarios,
                standIn);
    }

    Definition withScenarios(List<Long> gains) {
        return new Definition(terms, openingPrice, underlying, expiry, rates, risk, Gains.copyOf(gains), standIn);
    }

    /** A stand-in follows from {@link Adjustments}, so it is not stored here. */
    Definition withStandIn(@Nullable StandIn mark) {
        return new Definition(terms, openingPrice, underlying, expiry, rates, risk, scenarios, mark);
    }

    void writeTo(ByteWriter out) {
        out.u8(KIND_CODES.indexOf(terms.kind())).signed(openingPrice);
        Size.of(terms).writeTo(out);
        out.signed(underlying).varint(terms.strike()).bool(expiry != null);
        if (expiry != null) {
            out.signed(expiry.toEpochDay());
        }
        out.varint(terms.contractMargin());
        writeRatesAndRisk(out);
        out.varint(Instrument.ALWAYS_LIQUID - terms.liquidQuantity());
        out.signed(terms.currency()).varint(terms.feed()).varint(scenarios.size());
        for (int point = 0; point < scenarios.size(); point++) {
            out.signed(scenarios.at(point));
        }
    }

    static Definition read(int id, ByteReader in, Names instruments, Names feeds, Version version) {
        Kind kind = in.choice("an instrument's kind", KINDS);
        long openingPrice = in.signed();
        Size size = Size.read(in);
        String underlying = readName(in, instruments).orElse(null);
        long strike = in.varint();
        LocalDate expiry = in.bool() ? LocalDate.ofEpochDay(in.signed()) : null;
        long contractMargin = in.varint();
        int form = in.u8();
        Rates rates = readRates(form & ~(SETTLES_AM | SETTLES_PM | CONTRACT_TERMS), in);
        // The class keeps its stored id. Its name may have passed to another instrument, which the running replicas
        // have not followed.
        int riskClass = (form & LATER_TERMS) == 0 ? RiskProfile.NO_CLASS : (int) in.signed();
        RiskTerms risk = (form & LATER_TERMS) == 0
                ? null
                : readRisk(form, riskClass == RiskProfile.NO_CLASS ? null : instruments.name(riskClass), in);
        Instrument given = new Instrument(
                instruments.name(id),
                kind,
                openingPrice,
                size.multiplier,
                underlying,
                strike,
                expiry,
                contractMargin,
                rates,
                Instrument.ALWAYS_LIQUID - in.varint(),
                readName(in, instruments).orElse(Instrument.BASE_CURRENCY),
                feeds.name((int) in.varint()),
                size.deliverable,
                risk);
        List<Long> scenarios = new ArrayList<>();
        for (long count = in.varint(); count > 0; count--) {
            scenarios.add(in.signed());
        }
        return of(given, riskClass, scenarios, instruments, feeds, version);
    }

    private static Optional<String> readName(ByteReader in, Names instruments) {
        int id = (int) in.signed();
        return id < 0 ? Optional.empty() : Optional.of(instruments.name(id));
    }

    private void writeRatesAndRisk(ByteWriter out) {
        Long maxMove = rates.ownMaxMove();
        int form = rates.equals(Rates.DEFAULT) ? DEFAULT_RATES : maxMove == null ? SIX_RATES : RATES_AND_MAX_MOVE;
        boolean hasLaterTerms = risk != null || rates.ownLeverage() != null || rates.statedDefaults() != 0;
        RiskTerms stated = Objects.requireNonNullElse(risk, RiskTerms.NONE);
        int settles = stated.settles() == null ? 0 : stated.settles() == SettlementTime.AM ? SETTLES_AM : SETTLES_PM;
        int contract = stated.statesContractTerms() ? CONTRACT_TERMS : 0;
        out.u8(hasLaterTerms ? form + LATER_TERMS + settles + contract : form);
        if (form != DEFAULT_RATES) {
            out.varint(rates.longRate()).varint(rates.shortRate()).varint(rates.optionRate());
            out.varint(rates.moveDown()).varint(rates.moveUp()).varint(rates.addonRate());
        }
        if (maxMove != null) {
            out.varint(maxMove);
        }
        if (hasLaterTerms) {
            writeOptional(rates.ownLeverage(), out);
            out.u8(rates.statedDefaults()).signed(terms.risk().riskClass());
            out.string(Objects.requireNonNullElse(stated.group(), ""));
            writeOptional(stated.offset(), out);
            writeOptional(stated.spreadMargin(), out);
            writeOptional(stated.volatility(), out);
            writeOptional(stated.interestRate(), out);
            writeOptional(stated.dividendYield(), out);
        }
        if (contract != 0) {
            out.bool(stated.style() != null).bool(stated.style() == ExerciseStyle.EUROPEAN);
            writeOptional(stated.expiresAtNs(), out);
            writeOptional(stated.maxQuietDays(), out);
            writeOptional(stated.goodUntilNs(), out);
            out.string(Objects.requireNonNullElse(stated.spanSeries(), ""))
                    .string(Objects.requireNonNullElse(stated.label(), ""));
        }
    }

    private static Rates readRates(int form, ByteReader in) {
        boolean hasLaterTerms = (form & LATER_TERMS) != 0;
        boolean isDefault = (form & ~LATER_TERMS) == DEFAULT_RATES;
        Rates six = isDefault
                ? Rates.DEFAULT
                : new Rates(in.varint(), in.varint(), in.varint(), in.varint(), in.varint(), in.varint());
        return new Rates(
                six.longRate(),
                six.shortRate(),
                six.optionRate(),
                six.moveDown(),
                six.moveUp(),
                six.addonRate(),
                (form & ~LATER_TERMS) == RATES_AND_MAX_MOVE ? in.varint() : null,
                hasLaterTerms ? readOptional(in) : null,
                hasLaterTerms ? in.u8() : 0);
    }

    private static RiskTerms readRisk(int form, @Nullable String riskClass, ByteReader in) {

        RiskTerms risk = new RiskTerms(
                riskClass,
                readText(in),
                readOptional(in),
                readOptional(in),
                readOptional(in),
                readOptional(in),
                readOptional(in),
                (form & SETTLES_AM) != 0 ? SettlementTime.AM : (form & SETTLES_PM) != 0 ? SettlementTime.PM : null);
        if ((form & CONTRACT_TERMS) == 0) {
            return risk;
        }
        boolean statesStyle = in.bool();
        ExerciseStyle style = in.bool() ? ExerciseStyle.EUROPEAN : ExerciseStyle.AMERICAN;
        return risk.then(RiskTerms.ofContract(statesStyle ? style : null, readOptional(in), readOptional(in)))
                .then(RiskTerms.ofGoodUntil(readOptional(in)))
                .then(RiskTerms.ofSpanSeries(readText(in)))
                .then(RiskTerms.ofLabel(readText(in)));
    }

    private static @Nullable String readText(ByteReader in) {
        String text = in.string();
        return text.isEmpty() ? null : text;
    }

    private static void writeOptional(@Nullable Long value, ByteWriter out) {
        out.bool(value != null);
        if (value != null) {
            out.signed(value);
        }
    }

    private static @Nullable Long readOptional(ByteReader in) {
        return in.bool() ? in.signed() : null;
    }

    public boolean isSettled() {
        return standIn != null && standIn.isSettled();
    }
}
