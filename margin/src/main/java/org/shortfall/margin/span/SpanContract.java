package org.shortfall.margin.span;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;
import org.shortfall.model.span.SpanCommodity;
import org.shortfall.model.span.SpanReading;
import org.shortfall.model.span.SpanSeries;

/**
 * One contract's place in a SPAN file.
 *
 * @param scale how many of the file's contracts one of the instrument's is
 */
public record SpanContract(
        ClearingHouse house,
        SpanCommodity commodity,
        SpanSeries series,
        SpanReading.Basis basis,
        int index,
        Kind kind,
        BigDecimal scale) {
    /** Units of price differ tenfold at least, so figures within this factor of each other are in the same one. */
    private static final double SAME_UNIT = 3;

    /** A file rounds its sizes. */
    private static final double SAME_SIZE = 1.00001;

    private static final int SCALE_PLACES = 12;

    /**
     * This contract for an instrument of some size. Sizes also differ where only the unit of price does, as in cents and dollars. An
     * option has matched by its strike, which rules that out. For a future the prices must tell, and the result is null if they don't.
     *
     * @param deliverable the multiplier, unless an option states another
     */
    public @Nullable SpanContract sized(long multiplier, long deliverable, long price) {
        double size = (double) basis.size();
        if (basis.size() == 0
                || areWithin(SAME_SIZE, (double) multiplier, size)
                || areWithin(SAME_SIZE, (double) deliverable, size)) {
            return this;
        }
        boolean lacksAPrice = price == 0 || basis.price() == 0;
        boolean isInSameUnit = kind.isOption()
                || (lacksAPrice
                        ? basis.size() == Decimals.ONE
                        : areWithin(SAME_UNIT, (double) price, (double) basis.price()));
        if (isInSameUnit) {
            BigDecimal ratio = BigDecimal.valueOf(multiplier)
                    .divide(BigDecimal.valueOf(basis.size()), SCALE_PLACES, RoundingMode.HALF_EVEN);
            return new SpanContract(house, commodity, series, basis, index, kind, ratio.stripTrailingZeros());
        }
        double decades = Math.rint(StrictMath.log10((double) multiplier / size));
        boolean isWorthTheSame = areWithin(SAME_SIZE, (double) multiplier, size * StrictMath.pow(10, decades))
                && areWithin(SAME_UNIT, (double) price * (double) multiplier, (double) basis.price() * size);
        return isWorthTheSame ? this : null;
    }

    private static boolean areWithin(double factor, double one, double other) {
        return Math.abs(one) < factor * Math.abs(other) && Math.abs(other) < factor * Math.abs(one);
    }

    /** The methods that the file asks for and Shortfall lacks. */
    public List<String> unimplemented() {
        return Stream.concat(commodity.unimplemented().stream(), basis.unimplemented().stream())
                .toList();
    }

    /** What one long contract loses in a scenario. */
    public BigDecimal loss(int scenario) {
        return BigDecimal.valueOf(series.cell(index, SpanSeries.FIRST_LOSS + scenario), SpanSeries.LOSS_PLACES)
                .multiply(scale);
    }

    BigDecimal delta() {
        return Decimals.toBigDecimal(series.cell(index, SpanSeries.DELTA)).stripTrailingZeros();
    }

    BigDecimal deltaScale() {
        return Decimals.toBigDecimal(series.cell(index, SpanSeries.DELTA_SCALE))
                .stripTrailingZeros()
                .multiply(scale);
    }

    /** The month in which its delta is spread. */
    String period() {
        String ofFuture = basis.deltaPeriod();
        return ofFuture != null
                ? ofFuture
                : series.name().substring(series.name().lastIndexOf(':') + 1);
    }
}
