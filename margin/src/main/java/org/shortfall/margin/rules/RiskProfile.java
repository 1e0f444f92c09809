package org.shortfall.margin.rules;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import org.shortfall.margin.span.SpanContract;
import org.shortfall.model.Decimals;
import org.shortfall.model.ExerciseStyle;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.RiskTerms;
import org.shortfall.model.RuleChange;
import org.shortfall.model.SettlementTime;
import org.shortfall.model.Version;

/**
 * The terms that few instruments have, with their defaults filled in. See {@link RiskTerms}.
 *
 * @param riskClass the id of the class's name among the instruments' names, whether or not an instrument has that name;
 *     or {@link #NO_CLASS}. See {@link Market#classOf}
 * @param volatility zero for the one that the option's mark implies
 * @param leastLongCharge the least that a long unit of a bond is charged
 * @param style null if it is not stated: see {@link Rules#isEuropean}
 * @param label what house schedules call it
 * @param span its contract in the SPAN file in force, if it is charged by one
 * @param leader the plain stock or index that a leveraged fund follows, if its class names one
 */
public record RiskProfile(
        int riskClass,
        @Nullable String group,
        long offset,
        long spreadMargin,
        long volatility,
        long interestRate,
        long dividendYield,
        long leastLongCharge,
        long leastShortCharge,
        boolean settlesInTheMorning,
        @Nullable ExerciseStyle style,
        @Nullable String label,
        @Nullable SpanContract span,
        @Nullable Leader leader) {
    /** What a schedule knows a fund's index by, apart from its id, which is the fund's class. A market need not list that index. */
    public record Leader(int riskClass, @Nullable String label) {}

    public static final int NO_CLASS = -1;
    public static final RiskProfile NONE = new RiskProfile(NO_CLASS, null, 0, 0, 0, 0, 0, 0, 0, false, null);

    /** A bond with this multiplier, or this times its factor, is held by face value, and a unit is 100 of current face. */
    private static final Multiplier BY_FACE = Multiplier.parse("0.01");

    private static final long SEVEN_PERCENT_OF_FACE = 7 * Decimals.ONE;

    /** A profile with no label, which no SPAN file charges. */
    public RiskProfile(
            int riskClass,
            @Nullable String group,
            long offset,
            long spreadMargin,
            long volatility,
            long interestRate,
            long dividendYield,
            long leastLongCharge,
            long leastShortCharge,
            boolean settlesInTheMorning,
            @Nullable ExerciseStyle style) {
        this(
                riskClass,
                group,
                offset,
                spreadMargin,
                volatility,
                interestRate,
                dividendYield,
                leastLongCharge,
                leastShortCharge,
                settlesInTheMorning,
                style,
                null,
                null,
                null);
    }

    static RiskProfile of(Instrument instrument, int riskClass, Version version) {
        RiskTerms stated = instrument.risk();
        boolean isByFace = instrument.kind() == Kind.BOND
                && (version.has(RuleChange.FACTORED_BONDS_HAVE_A_FLOOR)
                        ? instrument.exactMultiplier().hundredMillionths() <= BY_FACE.hundredMillionths()
                        : instrument.exactMultiplier().equals(BY_FACE));
        return new RiskProfile(
                riskClass,
                stated.group(),
                requireNonNullElse(stated.offset(), 0L),
                requireNonNullElse(stated.spreadMargin(), 0L),
                requireNonNullElse(stated.volatility(), 0L),
                requireNonNullElse(stated.interestRate(), 0L),
                requireNonNullElse(stated.dividendYield(), 0L),
                isByFace && !instrument.rates().statesLongRate() ? SEVEN_PERCENT_OF_FACE : 0,
                isByFace && !instrument.rates().statesShortRate() ? SEVEN_PERCENT_OF_FACE : 0,
                stated.settles() == SettlementTime.AM,
                stated.style(),
                RiskTerms.nameOrNull(stated.label()),
                null,
                null);
    }

    public RiskProfile inGroup(@Nullable String name, long share) {
        return with(name, share, label, span, leader);
    }

    public RiskProfile withLabel(@Nullable String newLabel) {
        return with(group, offset, newLabel, span, leader);
    }

    public RiskProfile withSpan(@Nullable SpanContract contract) {
        return with(group, offset, label, contract, leader);
    }

    public RiskProfile following(Terms index) {
        return with(group, offset, label, span, new Leader(index.namedClass(riskClass), index.risk().label));
    }

    private RiskProfile with(
            @Nullable String name,
            long share,
            @Nullable String newLabel,
            @Nullable SpanContract contract,
            @Nullable Leader index) {
        return new RiskProfile(
                riskClass,
                name,
                share,
                spreadMargin,
                volatility,
                interestRate,
                dividendYield,
                leastLongCharge,
                leastShortCharge,
                settlesInTheMorning,
                style,
                newLabel,
                contract,
                index);
    }
}
