package org.shortfall.margin.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.shortfall.model.ExerciseStyle;
import org.shortfall.model.Kind;
import org.shortfall.model.Limits;
import org.shortfall.model.Rates;
import org.shortfall.model.Scenarios;
import org.shortfall.model.Version;

/** The engine's quicker ways to gains give exactly what the plain ones do. */
class VectorPricerTest {
    private static final int TODAY = 20_000;

    /** One pricer serves every try, so that the later ones run its compiled loops, and find what earlier batches left. */
    private static final VectorPricer PRICER = new VectorPricer();

    @Property(tries = 5_000, seed = "1", shrinking = ShrinkingMode.OFF)
    void aBatchGetsTheGainsThatEachOptionWouldAlone(@ForAll long seed) {
        Random random = new Random(seed);
        List<RiskVector.Modelled> vectors = Stream.generate(() -> new RiskVector.Modelled(anchor(random)))
                .limit(random.nextInt(VectorPricer.MOST + 1))
                .toList();
        PRICER.price(vectors);
        for (RiskVector.Modelled vector : vectors) {
            assertThat(vector.isPriced()).isTrue();
            assertThat(vector.gains()).isEqualTo(vector.anchor().gains());
        }
    }

    @Property(tries = 5_000, seed = "2", shrinking = ShrinkingMode.OFF)
    void aStocksGainsTogetherAreItsGainsOneByOne(@ForAll long seed) {
        Random random = new Random(seed);
        Rates rates = rates(random);
        long mark = price(random) * (random.nextInt(8) == 0 ? -1 : 1);
        long[] gains = new long[1 + Scenarios.POINTS];
        Rules.stockGains(rates, mark, gains, 1);
        for (int point = 0; point < Scenarios.POINTS; point++) {
            assertThat(gains[1 + point]).isEqualTo(Rules.stockGain(rates, mark, point));
        }
    }

    private static Anchor anchor(Random random) {
        long price = price(random);
        long strike = random.nextInt(10) == 0 ? price(random) : near(price, 0.5 + random.nextDouble());
        Kind kind = random.nextBoolean() ? Kind.CALL : Kind.PUT;
        long intrinsic = Math.max(0, kind == Kind.CALL ? price - strike : strike - price);
        long mark = Math.min(Limits.MAX_PRICE, intrinsic + near(price, Math.pow(10, 0.3 - 9 * random.nextDouble())));
        long interest = random.nextBoolean() ? 0 : random.nextLong(ONE / 10);
        long volatility = random.nextInt(4) == 0 ? random.nextLong(2 * ONE) : 0;
        Terms underlying = Fixtures.terms(random.nextInt(10) == 0 ? Kind.FUTURE : Kind.STOCK, 1, Terms.NO_UNDERLYING, 0)
                .withRates(rates(random))
                .withRisk(risk(0, interest, ExerciseStyle.AMERICAN));
        Terms option = Fixtures.terms(kind, 100, 0, strike)
                .withExpiryDay(TODAY - 2 + random.nextInt(400))
                .withRisk(risk(volatility, 0, random.nextBoolean() ? ExerciseStyle.AMERICAN : ExerciseStyle.EUROPEAN));
        Version version = random.nextInt(10) == 0 ? Version.V5 : Version.CURRENT;
        Anchor anchor = new Anchor(option, underlying, price, mark, TODAY, version, random.nextInt(10) == 0);
        // A stated volatility seldom suits a random mark, so some marks are made from it.
        double deviation = (double) volatility / ONE * Math.sqrt(Math.max(0.5, option.expiryDay() - TODAY) / 365);
        return volatility != 0 && random.nextBoolean() ? anchor.at(strike, near(strike, 0.4 * deviation)) : anchor;
    }

    private static RiskProfile risk(long volatility, long interest, ExerciseStyle style) {
        return new RiskProfile(RiskProfile.NO_CLASS, null, 0, 0, volatility, interest, 0, 0, 0, false, style);
    }

    /** Each move is in whole percent, or of any size up to a fall to nothing. */
    private static Rates rates(Random random) {
        long down = random.nextBoolean() ? random.nextInt(101) * (ONE / 100) : random.nextLong(ONE + 1);
        long up = random.nextBoolean() ? random.nextInt(101) * (ONE / 100) : random.nextLong(ONE + 1);
        return new Rates(ONE / 4, ONE / 2, ONE / 5, down, up, 0);
    }

    /** Of any size, and half of the time in cents. */
    private static long price(Random random) {
        long price = near(Limits.MAX_PRICE, Math.pow(10, -11 * random.nextDouble()));
        return random.nextBoolean() ? price : price - price % (ONE / 100);
    }

    private static long near(long price, double factor) {
        return Math.min(Limits.MAX_PRICE, (long) (price * factor));
    }
}
