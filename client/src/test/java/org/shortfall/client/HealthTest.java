package org.shortfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.shortfall.protocol.wire.Response;

class HealthTest {
    private static final long MS = 1_000_000;

    @Test
    void aNodeWhoseInputsWereAlreadyQueueingIsGivenLonger() {
        Health health = new Health(new Response.Pong(0, 0, true, 0), 2 * MS);
        health.onPing();
        health.listened(200 * MS, 600 * MS);
        assertThat(health.isSilent()).isFalse();
        health.listened(2 * MS, 602 * MS);
        assertThat(health.isSilent()).isTrue();
    }

    @Test
    void silenceCountsOnlyWhileAPingIsUnanswered() {
        Health health = new Health(new Response.Pong(0, 0, true, 0), 2 * MS);
        health.listened(1000 * MS, 0);
        assertThat(health.isSilent()).isFalse();

        health.onPing();
        health.listened(31 * MS, 0);
        assertThat(health.isSilent()).isFalse();
        health.listened(MS, 0);
        assertThat(health.isSilent()).isTrue();
        assertThat(health.isDead()).isFalse();

        health.onBytes();
        assertThat(health.isSilent()).isFalse();
    }

    @Test
    void theTimeSinceANodesStampIsNeverUnderstatedAndStaysClose() {
        SplittableRandom random = new SplittableRandom(1);
        for (double rate : List.of(0.9995, 1.0, 1.0005)) {
            long originNs = random.nextLong();
            Health health = null;
            for (long nowNs = 0; nowNs < 60_000 * MS; nowNs += 10 * MS) {
                long outNs = random.nextLong(MS, 3 * MS);
                var pong = new Response.Pong(nowNs, originNs + (long) ((nowNs + outNs) * rate), true, 0);
                if (health == null) {
                    health = new Health(pong, nowNs + 5 * MS);
                }
                health.onPong(pong, nowNs + 5 * MS);

                long transitNs = random.nextLong(400 * MS);
                long stampNs = originNs + (long) ((nowNs + 5 * MS) * rate);
                assertThat(health.sinceNs(stampNs, nowNs + 5 * MS + transitNs))
                        .isBetween(transitNs, transitNs + 4 * MS);
            }
        }
    }
}
