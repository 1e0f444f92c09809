package org.shortfall.model;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.span.SpanCommodity;
import org.shortfall.model.span.SpanHeader;
import org.shortfall.model.span.SpanReading;
import org.shortfall.model.span.SpanSeries;
import org.shortfall.model.span.SpanSpread;

/**
 * A piece of a {@link org.shortfall.model.span.SpanFile}. The parts are sent in order, and the whole file takes effect at the journal position of the last.
 *
 * @param index counts from 0
 * @param reading null if the part was read or stored before version 7, which then flags the file's holders
 */
public record SpanPart(
        SpanHeader header,
        int index,
        int count,
        List<SpanCommodity> commodities,
        List<SpanSpread> interSpreads,
        List<SpanSeries> series,

        @Added(since = Version.V7, dispensable = true) @Nullable
        SpanReading reading)
        implements Input.ForEveryShard {
    private static final int MOST_PARTS = 100_000;

    public SpanPart {
        Limits.whole("the number of a SPAN file's parts", count, 1, MOST_PARTS);
        Limits.whole("the index of a SPAN file's part", index, 0, count - 1);
        commodities = List.copyOf(commodities);
        interSpreads = List.copyOf(interSpreads);
        series = List.copyOf(series);
        if (reading != null && reading.bases().size() != series.size()) {
            throw new InvalidInputException("a SPAN file's part needs one basis for each series");
        }
    }

    public boolean isLast() {
        return index == count - 1;
    }

    /** The empty start of a file that never goes on. Like any start, it drops the parts of its clearing house that have not taken effect. */
    public static SpanPart abandoning(SpanHeader header) {
        return new SpanPart(header, 0, MOST_PARTS, List.of(), List.of(), List.of(), null);
    }

    public boolean abandons() {
        return equals(abandoning(header));
    }
}
