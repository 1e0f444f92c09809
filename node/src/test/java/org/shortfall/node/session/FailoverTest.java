package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.node.session.FakeCluster.ADMIN;
import static org.shortfall.node.session.FakeCluster.assertFails;
import static org.shortfall.node.session.FakeCluster.fill;
import static org.shortfall.testing.Waits.await;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.shortfall.client.Ack;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException.Reason;
import org.shortfall.model.Account;
import org.shortfall.model.Fill;
import org.shortfall.model.Method;
import org.shortfall.model.Outcome;

@Tag("network")
class FailoverTest extends WithCluster {
    @Test
    void aSilentHomeIsLeftWithNothingLostDoubledOrReorderedAndIsReturnedTo() {
        ShortfallClient client = cluster.roaming();
        FakeNode home = cluster.node("a1");
        List<Fill> fills =
                LongStream.range(0, 3000).mapToObj(i -> fill(2 * i, first, 1)).toList();
        List<CompletableFuture<Ack>> acks = new ArrayList<>();
        for (Fill fill : fills) {
            acks.add(client.submit(fill));
            if (acks.size() == 1000) {
                acks.get(500).join();
                home.freeze();
            }
        }
        acks.forEach(CompletableFuture::join);
        assertThat(cluster.shard(1).saved()).isEqualTo(fills);

        home.wake();
        await(() -> client.read(first).join().isPresent() && !home.gates.isEmpty());
        assertThat(cluster.shard(1).saved()).isEqualTo(fills);
    }

    @Test
    void aRecordKeepsItsRequestIdWhenItIsSentElsewhere() throws Exception {
        cluster.node("b1").stop();
        cluster.node("c1").stop();
        cluster.node("a1").holding = true;
        Account account = Account.complete(first, Method.RULES, BigDecimal.ONE);
        CompletableFuture<Ack> ack = cluster.roaming().submit(account);
        // The first reply gives the stamp.
        cluster.node("a1").heldReplies.take().run();
        cluster.node("a1").heldReplies.take();
        cluster.node("a1").stop();
        cluster.node("b1").start();

        assertThat(ack.join().outcome()).isEqualTo(Outcome.DUPLICATE);
        assertThat(cluster.shard(1).saved()).containsExactly(account);
    }

    @Test
    void aNodeThatSaysItIsNotServingIsLeft() {
        ShortfallClient client = cluster.roaming();
        client.submit(fill(1, first, 1)).join();
        cluster.node("a1").holding = true;
        cluster.node("a1").serving = false;
        assertThat(client.submit(fill(2, first, 1)).join().token().position(1)).isGreaterThan(1);
    }

    @Test
    void aDeclinedCallGoesToAnotherSite() {
        cluster.node("a1").declining = true;
        cluster.node("b1").declining = true;
        cluster.roaming().submit(fill(1, first, 1)).join();
        assertThat(cluster.node("c1").inputsTaken).hasValue(1);
    }

    @Test
    void aPinnedClientStaysAndSaysThatTheOutcomeIsUnknown() {
        cluster.node("a1").declining = true;
        ShortfallClient client =
                cluster.open(cluster.options(ADMIN).pinnedToSite().withTimeout(Duration.ofMillis(500)));
        assertFails(client.submit(fill(1, first, 1)), Reason.UNAVAILABLE, "the outcome is unknown");
        assertThat(cluster.shard(1).saved()).isEmpty();
    }

    @Test
    void callsRestWhileNoNodeServesAndResumeWhenOneDoes() {
        FakeNode home = cluster.node("a1");
        home.serving = false;
        home.declining = true;
        long startNs = System.nanoTime();
        CompletableFuture<Ack> ack = cluster.pinned().submit(fill(1, first, 1));
        await(() -> home.declines.get() >= 2);
        assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThan(Duration.ofMillis(500));

        home.declining = false;
        home.serving = true;
        assertThat(ack.join().outcome()).isEqualTo(Outcome.SAVED);
    }

    @Test
    void aNewConnectionIsToldTheNamesAgain() {
        ShortfallClient client = cluster.pinned();
        client.submit(fill(0, first, 1)).join();
        cluster.node("a1").stop();
        CompletableFuture<Ack> ack = client.submit(fill(7, first, 1));
        cluster.node("a1").start();
        ack.join();
        assertThat(cluster.shard(1).saved()).containsExactly(fill(0, first, 1), fill(7, first, 1));
    }
}
