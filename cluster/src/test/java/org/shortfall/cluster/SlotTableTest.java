package org.shortfall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Slots;

class SlotTableTest {
    /** Journals depend on these for good. */
    @Test
    void slotsNeverChange() {
        assertThat(Stream.of("A1", "A2", "kestrel-global-macro", "Zürich").map(Slots::of))
                .containsExactly(606, 726, 296, 666);
    }

    @Test
    void spreadsSimilarNamesEvenly() {
        SlotTable table = SlotTable.even(10);
        var accountsByShard = IntStream.range(0, 120_000)
                .mapToObj(i -> table.shardOf("ACCT" + i))
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        assertThat(accountsByShard)
                .hasSize(10)
                .allSatisfy((_, count) -> assertThat(count).isBetween(11_500L, 12_500L));
    }

    @Test
    void growthMovesSlotsOnlyToAShardsOwnChildren() {
        SlotTable three = SlotTable.even(2).grownTo(3);
        SlotTable eight = three.grownTo(8);

        assertThat(sizes(three)).containsExactly(256, 512, 256);
        assertThat(sizes(eight)).containsOnly(128).hasSize(8);
        assertThat(eight.version()).isEqualTo(3);
        assertThat(eight.childrenOf(2)).hasSize(3);
        for (int slot = 0; slot < Slots.COUNT; slot++) {
            int owner = eight.shards().get(slot);
            assertThat(owner > 3 ? eight.parentOf(owner) : owner)
                    .isEqualTo(three.shards().get(slot));
        }
    }

    @Test
    void aTableKnowsThoseOfTheEarlierReshards() {
        SlotTable three = SlotTable.even(2).grownTo(3);
        SlotTable eight = three.grownTo(8);
        SlotTable nine = eight.grownTo(9);

        assertThat(nine.lineage()).containsExactly(three, eight, nine);
        assertThat(nine.thatForked(2)).isEmpty();
        assertThat(nine.thatForked(3)).contains(three);
        assertThat(nine.thatForked(8)).contains(eight);
        assertThat(new SlotTable(3, eight.shards(), eight.parents()).grownTo(9).lineage())
                .hasSize(2);
    }

    private static Collection<Integer> sizes(SlotTable table) {
        Map<Integer, Integer> sizes = new TreeMap<>();
        table.shards().forEach(shard -> sizes.merge(shard, 1, Integer::sum));
        return sizes.values();
    }
}
