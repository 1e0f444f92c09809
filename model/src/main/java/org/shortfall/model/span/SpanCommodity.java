package org.shortfall.model.span;

import java.math.BigDecimal;
import java.util.List;

/**
 * A combined commodity: the products that are scanned together. Amounts are in its currency.
 *
 * @param countsCallsAndPuts whether the short option minimum counts both, and not only the greater number
 * @param intraSpreads in order of priority
 * @param unimplemented the methods that the file asks for and Shortfall lacks
 */
public record SpanCommodity(
        String code,
        String currency,
        List<Tier> intraTiers,
        List<Tier> interTiers,
        List<Tier> shortOptionTiers,
        boolean countsCallsAndPuts,
        List<SpanSpread> intraSpreads,
        List<DeliveryRate> deliveryRates,
        List<String> unimplemented) {

    /** A range of periods, whose ends may be empty. A bound that is a month covers each day of it. */
    public record Tier(int number, String first, String last, BigDecimal rate) {
        public Tier {
            SpanSpread.requireRate(rate);
        }

        public boolean covers(String period) {
            return (period.compareTo(first) >= 0 || first.startsWith(period))
                    && (period.compareTo(last) <= 0 || period.startsWith(last));
        }
    }

    /** The charges for each delta of a delivery month. */
    public record DeliveryRate(String period, BigDecimal inSpreads, BigDecimal outright) {
        public DeliveryRate {
            SpanSpread.requireRate(inSpreads);
            SpanSpread.requireRate(outright);
        }
    }
}
