package org.shortfall.margin.pricing;

import java.util.function.Supplier;

/**
 * Tells where early exercise, which the model leaves out, may change a seller's loss by more than the model's tolerance. It prices nothing.
 * The right is worth at most what exercising would earn until the expiry: interest on the strike for a put, and the yield for a call.
 */
public final class EarlyExercise {
    /** The mark has part of the right's value already. Against a binomial tree, a stress move adds less than this share of the bound. */
    private static final double SHARE_OF_BOUND = 0.5;

    /** The same for what exercising earns net of what it gives up. */
    private static final double SHARE_OF_NET = 0.6;

    /** It keeps a yield of zero from being rounded to a negative one. */
    private static final double ROUNDING = 1e-9;

    private EarlyExercise() {}

    /** The underlying's price must be above zero, and the move is its stress move. */
    public static boolean matters(Payoff payoff, double price, double move, Supplier<OptionCurve> model) {
        double stressed = Math.max(0, price + payoff.sign() * move);
        double interest = payoff.strike() * (1 - payoff.discount());
        double yield = stressed * (1 - payoff.growth() * payoff.discount());
        double most = SHARE_OF_BOUND * (Math.max(0, -payoff.sign() * interest) + Math.max(0, payoff.sign() * yield));
        double tolerance = Calibration.PRICE_TOLERANCE * price;
        if (!payoff.isAmerican() || most <= tolerance) {
            return false;
        }
        // The option's delta after the move stands for the chance that it is exercised.
        OptionCurve curve = model.get();
        double delta = Math.abs(curve.valueAt(stressed + tolerance, 1) - curve.valueAt(stressed, 1)) / tolerance;
        return most * delta > tolerance && SHARE_OF_NET * netEarnings(payoff, curve, stressed, delta) > tolerance;
    }

    /** A call's holder gains the yield and gives up the interest, and a put's the reverse. This is the expected excess, where there is one. */
    private static double netEarnings(Payoff payoff, OptionCurve curve, double price, double delta) {
        double interest = 1 - payoff.discount();
        double yield = 1 - payoff.growth() * payoff.discount() + ROUNDING;
        if (interest < 0 || yield < 0) {
            return Double.POSITIVE_INFINITY;
        }
        double edge = payoff.sign() * (yield - interest);
        if (edge >= 0) {
            return interest * curve.valueAt(price, 1) + edge * price * delta;
        }
        // Exercise then pays only deeper in the money, beyond the strike times the interest over the yield.
        return interest == 0 ? 0 : interest * curve.valueAt(price * yield / interest, 1);
    }
}
