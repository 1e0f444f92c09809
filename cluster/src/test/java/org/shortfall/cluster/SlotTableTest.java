package org.shortfall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlotTableTest {
    /** Journals depend on these for good. */
    @Test
    void slotsNeverChange() {
        assertThat(Stream.of("A1", "A2", "kestrel-global-macro", "Zürich").map(SlotTable::slotOf))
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
}
