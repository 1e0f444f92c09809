package org.shortfall.prices;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.shortfall.model.Instrument;
import org.shortfall.protocol.FeedMessage;
import org.shortfall.protocol.FeedMessage.Ticks;
import org.shortfall.protocol.FeedOutcome;

/** The ledger takes the date from a price that had none, once the instrument's feed has named it. */
class UndatedMarkTest {
    @Test
    void theFeedIsAskedForTheTickThatLostToIt() {
        FakeShard shard = new FakeShard(3);
        Instrument terms = FakeFeed.stock("ELM", "main");
        shard.define(0, terms, 0);
        shard.time.runMs(50);
        FakeSite leader = shard.site(FakeShard.A);
        long loadedNs = shard.time.nowNs;
        Ticks earlier =
                new Ticks(new int[] {0}, List.of(), new long[] {70}, new long[] {loadedNs - 600 * Durations.SECOND});
        leader.desk.listed(0, terms, 0, 100, loadedNs);
        leader.publish(new FeedMessage("main", 1, true, 0, true, loadedNs, earlier));
        shard.time.runMs(50);
        assertThat(shard.epochs()).allMatch(epoch -> epoch.marks().size() == 0);

        leader.desk.listed(0, terms, 0, 100, 0);

        assertThat(leader.publish(new FeedMessage("main", 2, false, 0, true, shard.time.nowNs, earlier))
                        .status())
                .isEqualTo(FeedOutcome.Status.GAP);
        leader.publish(new FeedMessage("main", 3, true, 0, true, shard.time.nowNs, earlier));
        shard.time.runMs(50);
        assertThat(leader.marks.get(0).price()).isEqualTo(70);
    }
}
