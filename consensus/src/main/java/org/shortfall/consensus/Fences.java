package org.shortfall.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * What a voter keeps beside its term, and repeats in each greeting, so that it can turn away a replaced process or another history's disk.
 *
 * @param latest the latest known incarnation of each member
 * @param syncedNumbers for each peer, the number of the latest boot that is known to have synced that number to its own disk, or zero
 * @param recoveries the random id of each recovery, by the era that it began
 */
record Fences(List<Incarnation> latest, List<Long> syncedNumbers, Map<Long, UUID> recoveries) {
    WireWriter writeTo(WireWriter out) {
        latest.forEach(each -> out.numbers(each.number()).id(each.boot()));
        syncedNumbers.forEach(out::numbers);
        out.numbers(recoveries.size());
        new TreeMap<>(recoveries)
                .forEach((era, id) ->
                        out.numbers(era).id(id.getMostSignificantBits()).id(id.getLeastSignificantBits()));
        return out;
    }

    static Fences read(WireReader in) {
        List<Incarnation> latest = new ArrayList<>();
        for (int member = 0; member < Settings.VOTERS; member++) {
            latest.add(new Incarnation(in.number(), in.id()));
        }
        List<Long> syncedNumbers =
                Stream.generate(in::number).limit(Settings.VOTERS).toList();
        Map<Long, UUID> recoveries = new TreeMap<>();
        for (long left = in.number(); left > 0; left--) {
            recoveries.put(in.number(), new UUID(in.id(), in.id()));
        }
        return new Fences(latest, syncedNumbers, recoveries);
    }
}
