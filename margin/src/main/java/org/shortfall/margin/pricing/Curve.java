package org.shortfall.margin.pricing;

/** An option's curve once its deviation is known. */
record Curve(Payoff payoff, Distribution distribution, double deviation) implements OptionCurve {
    /**
     * The curve for a volatility, which is a share of the price, so the price and the strike must be above zero.
     *
     * @param reachesZero see {@link Calibration#of}
     */
    static Curve stated(Payoff payoff, double price, double deviation, boolean reachesZero) {
        if (!reachesZero) {
            return new Curve(payoff, Distribution.LOGNORMAL, deviation);
        }
        // Both distributions then put the strike equally many deviations away.
        double forward = price * payoff.growth();
        double logDistance = Distribution.logDistance(forward, payoff.strike());
        double scale = logDistance == 0 ? forward : Math.abs(forward - payoff.strike()) / logDistance;
        return new Curve(payoff, Distribution.NORMAL, deviation * scale);
    }

    @Override
    public Model model() {
        return deviation == 0 ? Model.INTRINSIC : distribution == Distribution.LOGNORMAL ? Model.BLACK : Model.NORMAL;
    }

    @Override
    public double valueAt(double price, double volatilityFactor) {
        double forward = price * payoff.growth();
        return payoff.value(price, distribution.timeValueAt(forward, payoff.strike(), deviation * volatilityFactor));
    }
}
