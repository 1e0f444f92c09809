package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.node.session.FakeCluster.ADMIN;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.protocol.service.AccountAt;
import org.shortfall.protocol.service.Query;
import org.shortfall.testing.Waits;

/** A forked shard's node asks its parent about their shared past through a client, and only a1 has that history. */
@Tag("network")
class SharedPastTest extends WithCluster {
    @Test
    @ExpectedToFail(
            value = "The first node that has no such history ends the question",
            withExceptions = AssertionError.class)
    void aQuestionWaitsForTheOnlyNodeThatCanAnswerIt() {
        cluster.node("a1").stop();
        cluster.node("c1").stop();
        cluster.node("b1").lacksHistory = true;
        ShortfallClient client = cluster.open(cluster.options(ADMIN).withTimeout(Duration.ofHours(1)));

        CompletableFuture<?> answer =
                client.query(1, new Query.AsOf(List.of(new AccountAt(second, 1))), Consistency.CONFIRMED);
        Waits.await(() -> cluster.node("b1").refusals.get() > 0);
        // This reply follows the refusal, so the client has had that before a1 returns.
        client.queryNode("b1", new Query.Status()).join();
        cluster.node("a1").start();

        assertThat(answer.handle((_, failure) -> failure).join()).isNull();
    }
}
