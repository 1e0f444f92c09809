package org.shortfall.margin.span;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.shortfall.model.Kind;
import org.shortfall.model.SpanPart;
import org.shortfall.model.span.SpanCommodity;
import org.shortfall.model.span.SpanHeader;
import org.shortfall.model.span.SpanReading;
import org.shortfall.model.span.SpanSeries;
import org.shortfall.model.span.SpanSpread;

/** A complete SPAN file, indexed. It never changes, and any thread may read it. Each file that is loaded equals only itself. */
public final class ClearingHouse {
    private record Series(SpanSeries arrays, SpanReading.Basis basis) {}

    private final List<SpanPart> parts;
    private final boolean lacksBases;
    private final Map<String, SpanCommodity> commodities = new HashMap<>();
    private final Map<String, List<Series>> seriesByName = new HashMap<>();
    private final List<SpanSpread> interSpreads = new ArrayList<>();

    /** The indexes of the spreads that have a leg in each of two commodities, which may be the same. */
    private final Map<String, Map<String, List<Integer>>> spreadsBetween = new HashMap<>();

    public ClearingHouse(List<SpanPart> parts) {
        this.parts = List.copyOf(parts);
        lacksBases = parts.stream().anyMatch(part -> part.reading() == null);
        for (SpanPart part : parts) {
            part.commodities().forEach(each -> commodities.put(each.code(), each));
            SpanReading reading = part.reading();
            for (int i = 0; i < part.series().size(); i++) {
                SpanSeries arrays = part.series().get(i);
                seriesByName
                        .computeIfAbsent(arrays.name(), _ -> new ArrayList<>(1))
                        .add(new Series(
                                arrays,
                                reading == null
                                        ? SpanReading.Basis.UNSTATED
                                        : reading.bases().get(i)));
            }
            part.interSpreads().forEach(this::add);
        }
    }

    private void add(SpanSpread spread) {
        List<SpanSpread.Leg> legs = spread.legs();
        for (int one = 0; one < legs.size(); one++) {
            Map<String, List<Integer>> byOther =
                    spreadsBetween.computeIfAbsent(legs.get(one).commodity(), _ -> new HashMap<>());
            legs.subList(0, one).stream()
                    .map(SpanSpread.Leg::commodity)
                    .distinct()
                    .forEach(other -> byOther.computeIfAbsent(other, _ -> new ArrayList<>())
                            .add(interSpreads.size()));
        }
        interSpreads.add(spread);
    }

    public SpanHeader header() {
        return parts.getFirst().header();
    }

    /** Whether some part was read or stored without its contracts' sizes and months. */
    public boolean lacksBases() {
        return lacksBases;
    }

    public List<SpanPart> parts() {
        return parts;
    }

    /** There is more than one if two of the file's products have the same code. */
    public List<SpanContract> find(String series, Kind kind, long strike) {
        List<SpanContract> found = new ArrayList<>(1);
        for (Series each : seriesByName.getOrDefault(series, List.of())) {
            int index = each.arrays.indexOf(SpanSeries.keyOf(kind, strike));
            SpanCommodity commodity = commodities.get(each.arrays.commodity());
            if (index >= 0 && commodity != null) {
                found.add(new SpanContract(this, commodity, each.arrays, each.basis, index, kind, BigDecimal.ONE));
            }
        }
        return found;
    }

    /** The spreads that have at least two legs in these commodities, in order of priority. */
    List<SpanSpread> spreadsAmong(Set<String> held) {
        BitSet found = new BitSet();
        for (String one : held) {
            spreadsBetween.getOrDefault(one, Map.of()).forEach((other, indexes) -> {
                if (held.contains(other)) {
                    indexes.forEach(found::set);
                }
            });
        }
        return found.stream().mapToObj(interSpreads::get).toList();
    }
}
