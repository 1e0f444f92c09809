package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.node.session.FakeCluster.assertFails;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException.Reason;
import org.shortfall.protocol.service.Query;
import org.shortfall.testing.Waits;

@Tag("network")
class HeavyQueryTest extends WithCluster {
    @Test
    void oneIsNotCarriedFromANodeThatStopsUnderItButAListIs() {
        ShortfallClient client = cluster.roamingFromHomeAlone();
        client.read(first).join();
        FakeNode home = cluster.node("a1");
        home.holding = true;
        CompletableFuture<?> export = client.query(1, new Query.Export(), Consistency.SESSION);
        CompletableFuture<?> list = client.query(1, new Query.Shortfalls(10), Consistency.SESSION);
        Waits.await(() -> home.heldReplies.size() == 2);
        // The node answers some pings first, which shows that it has read the calls.
        int pings = home.pings.get();
        Waits.await(() -> home.pings.get() > pings + 1);
        home.holding = false;
        client.read(first).join();
        cluster.node("b1").start();

        home.freeze();
        list.join();
        assertThat(export).isNotDone();
        home.stop();
        assertFails(export, Reason.UNAVAILABLE, "no other node was asked");
    }

    @Test
    void aQueueOfThemLeavesRoomForAList() {
        ShortfallClient client = cluster.pinned();
        FakeNode home = cluster.node("a1");
        home.holding = true;
        for (int call = 0; call < Calls.MAX_QUERIES; call++) {
            var _ = client.query(1, new Query.Export(), Consistency.SESSION);
        }
        Waits.await(() -> home.heldReplies.size() == Calls.MAX_QUERIES);
        home.holding = false;
        assertThat(client.query(1, new Query.Shortfalls(10), Consistency.SESSION))
                .succeedsWithin(FakeCluster.PATIENCE);
    }
}
