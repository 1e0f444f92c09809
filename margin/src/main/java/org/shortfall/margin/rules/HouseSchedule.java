package org.shortfall.margin.rules;

import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.HouseRates;
import org.shortfall.model.Kind;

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

    /** For each term, the most specific row that states it. Only a row for the instrument itself is not multiplied by its leverage. */
    public HouseTerms termsOf(int instrument, Terms terms) {
        if (terms.kind() != Kind.STOCK && terms.kind() != Kind.INDEX && terms.kind() != Kind.BOND) {
            return HouseTerms.NONE;
        }
        HouseRates general = terms.kind() == Kind.BOND ? HouseRates.NONE : ofAll;
        String label = terms.risk().label();
        general = over(label == null ? null : byLabel.get(label), general);
        general = over(byClass.get(terms.namedClass(instrument)), general);
        return HouseTerms.of(byInstrument.getOrDefault(instrument, HouseRates.NONE), general, terms.rates());
    }

    private static HouseRates over(@Nullable HouseRates specific, HouseRates general) {
        return specific == null ? general : specific.orElse(general);
    }
}
