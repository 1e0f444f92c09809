package org.shortfall.fix.reports;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Execution;
import org.shortfall.model.ExecutionId;
import org.shortfall.model.Side;

class PlainFillsTest {
    private record Kept(Execution fill, String order) {}

    @Test
    void givesWhatAListOfTheLatestFillsWould() {
        Random random = new Random(5);
        PlainFills fills = new PlainFills();
        List<Kept> all = new ArrayList<>();
        for (int i = 0; i < 3 * PlainFills.MOST; i++) {
            // "Aa" and "BB" have the same hash.
            String order = (random.nextBoolean() ? "Aa" : "BB") + random.nextInt(2000);
            ExecutionId id = new ExecutionId(
                    "venue",
                    LocalDate.of(2027, 1, 4 + random.nextInt(2)),
                    "é".repeat(random.nextInt(90)) + i,
                    random.nextBoolean() ? "Aa" : "BB",
                    random.nextBoolean() ? Side.BUY : Side.SELL);
            Execution fill = new Execution(id, i % 3 == 0 ? "" : "book", "株" + i % 7, 1 + i, 2L * i, 3L * i);
            fills.add(fill, order, 0);
            all.add(new Kept(fill, order));
            if (i % 1000 == 0) {
                List<Execution> expected = all.subList(Math.max(0, all.size() - PlainFills.MOST), all.size()).stream()
                        .filter(kept -> kept.order.equals(order)
                                && kept.fill.account().equals(id.account())
                                && kept.fill.id().tradeDate().equals(id.tradeDate()))
                        .map(Kept::fill)
                        .toList();
                assertThat(fills.of(id, order, Integer.MAX_VALUE)).isEqualTo(expected);
                assertThat(fills.of(id, order, 1)).containsExactly(fill);
            }
        }
    }
}
