package org.shortfall.margin.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.model.Decimals.ONE;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.shortfall.margin.legacy.Version5Curve;
import org.shortfall.margin.pricing.OptionCurve;
import org.shortfall.model.Gains;
import org.shortfall.model.Instrument;
import org.shortfall.model.Kind;
import org.shortfall.model.Multiplier;
import org.shortfall.model.Rates;
import org.shortfall.model.Version;

/**
 * While the marks stay in an anchor's bands, its vector gives a charge within 5% of the legs' gross charges of what a full
 * repricing gives. Each trial draws an option, quotes it in cents, and moves its underlying and its volatility. It is held
 * long and short, alone and hedged with any share of its underlying, which are the pieces that larger classes are made of.
 *
 * <p>{@code -Dtrials}, {@code -DatParity}, {@code -DunderlyingBands} and {@code -DmarkBands} give the figures in journal/repricing.md.
 */
class BandTest {
    private static final int TRIALS = Integer.getInteger("trials", 20_000);
    private static final double UNDERLYING_BANDS = Double.parseDouble(System.getProperty("underlyingBands", "1"));
    private static final double MARK_BANDS = Double.parseDouble(System.getProperty("markBands", "1"));
    private static final boolean AT_PARITY = Boolean.getBoolean("atParity");
    private static final long CENT = ONE / 100;
    private static final int TODAY = 20_000;

    private final Random random = new Random(1);

    enum Setting {
        STOCK,
        INDEX,
        FUTURE,
        WITH_RATES,
        STATED_VOLATILITY
    }

    @ParameterizedTest
    @EnumSource
    void aVectorInsideItsBandsIsWithinFivePercent(Setting setting) {
        double[] errors = new double[TRIALS];
        for (int kept = 0; kept < TRIALS; ) {
            double error = trial(setting);
            if (!Double.isNaN(error)) {
                errors[kept++] = error;
            }
        }
        Arrays.sort(errors);
        System.out.printf(
                "%s: median %.2f%%, 99.9th %.2f%%, worst %.2f%%%n",
                setting, 100 * errors[TRIALS / 2], 100 * errors[TRIALS - TRIALS / 1000], 100 * errors[TRIALS - 1]);
        assertThat(errors[TRIALS - 1]).isBetween(0.01, 0.05);
    }

    /** Not a number if the option's mark left its band, so that it would have been priced again. */
    private double trial(Setting setting) {
        double spot = ONE * (setting == Setting.INDEX ? between(1_000, 7_000) : between(5, 1_000));
        double volatility = setting == Setting.INDEX ? between(0.08, 0.6) : between(0.12, 1.5);
        int days = (int) between(1, 730);
        double years = days / 365.0;
        double deviation = volatility * Math.sqrt(years);
        double strike = spot * Math.exp(Math.clamp(random.nextGaussian() * (1.5 * deviation + 0.04), -1.5, 1.5));
        boolean isCall = random.nextBoolean();
        long rate = setting == Setting.WITH_RATES ? 5 * CENT : 0;
        long dividends = setting == Setting.WITH_RATES ? 2 * CENT : 0;
        long stated = setting == Setting.STATED_VOLATILITY ? (long) (volatility * ONE) : 0;
        Terms underlying = underlying(setting, spot).withRisk(risk(0, rate, dividends));
        Terms option = Fixtures.terms(isCall ? Kind.CALL : Kind.PUT, 100, 0, inCents(strike))
                .withExpiryDay(TODAY + days)
                .withRisk(risk(stated, 0, 0));
        var payoff = Version5Curve.Payoff.of(
                isCall, (double) option.strike(), (double) rate / ONE, (double) dividends / ONE, years);
        OptionCurve truth = Version5Curve.stated(payoff, spot, deviation, false);

        long price = inCents(spot);
        Anchor then = new Anchor(
                option, underlying, price, inCents(truth.valueAt((double) price, 1)), TODAY, Version.V4, false);
        long moved = price + (long) (UNDERLYING_BANDS * then.underlyingBand() * towardsTheEdges()) / CENT * CENT;
        double volatilityFactor = random.nextBoolean() ? 1 : 1 + 0.1 * random.nextGaussian() * random.nextDouble();
        long mark = inCents(truth.valueAt((double) moved, volatilityFactor));
        if (Math.abs(mark - then.mark()) > MARK_BANDS * then.markBand()
                || then.lacksModelPrice()
                || isAtParity(then) != AT_PARITY) {
            return Double.NaN;
        }
        Anchor now = then.at(moved, mark);
        Gains kept = then.gains();
        Gains repriced = now.gains();
        double worst = 0;
        for (int side : new int[] {1, -1}) {
            for (double hedge : new double[] {0, side * (isCall ? -1 : 1) * random.nextDouble()}) {
                double gross = charge(now, repriced, side, 0) + charge(now, repriced, 0, hedge);
                double error = Math.abs(charge(now, kept, side, hedge) - charge(now, repriced, side, hedge));
                worst = Math.max(worst, error / Math.max(gross, (double) CENT));
            }
        }
        return worst;
    }

