package org.shortfall.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ProcessFiguresTest {
    @Test
    void readsStolenTimeAndCountsGuestsOnce() {
        Map<String, Long> counters = new TreeMap<>();
        ProcessFigures.addHostTimes("cpu  50 0 10 25 2 0 1 12 40 0", counters);
        assertThat(counters).isEqualTo(Map.of("host_cpu_ms", 1_000L, "host_stolen_ms", 120L));
    }
}
