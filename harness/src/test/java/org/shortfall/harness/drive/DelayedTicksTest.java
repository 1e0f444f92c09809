package org.shortfall.harness.drive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DelayedTicksTest {
    @Test
    void givesTicksWhenAndInTheOrderThatAPriorityQueueDoes() {
        Random random = new Random(1);
        DelayedTicks delayed = new DelayedTicks();
        PriorityQueue<Long> expected = new PriorityQueue<>();
        for (long nowNs = -1_000_000; nowNs < 3_000_000_000L; nowNs += random.nextLong(-500_000, 1_000_000)) {
            long dueNs = Math.max(0, nowNs) + random.nextLong(1L << random.nextInt(20, 31));
            delayed.add(new DelayedTicks.Tick(0, nowNs, 1, dueNs));
            expected.add(dueNs);
            while (!expected.isEmpty() && expected.element() <= nowNs) {
                assertThat(delayed.pollDueBy(nowNs).dueNs()).isEqualTo(expected.remove());
            }
            assertThat(delayed.pollDueBy(nowNs)).isNull();
        }
    }
}
