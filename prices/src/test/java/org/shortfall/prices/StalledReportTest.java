package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.prices.FakeShard.A;
import static org.shortfall.prices.FakeShard.B;
import static org.shortfall.prices.FakeShard.C;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.model.Limits;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;

/** A feed returns at one site with an image so short that the leader needs several epochs to drop the rest. */
class StalledReportTest {
    private static final int INSTRUMENTS = MentionTracker.MOST_AT_ONCE + 10;

    private final FakeShard shard = new FakeShard(1);
    private long sequence;

    @ParameterizedTest
    @ValueSource(ints = {60, 80, 100, 120, 140, 160})
    void itsWatermarkCoversNoMoreOnceTheSiteHasStalled(int afterMs) {
        IntStream.range(0, INSTRUMENTS).forEach(id -> shard.define(id, FakeFeed.stock("S" + id, "main"), 0));
        shard.time.runMs(100);
        publishAtB(INSTRUMENTS, 600);
        assertThat(shard.site(A).holdersAgeMs(INSTRUMENTS - 1)).isLessThan(Limits.FRESH_MS);
        shard.time.runMs(1_000);

        shard.site(A).applyLagNs = 300 * Durations.MS;
        shard.site(B).applyLagNs = 300 * Durations.MS;
        publishAtB(1, afterMs);
        shard.messageLoss = 1;
        for (int ms = 0; ms < 600; ms++, shard.time.runMs(1)) {
            assertThat(shard.site(C).holdersAgeMs(INSTRUMENTS - 1)).isGreaterThan(Limits.FRESH_MS);
        }
    }

    /** An image of the first instrument, and then ticks of the others in this many. */
    private void publishAtB(int named, int forMs) {
        publish(true, IntStream.of(0));
        publish(false, IntStream.range(1, named).filter(id -> id % 2 == 0));
        publish(false, IntStream.range(1, named).filter(id -> id % 2 == 1));
        for (int ms = 0; ms < forMs; ms++, shard.time.runMs(1)) {
            publish(false, IntStream.empty());
        }
    }

    private void publish(boolean isImage, IntStream instruments) {
        int[] ids = instruments.toArray();
        long[] prices = new long[ids.length];
        long[] timesNs = new long[ids.length];
        Arrays.fill(prices, 90);
        Arrays.fill(timesNs, shard.time.nowNs);
        shard.site(B)
                .publish(FeedMessage.whole(
                        "main", ++sequence, isImage, shard.time.nowNs, new Ticks(ids, List.of(), prices, timesNs)));
    }
}
