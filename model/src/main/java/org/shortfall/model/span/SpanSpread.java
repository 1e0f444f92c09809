package org.shortfall.model.span;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;

/**
 * A spread of deltas.
 *
 * @param method {@link #FLAT_CHARGE}, {@link #WEIGHTED_CREDIT}, or one that is not implemented
 * @param rate the charge for one spread, or the share of its legs' price risk that is credited
 */
public record SpanSpread(int priority, String method, BigDecimal rate, List<Leg> legs) {
    public static final String FLAT_CHARGE = "F";
    public static final String WEIGHTED_CREDIT = "W";

    private static final int MOST_WHOLE_DIGITS = 12;
    private static final int MOST_PLACES = 20;
    private static final int MOST_LEGS = 200;

    public SpanSpread {
        requireRate(rate);
        legs = List.copyOf(legs);
        Limits.whole("the number of a SPAN spread's legs", legs.size(), 0, MOST_LEGS);
    }

    static void requireRate(BigDecimal rate) {
        if (rate.signum() < 0
                || rate.scale() < 0
                || rate.scale() > MOST_PLACES
                || rate.precision() - rate.scale() > MOST_WHOLE_DIGITS) {
            throw new InvalidInputException("a rate in a SPAN file is negative, or has too many digits: " + rate);
        }
    }

    /**
     * Legs on opposite sides must have deltas of opposite signs.
     *
     * @param tier 0 is the whole commodity
     * @param period null if the leg is a whole tier
     */
    public record Leg(String commodity, int tier, @Nullable String period, boolean onSideA, BigDecimal deltaPerSpread) {
        public Leg {
            requireRate(deltaPerSpread);
            if (deltaPerSpread.signum() == 0) {
                throw new InvalidInputException("a leg of a spread in " + commodity + " needs a positive ratio");
            }
        }

        public boolean covers(List<SpanCommodity.Tier> tiers, String held) {
            return period != null
                    ? held.startsWith(period)
                    : tier == 0 || tiers.stream().anyMatch(each -> each.number() == tier && each.covers(held));
        }
    }
}
