package org.shortfall.margin.legacy;

import org.shortfall.margin.pricing.OptionCurve;

/**
 * The option model of versions 2 to 5: one option's value at any price of its underlying, by a model that is fitted to its mark or given its volatility. The
 * value is a European option's, but never less than the intrinsic value. Prices may be in any one unit.
 */
public final class Version5Curve implements OptionCurve {
    /**
     * What an option pays.
     *
     * @param growth the underlying's forward price for the expiry, over its price now
     * @param discount what a payment of one at expiry is worth now
     */
    public record Payoff(boolean isCall, double strike, double growth, double discount) {
        /** The rates are yearly and compound continuously. A future's yield is its interest rate. */
        public static Payoff of(boolean isCall, double strike, double interestRate, double yield, double years) {
            return new Payoff(
                    isCall, strike, compound((interestRate - yield) * years), compound(-interestRate * years));
        }

        /** The bound keeps every later product finite, whatever the rates and the expiry. */
        private static double compound(double exponent) {
            return exponent == 0 ? 1 : StrictMath.exp(Math.clamp(exponent, -20, 20));
        }

        /**
         * What a mark pays for variance, undiscounted. An option that is worth exercising early is marked at its intrinsic
         * value, and a European one would need a great variance to be worth as much. So this falls to zero, with no jump, as
         * the mark comes down to the intrinsic value.
         */
        public double timeValue(double price, double mark) {
            double european = mark / discount - intrinsic(price * growth);
            return Math.max(0, Math.min(european, MOST_PER_PREMIUM * (mark - intrinsic(price)) / discount));
        }

        double intrinsic(double price) {
            return Version5Curve.intrinsic(sign(), strike, price);
        }

        /** One for a call, and minus one for a put. */
        double sign() {
            return isCall ? 1 : -1;
        }
    }

    /** The time value that a mark implies is at most this many times its premium over the intrinsic value. */
    private static final int MOST_PER_PREMIUM = 4;

    private final Payoff payoff;
    private final Distribution distribution;
    private final double deviation;

    private Version5Curve(Payoff payoff, Distribution distribution, double deviation) {
        this.payoff = payoff;
        this.distribution = distribution;
        this.deviation = deviation;
    }

    /**
     * The curve through the option's mark at this price of its underlying. A mark with no time value implies no variance.
     *
     * @param reachesZero the curve will be asked about a price at or below zero that the underlying could pass through
     */
    public static Version5Curve implied(Payoff payoff, double price, double mark, boolean reachesZero) {
        double forward = price * payoff.growth;
        double timeValue = payoff.timeValue(price, mark);
        if (timeValue == 0) {
            return new Version5Curve(payoff, Distribution.NORMAL, 0);
        }
        // No lognormal variance makes a call worth its underlying, or a put its strike.
        Distribution distribution = reachesZero || timeValue >= Math.min(forward, payoff.strike)
                ? Distribution.NORMAL
                : Distribution.LOGNORMAL;
        return new Version5Curve(payoff, distribution, distribution.implied(forward, payoff.strike, timeValue));
    }

    /**
     * The curve for a volatility, which is a share of the price, so the price and the strike must be above zero.
     *
     * @param deviation the volatility times the root of the years left
     * @param reachesZero as for {@link #implied}
     */
    public static Version5Curve stated(Payoff payoff, double price, double deviation, boolean reachesZero) {
        if (!reachesZero) {
            return new Version5Curve(payoff, Distribution.LOGNORMAL, deviation);
        }
        // Both distributions then put the strike equally many deviations away.
        double forward = price * payoff.growth;
        double logDistance = Distribution.LOGNORMAL.distance(forward, payoff.strike);
        double scale = logDistance == 0 ? forward : Math.abs(forward - payoff.strike) / logDistance;
        return new Version5Curve(payoff, Distribution.NORMAL, deviation * scale);
    }

    @Override
    public Model model() {
        return deviation == 0 ? Model.INTRINSIC : distribution == Distribution.LOGNORMAL ? Model.BLACK : Model.NORMAL;
    }

    @Override
    public double deviation() {
        return deviation;
    }

    @Override
    public double valueAt(double price, double volatilityFactor) {
        double forward = price * payoff.growth;
        double timeValue = distribution.timeValue(forward, payoff.strike, deviation * volatilityFactor);
        return value(payoff.sign(), payoff.strike, payoff.discount, price, forward, timeValue);
    }

    static double value(double sign, double strike, double discount, double price, double forward, double timeValue) {
        return Math.max(intrinsic(sign, strike, price), discount * (intrinsic(sign, strike, forward) + timeValue));
    }

    private static double intrinsic(double sign, double strike, double price) {
        return Math.max(0, sign * (price - strike));
    }
}
