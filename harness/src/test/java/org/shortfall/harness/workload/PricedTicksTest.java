package org.shortfall.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PricedTicksTest {
    @Test
    void everyCursorGivesThePlainTicksHoweverFarItLags() {
        Workload workload = new Workload(new BookShape(0.01, 5302, false, true));
        Schedule schedule = new Schedule(5302, Day.CRASH, true, 0, 2, List.of(new Load(0, 300_000, 0)));
        for (PricedTicks cursor :
                PricedTicks.cursors(workload, schedule, 0, 0, 3).join()) {
            assertSameTicks(workload.ticks(schedule, 0), cursor, 600_000);
        }
    }

    @Test
    void aSlowFeedKeepsItsLongPauses() {
        Workload workload = new Workload(new BookShape(0.01, 5302, false, true));
        Schedule schedule = new Schedule(5302, Day.PEAK, true, 0, 20, List.of(new Load(0, 1_000, 0)));
        PricedTicks cursor =
                PricedTicks.cursors(workload, schedule, 0, 1_000_000, 1).join().getFirst();
        assertSameTicks(workload.ticks(schedule, 0), cursor, 20_000);
    }

    private static void assertSameTicks(TickStream plain, PricedTicks ahead, int atLeast) {
        int same = 0;
        while (plain.next()
                && ahead.next()
                && ahead.instrument() == plain.instrument()
                && ahead.timeNs() == plain.timeNs()
                && ahead.priceCents() == plain.priceCents()) {
            same++;
        }
        assertThat(same).isGreaterThanOrEqualTo(atLeast);
        assertThat(plain.next()).isFalse();
        assertThat(ahead.next()).isFalse();
    }
}
