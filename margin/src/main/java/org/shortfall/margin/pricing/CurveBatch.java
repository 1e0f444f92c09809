package org.shortfall.margin.pricing;

/**
 * Prices many options under Black's model, each to the same bits as its {@link Calibration#curve}. One value is a long chain of steps that
 * wait for each other. Here each step is a loop over all the options, so the processor overlaps them. It is confined to one thread.
 */
public final class CurveBatch {
    private final int points;
    private final Calibration[] options;
    private final double[] deviations;
    private int size;

    /** By option and then by point: the underlying's price going in, and the option's value coming out. */
    private final double[] values;

    // The options whose deviations have not converged yet, and what each is implied from.
    private final int[] solving;
    private final double[] wanted;

    // A row for each time value that is being worked out: what it is worked out from, and then the steps.
    private final double[] scales;
    private final double[] distances;
    private final double[] rowDeviations;
    private final double[] nears;
    private final double[] bells;
    private final double[] nearRatios;
    private final double[] farRatios;
    private final double[] timeValues;

    /** Each option is valued at so many prices of its underlying. */
    public CurveBatch(int capacity, int points) {
        this.points = points;
        options = new Calibration[capacity];
        deviations = new double[capacity];
        solving = new int[capacity];
        wanted = new double[capacity];
        int rows = capacity * points;
        values = new double[rows];
        scales = new double[rows];
        distances = new double[rows];
        rowDeviations = new double[rows];
        nears = new double[rows];
        bells = new double[rows];
        nearRatios = new double[rows];
        farRatios = new double[rows];
        timeValues = new double[rows];
    }

    /** Whether the option may be added. */
    public static boolean takes(Calibration option) {
        return option.distribution == Distribution.LOGNORMAL && option.hasVariance();
    }

    /** Asks for the option's value after each of these moves from a price. */
    public void add(Calibration option, long price, long[] moves) {
        for (int point = 0; point < points; point++) {
            values[size * points + point] = (double) (price + moves[point]);
        }
        options[size++] = option;
    }

    /** Empties the batch, and returns its values in the order in which they were asked for. The array is used again. */
    public double[] evaluate() {
        int unsolved = guessDeviations();
        for (int steps = 0; steps < Distribution.MOST_STEPS && unsolved > 0; steps++) {
            setTimeValues(unsolved);
            unsolved = step(unsolved);
        }
        setRowsToPoints();
        setTimeValues(size * points);
        setValues();
        size = 0;
        return values;
    }

    /** Gives a row to each option whose deviation must be implied, and returns how many they are. */
    private int guessDeviations() {
        int count = 0;
        for (int i = 0; i < size; i++) {
            Calibration option = options[i];
            double strike = option.payoff.strike();
            deviations[i] = option.statedDeviation;
            solving[count] = i;
            wanted[count] = option.timeValue;
            scales[count] = Distribution.LOGNORMAL.scale(option.forward, strike);
            distances[count] = Distribution.logDistance(option.forward, strike);
            timeValues[count] = Distribution.LOGNORMAL.inDeviationUnits(option.timeValue, option.forward, strike);
            count += option.timeValue > 0 ? 1 : 0;
        }
        for (int row = 0; row < count; row++) {
            rowDeviations[row] = Distribution.firstGuess(distances[row], timeValues[row]);
        }
        return count;
    }

    /** Takes a step for each row, drops the rows that have converged, and returns how many are left. */
    private int step(int count) {
        double[] logErrors = nears;
        for (int row = 0; row < count; row++) {
            logErrors[row] = Polynomials.log(wanted[row] / timeValues[row]);
        }
        int left = 0;
        for (int row = 0; row < count; row++) {
            double step =
                    Distribution.step(rowDeviations[row], timeValues[row], logErrors[row], scales[row] * bells[row]);
            double deviation = rowDeviations[row] + step;
            deviations[solving[row]] = deviation;
            solving[left] = solving[row];
            wanted[left] = wanted[row];
            scales[left] = scales[row];
            distances[left] = distances[row];
            rowDeviations[left] = deviation;
            left += Distribution.isLast(step, deviation) ? 0 : 1;
        }
        return left;
    }

    private void setRowsToPoints() {
        for (int i = 0; i < size; i++) {
            Payoff payoff = options[i].payoff;
            for (int row = i * points; row < (i + 1) * points; row++) {
                double forward = values[row] * payoff.growth();
                scales[row] = Distribution.LOGNORMAL.scale(forward, payoff.strike());
                distances[row] = Distribution.logDistance(forward, payoff.strike());
                rowDeviations[row] = deviations[i];
            }
        }
    }

    private void setTimeValues(int count) {
        setNearsAndFars(count);
        setMillsRatios(nears, nearRatios, count);
        setMillsRatios(timeValues, farRatios, count);
        for (int row = 0; row < count; row++) {
            bells[row] = Polynomials.bell(nears[row]);
        }
        for (int row = 0; row < count; row++) {
            timeValues[row] = Distribution.black(scales[row], nears[row], bells[row], nearRatios[row], farRatios[row]);
        }
    }

    /** The far distances go into the column of time values, which is free until they have been used. */
    private void setNearsAndFars(int count) {
        for (int row = 0; row < count; row++) {
            nears[row] = Distribution.near(distances[row], rowDeviations[row]);
            timeValues[row] = Distribution.far(distances[row], rowDeviations[row]);
        }
    }

    private static void setMillsRatios(double[] xs, double[] ratios, int count) {
        for (int row = 0; row < count; row++) {
            ratios[row] = Polynomials.mills(xs[row]);
        }
    }

    private void setValues() {
        for (int i = 0; i < size; i++) {
            Payoff payoff = options[i].payoff;
            for (int row = i * points; row < (i + 1) * points; row++) {
                values[row] = payoff.value(values[row], timeValues[row]);
            }
        }
    }
}
