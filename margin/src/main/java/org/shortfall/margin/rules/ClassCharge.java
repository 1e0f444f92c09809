package org.shortfall.margin.rules;

import java.math.BigDecimal;
import java.util.List;
import org.shortfall.model.Rates;
import org.shortfall.model.Scenarios;

/**
 * What nets in full at each of the ten points, under the portfolio method.
 *
 * @param riskClass the id of its name among the instruments' names
 * @param gains of all its legs, from down5 to up5
 */
public record ClassCharge(int riskClass, int currency, List<StressedLeg> legs, List<BigDecimal> gains) {
    public static final List<String> POINTS =
            List.of("down5", "down4", "down3", "down2", "down1", "up1", "up2", "up3", "up4", "up5");

    static ClassCharge of(int riskClass, int currency, List<StressedLeg> legs) {
        return new ClassCharge(riskClass, currency, legs, StressedLeg.totalGains(legs));
    }

    /** An inverse fund rises as its class falls, so it and its options take their own points in the other order. */
    public static int ownPoint(Rates rates, int classPoint) {
        return rates.leverage() < 0 ? Scenarios.POINTS - 1 - classPoint : classPoint;
    }

    public int worstPoint() {
        return StressedLeg.worst(gains);
    }

    public BigDecimal minimum() {
        return StressedLeg.totalMinimum(legs);
    }

    /** Unless it is in a group. */
    public BigDecimal charge() {
        return gains.get(worstPoint()).negate().max(minimum());
    }
}
