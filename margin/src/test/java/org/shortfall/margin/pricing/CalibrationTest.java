package org.shortfall.margin.pricing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.shortfall.margin.pricing.OptionCurve.Model;

/** The expected values were worked out to 40 digits with mpmath. */
class CalibrationTest {
    @Test
    void thePolynomialsAgreeWithTheLibrary() {
        for (double x = -50; x <= 50; x += 0.0037) {
            assertThat(Polynomials.exp(x)).isCloseTo(StrictMath.exp(x), withinPercentage(2e-12));
            assertThat(Polynomials.log(StrictMath.exp(x))).isCloseTo(x, within(2e-14));
        }
        assertThat(Polynomials.exp(0)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"0, 0.5", "-1, 0.158655253931457", "3.3, 4.83424142383777e-4", "9.9, 2.08137521949321e-23"})
    void theNormalTailKeepsItsDigits(double x, double tail) {
        assertThat(Polynomials.bell(x) * Polynomials.mills(x)).isCloseTo(tail, withinPercentage(1e-8));
    }

    @ParameterizedTest
    @CsvSource({
        "false, 6000, 6600, 1, 0.15, 0.045, 0.013, 591.208892067991, 1299.86950644878",
        "true, 6000, 6600, 1, 0.15, 0.045, 0.013, 204.130322091257, 24.4152149537901",
        "false, 100, 85, 0.25, 0.6, 0, 0, 5.09310798105702, 10.1350077029412",
        "false, 100, 60, 0.1, 0.3, 0, 0, 4.65579045765094e-8, 0.000197461734530121",
        "true, 100, 100, 0.002, 0.1, 0, 0, 0.178412262938379, 0",
        "true, 100, 140, 3, 1.5, 0.05, 0, 78.7452876161898, 65.481139177195",
        "true, 110, 100, 0.1, 0.15, 0.1, 0.1, 9.94127739548955, 0.160383168217669",
        "false, 50, 55, 2, 0.2, -0.01, 0.03, 11.384195839119, 16.8416492389707"
    })
    void aEuropeanOptionHasBlackAndScholessValuesWhetherItsVolatilityIsStatedOrImplied(
            boolean isCall,
            double price,
            double strike,
            double years,
            double volatility,
            double rate,
            double yield,
            double mark,
            double afterAFall) {
        Payoff payoff = Payoff.of(isCall, false, strike, rate, yield, years);
        double deviation = volatility * Math.sqrt(years);
        for (double stated : new double[] {0, deviation}) {
            Calibration calibration = Calibration.of(payoff, price, mark, stated, false);

            assertThat(calibration.usesStatedVolatility()).isEqualTo(stated != 0);
            assertThat(calibration.curve().deviation()).isCloseTo(deviation, withinPercentage(1e-6));
            assertThat(calibration.curve().valueAt(0.85 * price, 1)).isCloseTo(afterAFall, within(1e-9 * price));
        }
    }

    @Test
    void aPriceThroughZeroTakesTheNormalModel() {
        OptionCurve curve = Calibration.of(Payoff.of(true, true, 10, 0, 0, 0), -5, 0.607042419665, 0, true)
                .curve();

        assertThat(curve.model()).isEqualTo(Model.NORMAL);
        assertThat(curve.valueAt(-20, 1.25)).isCloseTo(0.127360539252, within(1e-9));
    }

    /** Prices span all that the limits allow, in hundred-millionths. */
    @Test
    void whateverIsStatedTheCurvePassesNearAnyMarkAboveTheIntrinsicValue() {
        Random random = new Random(1);
        for (int trial = 0; trial < 200_000; trial++) {
            double strike = Math.rint(Math.pow(10, random.nextDouble(16)));
            double price = Math.ceil(
                    random.nextBoolean() ? strike * random.nextDouble(0.5, 2) : Math.pow(10, random.nextDouble(16)));
            Payoff payoff = randomPayoff(random, strike, random.nextInt(3) * 0.5);
            double mark = payoff.withoutRates().value(price, 0) + Math.rint(Math.pow(10, random.nextDouble(16)));
            double stated = random.nextInt(2) * Math.pow(10, random.nextDouble(-4, 1));
            Calibration calibration = Calibration.of(payoff, price, mark, stated, random.nextInt(8) == 0);
            OptionCurve curve = calibration.curve();

            double factor = calibration.usesStatedVolatility() ? 0.1 : 0;
            boolean isExact = stated == 0 && payoff.equals(payoff.withoutRates());
            double slack = 1e-6 * mark + (isExact ? 1e-12 : Calibration.PRICE_TOLERANCE) * price;
            assertThat(mark)
                    .as("%s at %s with a deviation of %s", payoff, price, stated)
                    .isBetween(curve.valueAt(price, 1 - factor) - slack, curve.valueAt(price, 1 + factor) + slack);
            assertThat(curve.valueAt(price * random.nextInt(3), 1.25))
                    .isFinite()
                    .isNotNegative();
        }
    }

    /** Replicas, old tags and any faster pricer need these bits on every machine and in every release, compiled or not. */
    @Test
    void theBitsNeverChange() {
        Random random = new Random(2);
        long hash = 0;
        for (int trial = 0; trial < 50_000; trial++) {
            Payoff payoff = randomPayoff(random, 50 + 100 * random.nextDouble(), 0.1);
            double stated = trial % 2 * random.nextDouble();
            OptionCurve curve = Calibration.of(payoff, 100, 40 * random.nextDouble(), stated, trial % 3 == 0)
                    .curve();
            hash = 31 * hash + Double.doubleToLongBits(curve.valueAt(200 * random.nextDouble(), 0.75));
        }
        assertThat(hash).isEqualTo(-7315218426329371237L);
    }

    private static Payoff randomPayoff(Random random, double strike, double mostRate) {
        return Payoff.of(
                random.nextBoolean(),
                random.nextBoolean(),
                strike,
                mostRate * random.nextDouble(-1, 1),
                mostRate * random.nextDouble(-1, 1),
                3 * random.nextDouble());
    }
}
