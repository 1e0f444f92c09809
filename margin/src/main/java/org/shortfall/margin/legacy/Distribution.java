package org.shortfall.margin.legacy;

/**
 * How a forward price is spread at expiry. It gives an option's time value, undiscounted, which is the same for a call and
 * a put. A <i>deviation</i> is the volatility times the root of the time left, so neither is needed by itself.
 */
enum Distribution {
    /** Black's. The deviation is that of the price's logarithm, so the strike must be above zero. */
    LOGNORMAL {
        @Override
        double distance(double forward, double strike) {
            return forward > 0 ? Math.abs(StrictMath.log(forward / strike)) : Double.POSITIVE_INFINITY;
        }

        @Override
        double timeValue(double forward, double strike, double distance, double deviation) {
            double away = distance / deviation;
            return black(forward, strike, Gaussian.above(away - deviation / 2), Gaussian.above(away + deviation / 2));
        }

        @Override
        double vega(double forward, double strike, double distance, double deviation) {
            return Math.min(forward, strike) * Gaussian.density(distance / deviation - deviation / 2);
        }

        @Override
        double scale(double forward, double strike) {
            return Math.sqrt(forward * strike);
        }
    },

    /** Bachelier's. The deviation is that of the price itself, which may have any sign. */
    NORMAL {
        @Override
        double distance(double forward, double strike) {
            return Math.abs(forward - strike);
        }

        @Override
        double timeValue(double forward, double strike, double distance, double deviation) {
            double away = distance / deviation;
            return deviation * Gaussian.density(away) - distance * Gaussian.above(away);
        }

        @Override
        double vega(double forward, double strike, double distance, double deviation) {
            return Gaussian.density(distance / deviation);
        }

        @Override
        double scale(double forward, double strike) {
            return 1;
        }
    };

    /** Newton's method doubles the digits, so the error after so small a step is about its square. */
    private static final double LAST_STEP = 1e-5;

    private static final int MOST_STEPS = 100;

    /** The lognormal time value, from the shares of the distribution beyond half a deviation short of the strike, and beyond half past it. */
    static double black(double forward, double strike, double nearShare, double farShare) {
        return Math.min(forward, strike) * nearShare - Math.max(forward, strike) * farShare;
    }

    /** How far the strike is from the forward price, in the deviation's units. */
    abstract double distance(double forward, double strike);

    abstract double timeValue(double forward, double strike, double distance, double deviation);

    /** The slope of the time value in the deviation. */
    abstract double vega(double forward, double strike, double distance, double deviation);

    /** About how much price there is in one of the deviation's units. */
    abstract double scale(double forward, double strike);

    double timeValue(double forward, double strike, double deviation) {
        return deviation > 0 ? Math.max(0, timeValue(forward, strike, distance(forward, strike), deviation)) : 0;
    }

    /**
     * The deviation that gives this time value, which must be above zero and one that some deviation gives. The logarithm of
     * the time value is concave in the deviation, so Newton's method on it converges from below and overshoots at most once
     * from above.
     */
    double implied(double forward, double strike, double timeValue) {
        double distance = distance(forward, strike);
        double deviation = guess(distance, timeValue / scale(forward, strike));
        for (int steps = 0; steps < MOST_STEPS; steps++) {
            double value = timeValue(forward, strike, distance, deviation);
            double step = value > 0
                    ? StrictMath.log(timeValue / value) * value / vega(forward, strike, distance, deviation)
                    : deviation;
            if (!Double.isFinite(step)) {
                break;
            }
            deviation += Math.clamp(step, -deviation / 2, deviation);
            if (Math.abs(step) < LAST_STEP * deviation) {
                break;
            }
        }
        return deviation;
    }

    /**
     * Within about 5% under the normal distribution. There, with the strike z deviations away, log(1 + distance / time value)
     * is close to z times the root of two pi, plus 0.16 times the square of z.
     */
    private static double guess(double distance, double timeValue) {
        if (distance < LAST_STEP * timeValue) {
            return Gaussian.ROOT_OF_TWO_PI * timeValue;
        }
        double log = StrictMath.log(1 + distance / timeValue);
        return distance * (Gaussian.ROOT_OF_TWO_PI + Math.sqrt(2 * Math.PI + 4 * 0.16 * log)) / (2 * log);
    }
}
