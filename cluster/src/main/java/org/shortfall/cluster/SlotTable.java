package org.shortfall.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.shortfall.model.Slots;

/**
 * Which shard holds which accounts. An account hashes to a slot for good, and each later version moves some slots to new shards.
 *
 * @param shards the shard of each slot
 * @param parents for each shard that is new in this version, the one that it is forked from
 * @param earlierParents the same for the versions just before, oldest first. Release 0.4.0 kept none
 */
public record SlotTable(int version, List<Integer> shards, List<Integer> parents, List<List<Integer>> earlierParents) {
    public SlotTable {
        Checks.require(version >= 1, "the slot table needs a version of 1 or more");
        Checks.require(
                shards != null && shards.size() == Slots.COUNT,
                "the slot table must give a shard for each of " + Slots.COUNT + " slots");
        shards = List.copyOf(shards);
        parents = parents == null ? List.of() : List.copyOf(parents);
        earlierParents = earlierParents == null
                ? List.of()
                : earlierParents.stream().map(List::copyOf).toList();
        Checks.require(
                (version == 1) == parents.isEmpty() && earlierParents.size() <= Math.max(0, version - 2),
                "only 'shortfall reshard' may change the slot table");
    }

    public SlotTable(int version, List<Integer> shards) {
        this(version, shards, List.of());
    }

    public SlotTable(int version, List<Integer> shards, List<Integer> parents) {
        this(version, shards, parents, List.of());
    }

    /** The first table of a cluster: an equal run of slots for each shard. */
    public static SlotTable even(int shardCount) {
        Checks.require(
                shardCount >= 1 && shardCount <= Slots.COUNT,
                "a cluster has 1 to " + Slots.COUNT + " shards, not " + shardCount);
        return new SlotTable(
                1,
                IntStream.range(0, Slots.COUNT)
                        .mapToObj(slot -> 1 + slot * shardCount / Slots.COUNT)
                        .toList());
    }

    public int shardOf(String account) {
        return shards.get(Slots.of(account));
    }

    /** The next version. Each new shard is forked from whichever would otherwise leave the largest shards. */
    public SlotTable grownTo(int shardCount) {
        int present = shardCount();
        Checks.require(
                shardCount > present && shardCount <= Slots.COUNT,
                "a cluster of %d shards can't grow to %d".formatted(present, shardCount));
        Map<Integer, List<Integer>> heirs = new TreeMap<>();
        IntStream.rangeClosed(1, present).forEach(shard -> heirs.put(shard, new ArrayList<>(List.of(shard))));
        List<Integer> newParents = new ArrayList<>();
        for (int child = present + 1; child <= shardCount; child++) {
            List<Integer> largest = Collections.max(
                    heirs.values(),
                    Comparator.comparingDouble(
                            family -> (double) Collections.frequency(shards, family.getFirst()) / family.size()));
            largest.add(child);
            newParents.add(largest.getFirst());
        }
        List<Integer> owners = new ArrayList<>(shards);
        heirs.forEach((parent, family) -> {
            int[] slots = IntStream.range(0, Slots.COUNT)
                    .filter(slot -> shards.get(slot).equals(parent))
                    .toArray();
            for (int i = 0; i < slots.length; i++) {
                owners.set(slots[i], family.get(i * family.size() / slots.length));
            }
        });
        return new SlotTable(
                version + 1,
                owners,
                newParents,
                version == 1
                        ? List.of()
                        : Stream.concat(earlierParents.stream(), Stream.of(parents))
                                .toList());
    }

    /** This table, after those of the earlier reshards that it has a record of. */
    public List<SlotTable> lineage() {
        if (earlierParents.isEmpty()) {
            return List.of(this);
        }
        int firstNew = firstNewShard();
        SlotTable last = new SlotTable(
                version - 1,
                shards.stream()
                        .map(shard -> shard < firstNew ? shard : parents.get(shard - firstNew))
                        .toList(),
                earlierParents.getLast(),
                earlierParents.subList(0, earlierParents.size() - 1));
        return Stream.concat(last.lineage().stream(), Stream.of(this)).toList();
    }

    /** The table in which the shard was new, if there is a record of one. */
    public Optional<SlotTable> thatForked(int shard) {
        return lineage().stream()
                .filter(table -> table.isNew(shard) && shard <= table.shardCount())
                .findAny();
    }

    /** The shards that this version forks from the given one. */
    public List<Integer> childrenOf(int shard) {
        return IntStream.rangeClosed(firstNewShard(), shardCount())
                .filter(child -> parentOf(child) == shard)
                .boxed()
                .toList();
    }

    public boolean isNew(int shard) {
        return shard >= firstNewShard();
    }

    /** For a shard that is new in this version. */
    public int parentOf(int shard) {
        Checks.require(isNew(shard), "shard " + shard + " is not new in version " + version + " of the slot table");
        return parents.get(shard - firstNewShard());
    }

    private int firstNewShard() {
        return shardCount() - parents.size() + 1;
    }

    private int shardCount() {
        return Collections.max(shards);
    }
}
