package org.shortfall.consensus;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a voter keeps beside its term, and repeats in each greeting, so that it can turn away a replaced process or another history's disk.
 *
 * @param latest the latest known incarnation of each member
 * @param syncedNumbers for each peer, the number of the latest boot that is known to have synced that number to its own disk, or zero
 * @param recoveries the random id of each recovery, by the era that it began
 */
record Fences(List<Incarnation> latest, List<Long> syncedNumbers, Map<Long, UUID> recoveries) {
    private static final Fences NONE = new Fences(List.of(), List.of(), Map.of());

    /** Leaves out the witnesses, which {@link #writeWitnessesTo} adds at the end of the record or message. */
    WireWriter writeTo(WireWriter out) {
        writeMembers(out, 0, Settings.VOTERS);
        out.numbers(recoveries.size());
        new TreeMap<>(recoveries)
                .forEach((era, id) ->
                        out.numbers(era).id(id.getMostSignificantBits()).id(id.getLeastSignificantBits()));
        return out;
    }

    WireWriter writeWitnessesTo(WireWriter out) {
        return writeMembers(out, Settings.VOTERS, latest.size());
    }

    boolean hasWitnesses() {
        return latest.size() > Settings.VOTERS;
    }

    /** The same for nine voters, where no boot of a witness is known. */
    static Fences forNine(@Nullable Fences stored) {
        return (stored == null ? NONE : stored).extendedTo(Quorum.NINE, () -> Incarnation.NONE, () -> 0L);
    }

    /** Adds the witnesses, if the reader has more. */
    Fences withWitnessesFrom(WireReader in) {
        return in.hasMore() ? readUpTo(Quorum.NINE, in) : this;
    }

    static Fences read(WireReader in) {
        Fences replicas = NONE.readUpTo(Settings.VOTERS, in);
        Map<Long, UUID> recoveries = new TreeMap<>();
        for (long left = in.number(); left > 0; left--) {
            recoveries.put(in.number(), new UUID(in.id(), in.id()));
        }
        return new Fences(replicas.latest, replicas.syncedNumbers, recoveries);
    }

    private WireWriter writeMembers(WireWriter out, int from, int to) {
        latest.subList(from, to).forEach(each -> out.numbers(each.number()).id(each.boot()));
        syncedNumbers.subList(from, to).forEach(out::numbers);
        return out;
    }

    private Fences readUpTo(int voters, WireReader in) {
        return extendedTo(voters, () -> new Incarnation(in.number(), in.id()), in::number);
    }

    private Fences extendedTo(int voters, Supplier<Incarnation> incarnations, Supplier<Long> numbers) {
        int added = voters - latest.size();
        return new Fences(
                Stream.concat(latest.stream(), Stream.generate(incarnations).limit(added))
                        .toList(),
                Stream.concat(syncedNumbers.stream(), Stream.generate(numbers).limit(added))
                        .toList(),
                recoveries);
    }
}
