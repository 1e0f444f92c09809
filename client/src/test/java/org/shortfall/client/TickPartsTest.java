package org.shortfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.shortfall.protocol.FeedMessage.Ticks;

class TickPartsTest {
    private final TickTable table = new TickTable();
    private final TickParts parts = new TickParts(table, new Dictionary(10));

    TickPartsTest() {
        table.allowUpTo(100);
        table.putAll(
                new String[] {"A", "B", "A", "A", "unused"}, new long[] {1, 2, 3, 4, 5}, new long[] {0, 0, 9, 8, 9}, 4);
    }

    @Test
    void aBatchLeavesEachInstrumentsLatestTick() {
        assertThat(parts.slots()).isEqualTo(2);
        Ticks ticks = parts.of(new int[] {0, 1});
        assertThat(new long[] {ticks.price(0), ticks.timeNs(0), ticks.price(1), ticks.timeNs(1)})
                .containsExactly(3, 9, 2, 0);
    }

    @Test
    void nodesThatAreOwedTheSameShareAPartUntilTheNextFlush() {
        Ticks first = parts.of(new int[] {0, 1});
        assertThat(parts.of(new int[] {0, 1})).isSameAs(first);
        assertThat(parts.of(new int[] {0}).size()).isEqualTo(1);
        table.put("A", 7, 10);
        parts.forget();
        assertThat(parts.of(new int[] {0}).price(0)).isEqualTo(7);
    }
}
