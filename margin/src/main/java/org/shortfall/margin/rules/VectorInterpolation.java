package org.shortfall.margin.rules;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.shortfall.model.Limits;
import org.shortfall.model.Scenarios;

/**
 * How an option followed a shock under version 1, which had no model: along the line through the two nearest points of its
 * vector, or by the change in its intrinsic value if it had none.
 */
final class VectorInterpolation {
    private static final int STEPS = Scenarios.POINTS / 2;

    private VectorInterpolation() {}

    /** What a unit gains if its underlying's mark becomes {@code movedMark}. */
    static long gain(MarkedTerms option, MarkedTerms stock, long movedMark) {
        long change = movedMark - stock.mark();
        long fullMove =
                Math.abs(Rules.stockGain(stock.terms().rates(), stock.mark(), change < 0 ? 0 : Scenarios.POINTS - 1));
        if (option.scenarios().isEmpty() || fullMove == 0) {
            return intrinsic(option.terms(), movedMark) - intrinsic(option.terms(), stock.mark());
        }
        long distance = STEPS * Math.abs(change);
        int step = (int) Math.min(distance / fullMove, STEPS - 1);
        long near = gainAt(option, step, change < 0);
        long far = gainAt(option, step + 1, change < 0);
        return BigDecimal.valueOf(far - near)
                .multiply(BigDecimal.valueOf(distance - step * fullMove))
                .divide(BigDecimal.valueOf(fullMove), 0, RoundingMode.HALF_EVEN)
                .add(BigDecimal.valueOf(near))
                .max(BigDecimal.valueOf(-Limits.MAX_PRICE))
                .min(BigDecimal.valueOf(Limits.MAX_PRICE))
                .longValueExact();
    }

    private static long gainAt(MarkedTerms option, int step, boolean down) {
        return step == 0 ? 0 : option.scenarios().get(down ? STEPS - step : STEPS - 1 + step);
    }

    private static long intrinsic(Terms option, long stockMark) {
        return Math.max(0, Rules.inTheMoney(option, Rules.delivered(option, stockMark)));
    }
}
