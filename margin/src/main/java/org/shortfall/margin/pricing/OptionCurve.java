package org.shortfall.margin.pricing;

/** One option's value at any price of its underlying. Prices may be in any one unit. */
public interface OptionCurve {
    /** What the values come from. */
    enum Model {
        /** Black and Scholes's model, or Black's for an option on a future. */
        BLACK,
        /** Bachelier's, for prices that Black's can't have. */
        NORMAL,
        /** The option has no time value. */
        INTRINSIC
    }

    Model model();

    /** The volatility times the root of the years left: a share of the price, or under the normal model a price. */
    double deviation();

    /** The value with the underlying at this price, and the volatility times this factor. */
    double valueAt(double price, double volatilityFactor);
}
