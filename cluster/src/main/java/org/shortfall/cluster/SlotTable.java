package org.shortfall.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.shortfall.model.Slots;

/**
 * Which shard holds which accounts. An account hashes to a slot for good, and each later version moves some slots to new shards.
 *
 * @param shards the shard of each slot
 * @param parents for each shard that is new in this version, the one that it is forked from
 */
public record SlotTable(int version, List<Integer> shards, List<Integer> parents) {
    public SlotTable {
        Checks.require(version >= 1, "the slot table needs a version of 1 or more");
        Checks.require(
                shards != null && shards.size() == Slots.COUNT,
                "the slot table must give a shard for each of " + Slots.COUNT + " slots");
        shards = List.copyOf(shards);
        parents = parents == null ? List.of() : List.copyOf(parents);
        Checks.require((version == 1) == parents.isEmpty(), "only 'shortfall reshard' may change the slot table");
    }

    public SlotTable(int version, List<Integer> shards) {
        this(version, shards, List.of());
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
        return new SlotTable(version + 1, owners, newParents);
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
