package org.shortfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PaceTest {
    @Test
    void aYieldingLoadSpeedsUpOnAFarLinkAndBacksOffWhenItsBatchesQueue() {
        Pace pace = Pace.yielding();
        assertThat(windowAfter(pace, 40, 35)).isEqualTo(32);
        assertThat(windowAfter(pace, 10, 60)).isEqualTo(1);
    }

    @Test
    void aFullLoadKeepsItsWindow() {
        Pace pace = Pace.full();
        windowAfter(pace, 1, 1);
        assertThat(windowAfter(pace, 10, 500)).isEqualTo(32);
    }

    private static int windowAfter(Pace pace, int rounds, int roundTripMs) {
        int sent = 0;
        for (int round = 0; round < rounds; round++) {
            for (sent = 0; pace.hasRoom(); sent++) {
                pace.awaitRoom(1);
            }
            for (int batch = 0; batch < sent; batch++) {
                pace.batchEnded(Duration.ofMillis(roundTripMs).toNanos());
            }
        }
        return sent;
    }
}
