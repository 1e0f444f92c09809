package org.shortfall.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.consensus.Timeline.MS;

import org.junit.jupiter.api.Test;

class AwakeClockTest {
    private final AwakeClock clock = new AwakeClock(-500 * MS, 0);

    @Test
    void aJumpForwardAgesStampsButFiresNoTimers() {
        long stamp = clock.stamp();
        clock.advanceTo(60_000 * MS);
        assertThat(clock.ageNs(stamp)).isGreaterThan(60_000 * MS);
        assertThat(clock.now()).isLessThan(20 * MS);
    }

    @Test
    void aTimeThatWasReadEarlierMovesNothingBack() {
        clock.advanceTo(-495 * MS);
        long stamp = clock.stamp();
        clock.advanceTo(-499 * MS);
        assertThat(clock.now()).isEqualTo(5 * MS);
        assertThat(clock.stamp()).isGreaterThan(stamp);
    }
}
