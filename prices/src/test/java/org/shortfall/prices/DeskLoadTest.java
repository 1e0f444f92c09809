package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.prices.Durations.MS;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Instrument;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedOutcome;

/** What the desks send must not add to the load that made a node or its leader slow. */
class DeskLoadTest {
    private final FakeShard shard = new FakeShard(3);
    private final FakeSite leader = shard.site(FakeShard.A);
    private final FakeSite follower = shard.site(FakeShard.B);
    private int instruments;
    private long sequence;

    @Test
    void aFollowerAllowsAWideEpochTimeToBeApplied() {
        startFeed(100_000);
        leader.desk.setLeastRound(50 * MS);
        tickEverything(shard.sites, 1, 50);
        long before = follower.status().relayedMarks();

        follower.applyLagNs = 40 * MS;
        tickEverything(shard.sites, 8, 25);
        shard.time.runMs(300);

        assertThat(follower.status().relayedMarks()).isEqualTo(before);
        assertThat(follower.marks.get(0).price()).isEqualTo(sequence);
    }

    @Test
    void aSlowLeaderIsNotSentTheSameTicksAgainWhileLaterRelaysReachIt() {
        startFeed(1_000);
        long before = follower.status().relayedMarks();
        // The follower sees an epoch at once, and its relays only much later.
        shard.relayDelayNs = 300 * MS;
        shard.time.every(5 * MS, () -> shard.journal("a fill"));

        for (int id = 0; id < 100; id++) {
            publish(List.of(follower), false, id, id + 1);
            shard.time.runMs(5);
        }

        assertThat(follower.status().relayedMarks() - before).isBetween(90L, 100L);
        shard.time.runMs(400);
        assertThat(leader.marks.get(99).price()).isEqualTo(sequence);
    }

    @Test
    void aWideBookIsNamedInAFewEpochs() {
        startFeed(200_000);

        assertThat(leader.unmentioned.isEmpty()).isTrue();
        assertThat(shard.epochs().stream()
                        .filter(epoch -> !epoch.mentions().isEmpty())
                        .count())
                .isLessThanOrEqualTo(6);
    }

    private void startFeed(int count) {
        instruments = count;
        IntStream.range(0, count).forEach(id -> shard.define(id, Instrument.stock("S" + id, 1), 0));
        shard.time.runMs(100);
        publish(shard.sites, true, 0, count);
        shard.time.runMs(1_000);
    }

    private void tickEverything(List<FakeSite> sites, int times, int everyMs) {
        for (int time = 0; time < times; time++) {
            publish(sites, false, 0, instruments);
            shard.time.runMs(everyMs);
        }
    }

    private void publish(List<FakeSite> sites, boolean image, int fromId, int toId) {
        sequence++;
        for (int from = fromId, part = 0; from < toId; from += FeedMessage.Ticks.MAX_SIZE, part++) {
            int to = Math.min(toId, from + FeedMessage.Ticks.MAX_SIZE);
            int[] ids = IntStream.range(from, to).toArray();
            FeedMessage.Ticks ticks = new FeedMessage.Ticks(
                    ids,
                    List.of(),
                    IntStream.of(ids).mapToLong(_ -> sequence).toArray(),
                    IntStream.of(ids).mapToLong(_ -> shard.time.nowNs).toArray());
            FeedMessage message = new FeedMessage("main", sequence, image, part, to == toId, shard.time.nowNs, ticks);
            sites.forEach(site -> assertThat(site.publish(message)).isEqualTo(FeedOutcome.ACCEPTED));
        }
    }
}
