package org.shortfall.margin.rules;

import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.HouseRates;
import org.shortfall.model.Kind;
import org.shortfall.model.RuleChange;
import org.shortfall.model.Version;

/**
 * A {@link org.shortfall.model.Schedule}, with the names of instruments and classes resolved to ids.
 *
 * @param minimumEquity in USD
 */
public record HouseSchedule(
        BigDecimal minimumEquity,
        Map<Integer, HouseRates> byInstrument,
        Map<Integer, HouseRates> byClass,
        Map<String, HouseRates> byLabel,
        HouseRates ofAll) {
    public static final HouseSchedule NONE =
            new HouseSchedule(BigDecimal.ZERO, Map.of(), Map.of(), Map.of(), HouseRates.NONE);

    public boolean hasRows() {
        return !(byInstrument.isEmpty() && byClass.isEmpty() && byLabel.isEmpty() && ofAll.equals(HouseRates.NONE));
    }

    /**
     * For each term, the most specific row that states it. Only a row for the instrument itself gives a fund's own terms. Any other gives
     * those of its index, which the fund follows by its leverage.
     */
    public HouseTerms termsOf(int instrument, Terms terms, Version version) {
        if (terms.kind() != Kind.STOCK && terms.kind() != Kind.INDEX && terms.kind() != Kind.BOND) {
            return HouseTerms.NONE;
        }
        HouseRates general = general(
                terms.namedClass(instrument),
                terms.risk().label(),
                terms.kind() == Kind.BOND ? HouseRates.NONE : ofAll);
        boolean isInverse = terms.rates().leverage() < 0 && version.has(RuleChange.SCHEDULES_RAISE_STATED_TERMS);
        HouseTerms house = HouseTerms.of(
                byInstrument.getOrDefault(instrument, HouseRates.NONE), general, terms.rates(), isInverse);
        RiskProfile.Leader leader = terms.risk().leader();
        if (leader == null) {
            return house;
        }
        HouseRates ofLeader =
                over(byInstrument.get(terms.risk().riskClass()), general(leader.riskClass(), leader.label(), ofAll));
        return house.movedAtLeastAs(HouseTerms.of(HouseRates.NONE, ofLeader, terms.rates(), isInverse));
    }

    private HouseRates general(int riskClass, @Nullable String label, HouseRates otherwise) {
        return over(byClass.get(riskClass), over(label == null ? null : byLabel.get(label), otherwise));
    }

    private static HouseRates over(@Nullable HouseRates specific, HouseRates general) {
        return specific == null ? general : specific.orElse(general);
    }
}
