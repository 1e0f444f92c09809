package org.shortfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickTableTest {
    /** Each tick is written {@code PRICE@TIME}. The image has the last price above zero, and then any lower one that is later. */
    @ParameterizedTest
    @CsvSource({
        "110@1 100@2 0@3, 100@2 0@3",
        "110@1 -1@2, 110@1 -1@2",
        "110@1 0@2 100@3, 100@3",
        "0@1 5@2 35@2, 35@2",
        "100@3 -1@2, 100@3",
        "-1@3 100@2, 100@2 -1@3",
        "100@1 70@1, 70@2",
        "100@1 70@1 80@1 60@1 60@1, 60@3",
        "100@1 0@1, 100@1 0@2",
        "100@5 70@5 90@4, 70@6"
    })
    void anImageHasTheLatestTickAndTheLastThatAnyInstrumentMayHave(String ticks, String image) {
        TickTable table = new TickTable();
        table.allowUpTo(Long.MAX_VALUE);
        for (String tick : ticks.split(" ", -1)) {
            String[] parts = tick.split("@", 2);
            table.put("EUR", Long.parseLong(parts[0]), Long.parseLong(parts[1]));
        }
        BitSet ticked = new BitSet();
        table.findTicked(ticked);
        assertThat(ticked.stream().mapToObj(slot -> table.price(slot) + "@" + table.timeNs(slot)))
                .containsExactly(image.split(" ", -1));
    }

    @Test
    void aNodeThatIsStillOwedAZeroGetsNoOlderPriceThanTheLatest() {
        TickTable table = new TickTable();
        table.allowUpTo(Long.MAX_VALUE);
        table.put("PUT", 0, 1);
        int owed = table.takeChanged()[0];
        table.put("PUT", 5, 2);
        table.put("PUT", 35, 2);
        assertThat(table.price(owed)).isEqualTo(35);
    }
}
