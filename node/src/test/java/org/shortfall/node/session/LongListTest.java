package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.client.ShortfallException.Reason.UNAVAILABLE;
import static org.shortfall.node.session.FakeCluster.ADMIN;
import static org.shortfall.node.session.FakeCluster.assertFails;
import static org.shortfall.node.session.FakeCluster.fill;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.shortfall.client.Ack;
import org.shortfall.client.ShortfallClient;
import org.shortfall.protocol.wire.Wire;

/** A list's timeout counts from when it last advanced. */
@Tag("network")
class LongListTest extends WithCluster {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);
    private static final Duration PER_BATCH = Duration.ofMillis(200);
    private static final int ROWS = 50 * Wire.MAX_POSTINGS;

    private ShortfallClient client;
    private FakeNode node;
    private CompletableFuture<List<Ack>> list;

    @BeforeEach
    void sendAListToASlowNode() {
        cluster.pinned().submit(fill(ROWS + 1, first, 1)).join();
        client = cluster.open(cluster.options(ADMIN).pinnedToSite().withTimeout(TIMEOUT));
        node = cluster.node("a1");
        node.holding = true;
        list = client.submitAll(
                IntStream.range(0, ROWS).mapToObj(row -> fill(row, first, 1)).toList());
    }

    @Test
    void aListThatAdvancesOutlastsTheTimeout() throws Exception {
        answerSlowlyUntil(list);
        assertThat(list.join()).hasSize(ROWS);
    }

    @Test
    void aListThatStopsAdvancingFails() throws Exception {
        node.heldReplies.take().run();
        assertFails(list, UNAVAILABLE, "did not answer within 4000 ms");
    }

    @Test
    void aCallBehindItStillEndsInTime() throws Exception {
        node.heldReplies.take().run();
        Thread.sleep(TIMEOUT.dividedBy(4));
        CompletableFuture<Ack> behind = client.submit(fill(ROWS, first, 1));

        answerSlowlyUntil(behind);

        assertFails(behind, UNAVAILABLE, "did not answer within 4000 ms");
        assertThat(node.inputsTaken).hasValueLessThan(ROWS);
        assertThat(list).isNotDone();
    }

    @Test
    void anotherLongListWaitsItsTurn() throws Exception {
        CompletableFuture<List<Ack>> behind = client.submitAll(IntStream.range(0, 9000)
                .mapToObj(row -> fill(2 * ROWS + row, first, 1))
                .toList());

        answerSlowlyUntil(behind);

        assertThat(behind.join()).hasSize(9000);
    }

    @Test
    void aLongListBehindOneThatHasStoppedFails() throws Exception {
        CompletableFuture<List<Ack>> behind = client.submitAll(IntStream.range(0, 9000)
                .mapToObj(row -> fill(2 * ROWS + row, first, 1))
                .toList());
        node.heldReplies.take().run();

        assertFails(behind, UNAVAILABLE, "did not answer within 4000 ms");
    }

    private void answerSlowlyUntil(CompletableFuture<?> end) throws InterruptedException {
        while (!end.isDone()) {
            Runnable reply = node.heldReplies.poll(PER_BATCH.toMillis(), TimeUnit.MILLISECONDS);
            if (reply != null) {
                Thread.sleep(PER_BATCH);
                reply.run();
            }
        }
    }
}
