package org.shortfall.margin.legacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.margin.legacy.Version5Curve.Payoff;
import org.shortfall.margin.pricing.OptionCurve.Model;

class Version5CurveTest {
    /** Worked out to 30 digits with mpmath. */
    @ParameterizedTest
    @CsvSource({
        "0, 0.5, 0.398942280401433",
        "0.3, 0.382088577811047, 0.381387815460524",
        "1, 0.158655253931457, 0.241970724519143",
        "1.99, 0.0232954677502118, 0.0550789023721258",
        "2.01, 0.0222155944294315, 0.0529192277192403",
        "3.3, 0.000483424142383777, 0.00172256893905368",
        "5, 2.86651571879194e-7, 1.4867195147343e-6",
        "7.77, 3.92430631613156e-15, 3.09814259405171e-14",
        "9.9, 2.08137521949321e-23, 2.08117682020283e-22"
    })
    void theNormalDistributionKeepsItsDigitsInTheTail(double x, double above, double density) {
        assertThat(Gaussian.above(x)).isCloseTo(above, withinPercentage(1e-8));
        assertThat(Gaussian.above(-x)).isCloseTo(1 - above, within(1e-14));
        assertThat(Gaussian.density(-x)).isCloseTo(density, withinPercentage(1e-6));
    }

    /**
     * Values from E. G. Haug's Option Pricing Formulas (1998), as QuantLib's test-suite/europeanoption.cpp quotes them. Those
     * whose yield is their rate are options on futures. The book's are European, so the few that are under their intrinsic
     * values come out at those here.
     */
    @ParameterizedTest
    @CsvSource({
        "true, 65, 60, 0, 0.08, 0.25, 0.30, 2.1334",
        "false, 95, 100, 0.05, 0.10, 0.50, 0.20, 2.4648",
        "false, 19, 19, 0.10, 0.10, 0.75, 0.28, 1.7011",
        "true, 100, 110, 0.10, 0.10, 0.10, 0.15, 9.9413",
        "true, 1.60, 1.56, 0.08, 0.06, 0.50, 0.12, 0.0291",
        "false, 70, 75, 0.05, 0.10, 0.50, 0.35, 4.0870",
        "true, 100, 90, 0.10, 0.10, 0.10, 0.15, 0.0205",
        "true, 100, 110, 0.10, 0.10, 0.50, 0.35, 15.3086",
        "false, 100, 90, 0.10, 0.10, 0.10, 0.25, 10.2155",
        "false, 100, 110, 0.10, 0.10, 0.10, 0.15, 0.0408",
        "true, 40, 42, 0.08, 0.04, 0.75, 0.35, 5.0975"
    })
    void publishedValuesComeOut(
            boolean isCall,
            double strike,
            double price,
            double yield,
            double rate,
            double years,
            double volatility,
            double value) {
        Payoff payoff = Payoff.of(isCall, strike, rate, yield, years);
        double deviation = volatility * Math.sqrt(years);
        double intrinsic = payoff.intrinsic(price);

        assertThat(Version5Curve.stated(payoff, price, deviation, false).valueAt(price, 1))
                .isCloseTo(Math.max(value, intrinsic), within(1e-4));
        assertThat(Version5Curve.implied(payoff, price, value, false).deviation())
                .isCloseTo(value > intrinsic ? deviation : 0, within(2e-4));
    }

    /** Haug's call at 100 on a future at 110, which is under its intrinsic value, is the put at 0.0408 by parity. */
    @Test
    void theEuropeanValueUnderTheFloorIsRightToo() {
        Payoff call = Payoff.of(true, 100, 0.1, 0.1, 0.1);
        double timeValue = Distribution.LOGNORMAL.timeValue(110, 100, 0.15 * Math.sqrt(0.1));
        assertThat(call.discount() * (10 + timeValue)).isCloseTo(9.9413, within(1e-4));
    }

    /** A call at 10 whose future is at -5, with a deviation of 12. The values are from mpmath. */
    @Test
    void aPriceThroughZeroTakesTheNormalModel() {
        Version5Curve curve = Version5Curve.implied(Payoff.of(true, 10, 0, 0, 0), -5, 0.607042419665, true);

        assertThat(curve.model()).isEqualTo(Model.NORMAL);
        assertThat(curve.deviation()).isCloseTo(12, within(1e-8));
        assertThat(curve.valueAt(-20, 1)).isCloseTo(0.0240496461495, within(1e-9));
        assertThat(curve.valueAt(-20, 1.25)).isCloseTo(0.127360539252, within(1e-9));
    }

    @ParameterizedTest
    @CsvSource({
        "true, 100, 4, BLACK", "true, 100, 0, INTRINSIC", "false, 80, 20, INTRINSIC", "false, 80, 3, INTRINSIC",
        "true, 3, 4, NORMAL", "false, 80, 100, NORMAL", "false, 0, 100, INTRINSIC", "true, 0, 1, NORMAL"
    })
    void aMarkThatBlacksModelCannotGiveTakesAnother(boolean isCall, double price, double mark, Model model) {
        assertThat(Version5Curve.implied(Payoff.of(isCall, 100, 0, 0, 0), price, mark, false)
                        .model())
                .isEqualTo(model);
    }

    /** Prices span all that the limits allow, in hundred-millionths. */
    @Test
    void theCurvePassesThroughAnyMarkAndIsNeverUnderIntrinsicValue() {
        Random random = new Random(1);
        for (int trial = 0; trial < 200_000; trial++) {
            double strike = Math.rint(Math.pow(10, random.nextDouble(16)));
            double price = Math.rint(
                    random.nextBoolean() ? strike * random.nextDouble(0.5, 2) : Math.pow(10, random.nextDouble(16)));
            boolean isNegative = random.nextInt(8) == 0;
            price *= isNegative ? -1 : 1;
            Payoff payoff = Payoff.of(random.nextBoolean(), strike, 0, 0, 0);
            double mark = payoff.intrinsic(price) + Math.rint(Math.pow(10, random.nextDouble(16)));
            Version5Curve curve = Version5Curve.implied(payoff, price, mark, isNegative);

            assertThat(Math.abs(curve.valueAt(price, 1) - mark))
                    .as("%s at %s, marked %s", payoff, price, mark)
                    .isLessThanOrEqualTo(1e-6 * mark + 1e-12 * Math.abs(price));
            double moved = price * random.nextDouble(2);
            assertThat(curve.valueAt(moved, 1.25)).isFinite().isGreaterThanOrEqualTo(payoff.intrinsic(moved));
        }
    }

    /** Replicas and old tags need these bits on every machine and in every release, compiled or not. */
    @Test
    void theBitsNeverChange() {
        Random random = new Random(2);
        long hash = 0;
        for (int trial = 0; trial < 50_000; trial++) {
            Payoff payoff = Payoff.of(
                    random.nextBoolean(),
                    50 + 100 * random.nextDouble(),
                    0.1 * random.nextDouble(),
                    0.02,
                    random.nextDouble());
            Version5Curve curve = trial % 2 == 0
                    ? Version5Curve.implied(payoff, 100, 40 * random.nextDouble(), trial % 3 == 0)
                    : Version5Curve.stated(payoff, 100, random.nextDouble(), trial % 3 == 0);
            hash = 31 * hash + Double.doubleToLongBits(curve.valueAt(200 * random.nextDouble(), 0.75));
        }
        assertThat(hash).isEqualTo(-4379021880981093602L);
    }
}
