package org.shortfall.margin.rules;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Reason;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/** Every instrument's terms and mark, by id. A price shock is a market that wraps another. */
@FunctionalInterface
public interface Market {
    /** The date of a journal that has no time yet. It is before every expiry. */
    int NO_DATE = Integer.MIN_VALUE;

    MarkedTerms listing(int instrument);

    /** The journal's date, as {@link java.time.LocalDate#toEpochDay} counts, or {@link #NO_DATE}. */
    default int today() {
        return NO_DATE;
    }

    /** The class that the instrument names, or else its underlying's, or else its own id. */
    default int classOf(int instrument) {
        Terms terms = listing(instrument).terms();
        if (terms.risk().riskClass() != RiskProfile.NO_CLASS) {
            return terms.risk().riskClass();
        }
        return terms.kind().isOption() ? classOfUnderlying(terms.underlying()) : instrument;
    }

    private int classOfUnderlying(int underlying) {
        int named = listing(underlying).terms().risk().riskClass();
        return named == RiskProfile.NO_CLASS ? underlying : named;
    }

    /** Null for a class that is in no group. A market that has groups keeps them in {@link ClassGroups}. */
    default @Nullable Membership groupOf(int riskClass) {
        return null;
    }

    /** What the option gains under stress, from version 2. A market that keeps no vectors prices it at its present marks. */
    default RiskVector vector(int option) {
        return new RiskVector.Modelled(Anchor.of(this, option));
    }

    /** Whether the model gives the option's vector to an account on this schedule. A supplied one covers only the regulatory moves. */
    default boolean isStressedByModel(int option, HouseSchedule schedule) {
        int underlying = listing(option).terms().underlying();
        Terms terms = listing(underlying).terms();
        return !version().has(RuleChange.MODEL_IS_JUDGED_BESIDE_A_VECTOR)
                || !(vector(option) instanceof RiskVector.Supplied)
                || schedule.termsOf(underlying, terms, version()).widensMoves(terms.rates());
    }

    /** Whether the option's very mark comes from the model, as in a shock. */
    default boolean isMarkedByModel(int option) {
        return false;
    }

    /** The house schedules, by name. */
    default Map<String, HouseSchedule> schedules() {
        return Map.of();
    }

    /** {@link HouseSchedule#NONE} for an account that names none. */
    default HouseSchedule schedule(@Nullable String name) {
        return name == null ? HouseSchedule.NONE : schedules().getOrDefault(name, HouseSchedule.NONE);
    }

    default long usdPerUnit(int currency) {
        return currency == Terms.USD ? Decimals.ONE : listing(currency).mark();
    }

    /** Whose rules apply. */
    default Version version() {
        return Version.CURRENT;
    }

    /** What a unit is valued at: its mark, unless that is an option's and lags far behind its underlying's. */
    default long valuedAt(int instrument) {
        MarkedTerms listing = listing(instrument);
        Terms terms = listing.terms();
        if (!terms.kind().isOption()) {
            return listing.mark();
        }
        MarkedTerms underlying = listing(terms.underlying());
        return Rules.hasFloor(version(), terms, underlying.terms(), listing.overridden())
                ? Math.max(listing.mark(), Rules.leastOptionValue(terms, underlying.mark()))
                : listing.mark();
    }

    /** The open doubts on the instrument's mark, of both flags. */
    default List<Reason> doubts(int instrument) {
        return List.of();
    }
}
