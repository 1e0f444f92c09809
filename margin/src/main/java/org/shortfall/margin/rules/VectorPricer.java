package org.shortfall.margin.rules;

import static org.shortfall.model.Scenarios.POINTS;

import java.util.ArrayList;
import java.util.List;
import org.shortfall.margin.pricing.Calibration;
import org.shortfall.margin.pricing.CurveBatch;
import org.shortfall.model.Gains;

/** Prices many vectors together, to the same gains as each would get alone, in about half the time. It is confined to one thread. */
public final class VectorPricer {
    /** The most that may be priced in one call. Their columns then fit the fastest cache. */
    public static final int MOST = 32;

    private final CurveBatch batch = new CurveBatch(MOST, POINTS + 1);
    /** The underlying's move to each point, and then a move of nothing. */
    private final long[] moves = new long[POINTS + 1];

    public void price(List<RiskVector.Modelled> vectors) {
        List<RiskVector.Modelled> batched = new ArrayList<>(vectors.size());
        for (RiskVector.Modelled vector : vectors) {
            Anchor anchor = vector.anchor();
            Calibration option = anchor.isCalibrated() && !anchor.isOnFuture() ? anchor.calibration() : null;
            if (option == null || !CurveBatch.takes(option)) {
                vector.setGains(anchor.gains());
            } else {
                long price = Rules.delivered(anchor.option(), anchor.underlyingMark());
                Rules.stockGains(anchor.underlying().rates(), price, moves, 0);
                batch.add(option, price, moves);
                batched.add(vector);
            }
        }
        double[] values = batch.evaluate();
        for (int i = 0; i < batched.size(); i++) {
            RiskVector.Modelled vector = batched.get(i);
            vector.setGains(gains(values, i * moves.length, vector.anchor().mostLoss()));
        }
    }

    private static Gains gains(double[] values, int from, double mostLoss) {
        long[] gains = new long[POINTS];
        for (int point = 0; point < POINTS; point++) {
            gains[point] = Anchor.rounded(Math.max(values[from + point] - values[from + POINTS], -mostLoss));
        }
        return Gains.owning(gains);
    }
}
