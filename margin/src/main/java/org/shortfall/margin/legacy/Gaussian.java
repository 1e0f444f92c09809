package org.shortfall.margin.legacy;

/**
 * The standard normal distribution, from a table of its Taylor series. That takes no exponential, and keeps about ten
 * digits far into the lower tail, where the value of a cheap option is the difference of two tiny shares.
 */
final class Gaussian {
    static final double ROOT_OF_TWO_PI = Math.sqrt(2 * Math.PI);

    /** Less than 10^-23 lies beyond this, which is nothing even at the highest price. */
    private static final int REACH = 10;

    private static final int NODES_PER_UNIT = 32;
    private static final int TERMS = 8;

    /** The series of {@link #above} at each node, from zero outwards. */
    private static final double[] SERIES = tabulate();

    private Gaussian() {}

    /** The share of the distribution above {@code x}. */
    static double above(double x) {
        double size = sizeOf(x);
        return onSideOf(x, tail((int) rowOf(size), offsetOf(size)));
    }

    private static double sizeOf(double x) {
        return Math.min(Math.abs(x), REACH);
    }

    private static double nearestNode(double size) {
        return Math.floor(size * NODES_PER_UNIT + 0.5);
    }

    /** A size that is out of reach gets the table's last row, which is all zeros. */
    private static double rowOf(double size) {
        return nearestNode(size) + Math.floor(size / REACH);
    }

    private static double offsetOf(double size) {
        return size - nearestNode(size) / NODES_PER_UNIT;
    }

    /** Sums a row's series. It is written out, as the compiler's loop would check each index. */
    private static double tail(int row, double offset) {
        double[] series = SERIES;
        int at = TERMS * row;
        double sum = series[at + 7] * offset + series[at + 6];
        sum = (sum * offset + series[at + 5]) * offset + series[at + 4];
        sum = (sum * offset + series[at + 3]) * offset + series[at + 2];
        return (sum * offset + series[at + 1]) * offset + series[at];
    }

    /** The tail itself above zero, and one less the tail below it, with no branch. At zero it is a half either way. */
    private static double onSideOf(double x, double tail) {
        double sign = Math.signum(x);
        return (1 - sign) / 2 + sign * tail;
    }

    static double density(double x) {
        double size = Math.abs(x);
        double slope = 0;
        if (size < REACH) {
            int node = (int) nearestNode(size);
            double offset = offsetOf(size);
            for (int term = TERMS - 1; term > 0; term--) {
                slope = slope * offset - term * SERIES[TERMS * node + term];
            }
        }
        return slope;
    }

    /** Each derivative of the density follows from the two before it, as Hermite's polynomials do. */
    private static double[] tabulate() {
        double[] series = new double[TERMS * (REACH * NODES_PER_UNIT + 2)];
        for (int at = 0; at < series.length - TERMS; at += TERMS) {
            double x = (double) at / (TERMS * NODES_PER_UNIT);
            double density = StrictMath.exp(-x * x / 2) / ROOT_OF_TWO_PI;
            series[at] = x < 2 ? 0.5 - density * centralRatio(x) : density * tailRatio(x);
            series[at + 1] = -density;
            for (int term = 2; term < TERMS; term++) {
                series[at + term] =
                        -(x * series[at + term - 1] + series[at + term - 2] * (term - 2) / (term - 1)) / term;
            }
        }
        return series;
    }

    /** The share between zero and {@code x} over the density at {@code x}, as a power series. */
    private static double centralRatio(double x) {
        double sum = 0;
        double term = x;
        for (int odd = 3; sum + term != sum; odd += 2) {
            sum += term;
            term *= x * x / odd;
        }
        return sum;
    }

    /** The share above {@code x} over the density there, as a continued fraction. From 2 up, 150 levels give every digit. */
    private static double tailRatio(double x) {
        double denominator = x;
        for (int level = 150; level > 0; level--) {
            denominator = x + level / denominator;
        }
        return 1 / denominator;
    }
}
