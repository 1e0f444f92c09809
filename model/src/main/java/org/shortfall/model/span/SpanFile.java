package org.shortfall.model.span;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.shortfall.model.SpanPart;

/**
 * One clearing house's risk parameters, for one rate class.
 *
 * @param interSpreads in order of priority
 */
public record SpanFile(
        SpanHeader header,
        List<SpanCommodity> commodities,
        List<SpanSpread> interSpreads,
        List<SpanSeries> series,
        SpanReading reading) {
    /** So many contracts or spreads take about 100 KB. */
    private static final int ITEMS_IN_PART = 1000;

    /** The same file for a longer time, as over a holiday. */
    public SpanFile validThrough(LocalDate date) {
        return new SpanFile(
                new SpanHeader(
                        header.clearingHouse(),
                        header.businessDate(),
                        header.created(),
                        date,
                        header.pairedScenarios()),
                commodities,
                interSpreads,
                series,
                reading);
    }

    public int contracts() {
        return series.stream().mapToInt(SpanSeries::contracts).sum();
    }

    /** The inputs that carry it. */
    public List<SpanPart> parts() {
        List<List<SpanCommodity>> ofCommodities =
                divide(commodities, each -> 10 + each.intraSpreads().size());
        List<List<SpanSpread>> ofSpreads = divide(interSpreads, _ -> 1);
        List<List<SpanSeries>> ofSeries = divide(series, SpanSeries::contracts);
        int count = Math.max(ofSeries.size(), Math.max(ofCommodities.size(), ofSpreads.size()));
        List<SpanPart> parts = new ArrayList<>(count);
        for (int i = 0, first = 0; i < count; i++) {
            int end = first + piece(ofSeries, i).size();
            parts.add(new SpanPart(
                    header,
                    i,
                    count,
                    piece(ofCommodities, i),
                    piece(ofSpreads, i),
                    piece(ofSeries, i),
                    new SpanReading(reading.rateClass(), reading.bases().subList(first, end))));
            first = end;
        }
        return parts;
    }

    private static <T> List<T> piece(List<List<T>> pieces, int index) {
        return index < pieces.size() ? pieces.get(index) : List.of();
    }

    private static <T> List<List<T>> divide(List<T> all, ToIntFunction<T> items) {
        List<List<T>> pieces = new ArrayList<>();
        int from = 0;
        for (int i = 0, size = 0; i < all.size(); i++) {
            if (size >= ITEMS_IN_PART) {
                pieces.add(all.subList(from, i));
                from = i;
                size = 0;
            }
            size += items.applyAsInt(all.get(i));
        }
        pieces.add(all.subList(from, all.size()));
        return pieces;
    }
}
