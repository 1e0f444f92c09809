package org.shortfall.margin.pricing;

/**
 * Works out many values of {@link OptionCurve}s under Black's model, each to the same bits as {@link OptionCurve#valueAt}. One value is a
 * long chain of steps that wait for each other. Here each step is a loop over all the values, which the compiler does several at a time.
 */
public final class CurveBatch {
    // A column for each thing that is given.
    private final double[] prices;
    private final double[] forwards;
    private final double[] strikes;
    private final double[] deviations;
    private final double[] signs;
    private final double[] discounts;

    // The shares of the distribution that Distribution.black takes, and room to work them out.
    private final double[] near;
    private final double[] far;
    private final double[] offsets;
    private final int[] rows;

    private final double[] values;
    private int size;

    public CurveBatch(int capacity) {
        prices = new double[capacity];
        forwards = new double[capacity];
        strikes = new double[capacity];
        deviations = new double[capacity];
        signs = new double[capacity];
        discounts = new double[capacity];
        near = new double[capacity];
        far = new double[capacity];
        offsets = new double[capacity];
        rows = new int[capacity];
        values = new double[capacity];
    }

    /** Whether the curve may be added. */
    public static boolean takes(OptionCurve curve) {
        return curve.model() == OptionCurve.Model.BLACK && curve.deviation() > 0;
    }

    /** Asks for the curve's value after each of these moves from a price. */
    public void add(OptionCurve curve, long price, long[] moves) {
        OptionCurve.Payoff payoff = curve.payoff;
        double sign = payoff.sign();
        for (int i = 0; i < moves.length; i++) {
            prices[size + i] = (double) (price + moves[i]);
            forwards[size + i] = prices[size + i] * payoff.growth();
            strikes[size + i] = payoff.strike();
            deviations[size + i] = curve.deviation();
            signs[size + i] = sign;
            discounts[size + i] = payoff.discount();
        }
        size += moves.length;
    }

    /** Empties the batch, and returns its values in the order in which they were asked for. The array is used again. */
    public double[] evaluate() {
        int count = size;
        size = 0;
        setDistances(count);
        setDeviationsAway(count);
        Gaussian.above(near, count, values, offsets, rows);
        Gaussian.above(far, count, values, offsets, rows);
        setTimeValues(count);
        setValues(count);
        return values;
    }

    private void setDistances(int count) {
        for (int i = 0; i < count; i++) {
            near[i] = Distribution.LOGNORMAL.distance(forwards[i], strikes[i]);
        }
    }

    private void setDeviationsAway(int count) {
        for (int i = 0; i < count; i++) {
            double away = near[i] / deviations[i];
            near[i] = away - deviations[i] / 2;
            far[i] = away + deviations[i] / 2;
        }
    }

    private void setTimeValues(int count) {
        for (int i = 0; i < count; i++) {
            values[i] = Math.max(0, Distribution.black(forwards[i], strikes[i], near[i], far[i]));
        }
    }

    private void setValues(int count) {
        for (int i = 0; i < count; i++) {
            values[i] = OptionCurve.value(signs[i], strikes[i], discounts[i], prices[i], forwards[i], values[i]);
        }
    }
}
