package org.shortfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.simulator.Timeline.MS;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What waits at the leader while commits or workers are slow. */
class SlowDiskTest {
    /** A fill waits for the sync that is under way and then for its own. */
    @ParameterizedTest
    @CsvSource({"200, 50", "600, 20"})
    void aSlowDiskCostsFillsOnlyItsOwnDelay(long syncMs, int fillsPerMs) {
        Scenario.playAtFullSize(1, s -> {
            s.run(300);
            Venue live = new Venue(1, s.b, s.simulation.timeline).send(3000 * fillsPerMs, fillsPerMs);
            s.simulation.machines.forEach(machine -> machine.diskDelayNs = syncMs * MS);
            s.run(3100 + 2 * syncMs);

            assertThat(live.answeredFills()).isEqualTo(3000 * fillsPerMs);
            assertThat(live.longestWaitNs).isLessThan((2 * syncMs + 50) * MS);
        });
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "false, true"})
    void batchesWhoseCallerHasGoneLeaveTheLeadersQueue(boolean atTheLeader, boolean linkBreaks) {
        Scenario.playAtFullSize(1, s -> {
            s.simulation.machines.forEach(machine -> machine.inputCostNs = MS / 25);
            s.run(300);
            long before = s.a.position();
            Venue flood = new Venue(1, atTheLeader ? s.a : s.b, s.simulation.timeline).send(40_000, 10_000);
            s.run(20);
            flood.disconnect();
            if (linkBreaks) {
                s.simulation.network.reportBreak(0, 1);
            }
            s.run(2500);

            assertThat(s.a.position() - before).isLessThan(25_000);
        });
    }
}