    /** In the money with so little time value that one tick of the underlying changes the variance that its mark implies. */
    private static boolean isAtParity(Anchor anchor) {
        long intrinsic = Rules.inTheMoney(anchor.option(), anchor.underlyingMark());
        double years = (anchor.option().expiryDay() - TODAY) / 365.0;
        double interest =
                years * anchor.option().strike() * anchor.underlying().risk().interestRate() / ONE;
        return intrinsic > 0 && anchor.mark() - intrinsic <= 5 * CENT + anchor.underlyingMark() / 200.0 + interest;
    }

    /** Of so many units of the option and of its underlying. */
    private static double charge(Anchor now, Gains vector, int units, double hedge) {
        Terms underlying = now.underlying();
        boolean isScanned = underlying.kind() == Kind.FUTURE;
        double charge = isScanned
                ? (units < 0 ? FuturesScan.shortOptionMinimum(underlying.contractMargin()) / 100.0 : 0)
                : (double) (Math.abs(units) * DollarFloors.AS_STATED.onOption(units < 0, now.mark()));
        for (int at = 0; at < vector.size(); at++) {
            double hedgeGain = isScanned
                    ? FuturesScan.futureGain(underlying.contractMargin(), at) / 100.0
                    : (double) Rules.stockGain(underlying.rates(), now.underlyingMark(), at);
            charge = Math.max(charge, -(units * vector.at(at) + hedge * hedgeGain));
        }
        return charge;
    }

    private Terms underlying(Setting setting, double spot) {
        return switch (setting) {
            case FUTURE ->
                new Terms(
                        Kind.FUTURE,
                        Multiplier.of(100),
                        Terms.NO_UNDERLYING,
                        0,
                        inCents(100 * spot * between(0.02, 0.2)),
                        Rates.DEFAULT,
                        Instrument.ALWAYS_LIQUID,
                        Terms.USD,
                        0,
                        null);
            case INDEX -> Fixtures.STOCK.withRates(new Rates(25 * CENT, 30 * CENT, 15 * CENT, 8 * CENT, 6 * CENT, 0));
            default -> Fixtures.STOCK;
        };
    }

    private static RiskProfile risk(long volatility, long rate, long dividends) {
        return new RiskProfile(RiskProfile.NO_CLASS, null, 0, 0, volatility, rate, dividends, 0, 0, false, null);
    }

    private static long inCents(double amount) {
        return Math.round(amount / CENT) * CENT;
    }

    /** Evenly in the logarithm. */
    private double between(double least, double most) {
        return least * Math.pow(most / least, random.nextDouble());
    }

    /** From -1 to 1, and half of the time at one of those. */
    private double towardsTheEdges() {
        return Math.clamp(random.nextDouble(-2, 2), -1, 1);
    }
}
