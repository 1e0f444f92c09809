package org.shortfall.harness.history.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.harness.history.judge.TickScript.MS;

import org.junit.jupiter.api.Test;

class OwnDelayTest {
    private final OwnDelay delay = new OwnDelay();

    @Test
    void itIsHalfASecondOfTheTimeInWhichTheCheckerRan() {
        assertThat(earliestMsAfterRunning(0, 2000)).isEqualTo(1500);
        assertThat(earliestMsAfterRunning(3200, 3200)).as("just after a stall").isEqualTo(1550);
        assertThat(earliestMsAfterRunning(3200, 3700)).isEqualTo(3200);
    }

    private long earliestMsAfterRunning(long fromMs, long toMs) {
        for (long ms = fromMs; ms <= toMs; ms += 10) {
            delay.onRunning(ms * MS);
        }
        return delay.earliestNs(toMs * MS) / MS;
    }
}
