package org.shortfall.margin.span;

import java.math.BigDecimal;
import org.shortfall.model.Decimals;
import org.shortfall.model.Kind;
import org.shortfall.model.span.SpanCommodity;
import org.shortfall.model.span.SpanSeries;

/** One contract's place in a SPAN file. */
public record SpanContract(ClearingHouse house, SpanCommodity commodity, SpanSeries series, int index, Kind kind) {
    /** What one long contract loses in a scenario. */
    public BigDecimal loss(int scenario) {
        return BigDecimal.valueOf(series.cell(index, SpanSeries.FIRST_LOSS + scenario), SpanSeries.LOSS_PLACES);
    }

    BigDecimal delta() {
        return Decimals.toBigDecimal(series.cell(index, SpanSeries.DELTA)).stripTrailingZeros();
    }

    BigDecimal deltaScale() {
        return Decimals.toBigDecimal(series.cell(index, SpanSeries.DELTA_SCALE)).stripTrailingZeros();
    }

    String period() {
        return series.name().substring(series.name().lastIndexOf(':') + 1);
    }
}
