package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.node.session.FakeCluster.ADMIN;
import static org.shortfall.node.session.FakeCluster.fill;
import static org.shortfall.testing.Waits.await;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.client.Ack;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException;
import org.shortfall.model.Account;
import org.shortfall.model.FillBust;
import org.shortfall.model.Instrument;
import org.shortfall.model.Method;

@Tag("network")
class HeldInputsTest extends WithCluster {
    @Test
    void bustsForASilentShardDoNotEachTakeATimeoutInTurn() {
        ShortfallClient client =
                cluster.open(cluster.options(ADMIN).pinnedToSite().withTimeout(Duration.ofSeconds(3)));
        cluster.node("a2").holding = true;
        List<CompletableFuture<Ack>> busts = new ArrayList<>();
        for (int number = 1; number <= 4; number++) {
            busts.add(client.submit(new FillBust("busts", number, fill(number, second, 1))));
            var _ = client.submit(Account.complete(second, Method.RULES, BigDecimal.ONE));
        }
        var _ = client.submit(fill(5, first, 1));

        assertThat(busts.getLast().handle((_, failure) -> failure).join())
                .matches(failure -> ShortfallException.is(ShortfallException.Reason.UNAVAILABLE, failure))
                .hasMessageContaining("was not sent");
        await(() -> cluster.shard(1).saved().contains(fill(5, first, 1)));
    }

    /** The other thread's fill is sent later on the same link, so its acknowledgement shows that the first was held. */
    @Test
    @ExpectedToFail(
            value = "A thread's inputs all wait behind a firm-wide one that waits for its bust",
            withExceptions = AssertionError.class)
    void aBustForASilentShardAndAFirmWideInputHoldUpNoFillForAnother() {
        ShortfallClient client =
                cluster.open(cluster.options(ADMIN).pinnedToSite().withTimeout(Duration.ofHours(1)));
        cluster.node("a2").holding = true;
        var _ = client.submit(new FillBust("busts", 1, fill(1, second, 1)));
        var _ = client.submit(Instrument.stock("UNRELATED", 1));
        var _ = client.submit(fill(2, first, 1));

        CompletableFuture.runAsync(() -> client.submit(fill(3, first, 1)).join(), Thread::startVirtualThread)
                .join();

        assertThat(cluster.shard(1).saved()).contains(fill(2, first, 1));
    }
}
