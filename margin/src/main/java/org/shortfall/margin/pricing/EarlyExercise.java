package org.shortfall.margin.pricing;

import java.util.function.Supplier;

/**
 * Tells where early exercise, which the model leaves out, may change a seller's loss by more than the model's tolerance. It prices nothing.
 * The right is worth at most what exercising would earn until the expiry: interest on the strike for a put, and the yield for a call.
 */
public final class EarlyExercise {
    /** The mark has part of the right's value already. Against a binomial tree, a stress move adds less than this share of the bound. */
    private static final double SHARE_OF_BOUND = 0.5;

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
        return most * delta > tolerance;
    }
}
