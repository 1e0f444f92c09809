package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.shortfall.node.session.FakeCluster.assertFails;
import static org.shortfall.testing.Waits.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.shortfall.client.FeedPublisher;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.ShortfallException.Reason;
import org.shortfall.model.Clock;
import org.shortfall.model.Fill;
import org.shortfall.model.Input;
import org.shortfall.model.Instrument;
import org.shortfall.model.Tick;
import org.shortfall.protocol.FeedOutcome;
import org.shortfall.protocol.service.Query;

@Tag("network")
class FeedTest extends WithCluster {
    private static final int INSTRUMENTS = 50_000;

    private final Map<String, Long> prices = new HashMap<>();
    private long timeNs;

    @Test
    void aWatermarkArrivesOnlyWithEveryTickThatItCovers() {
        FeedPublisher feed = cluster.roaming().feed("main");
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 5; round++) {
            random.ints(INSTRUMENTS, 0, INSTRUMENTS).forEach(instrument -> tick(feed, instrument));
            assertComplete(feed, "a1", "a2");
        }
        assertThat(cluster.node("a1").images).hasValue(1);
        assertThat(cluster.node("b1").marks).isEmpty();
    }

    @Test
    void noTickOrFillReachesAnotherInstrumentWhileTheClientKeepsRenumberingThem() {
        ShortfallClient client = cluster.pinned();
        FeedPublisher feed = client.feed("main");
        SplittableRandom random = new SplittableRandom(1);
        List<Input> sent = new ArrayList<>();
        cluster.shard(2).keepsForgetting = true;
        for (int round = 0; round < 30; round++) {
            // The node's replies are held over several heartbeats, and a stamp holds back the fills that follow it.
            cluster.node("a1").holding = round % 3 == 0;
            List<Input> inputs = new ArrayList<>();
            for (int i = 0; i < 20; i++) {
                inputs.add(new Fill("venue", 100L * round + i, first, "", "I" + random.nextInt(50), 1, 1, 1));
            }
            var _ = client.submit(Instrument.stock("S" + round, 1));
            var acks = client.submitAll(inputs);
            int told = cluster.shard(2).generation.get();
            await(() -> cluster.shard(2).generation.get() > told + 5);
            cluster.node("a1").holding = false;
            await(() -> {
                Optional.ofNullable(cluster.node("a1").heldReplies.poll()).ifPresent(Runnable::run);
                return acks.isDone();
            });
            sent.addAll(inputs);
            random.ints(20, 0, 50).forEach(instrument -> tick(feed, instrument));
            assertComplete(feed, "a1", "a2");
        }
        assertThat(cluster.shard(1).saved()).filteredOn(Fill.class::isInstance).isEqualTo(sent);
    }

    @Test
    void aRestartOrAGapBringsAnImageToThatNodeAlone() {
        FeedPublisher feed = cluster.roaming().feed("main");
        IntStream.range(0, INSTRUMENTS).forEach(instrument -> tick(feed, instrument));
        assertComplete(feed, "a1", "a2");

        cluster.node("a1").stop();
        tick(feed, 7);
        assertComplete(feed, "a2");
        await(() -> feed.problem().isPresent());
        cluster.node("a1").start();
        assertComplete(feed, "a1", "a2");

        cluster.node("a1").losePrices();
        assertComplete(feed, "a1", "a2");
        assertThat(cluster.node("a1").images).hasValue(3);
        assertThat(cluster.node("a2").images).hasValue(1);
        await(() -> feed.problem().isEmpty());
    }

    @Test
    void aLateTickLosesAndAFutureOneIsRefused() {
        FeedPublisher feed = cluster.roaming().feed("main");
        tick(feed, 1);
        feed.tick("I1", 999, timeNs - 1);
        long tomorrowNs = Clock.SYSTEM.wallNs() + Duration.ofDays(1).toNanos();
        assertThatThrownBy(() -> feed.tick("I1", 999, tomorrowNs)).hasMessageContaining("in the future");
        assertComplete(feed, "a1");
    }

    @Test
    void aRawMessageReportsAGapAtAnyShard() {
        ShortfallClient client = cluster.roaming();
        List<Tick> image = IntStream.range(0, 10_000)
                .mapToObj(i -> new Tick("I" + i, i, 1))
                .toList();
        assertThat(client.publish("main", 5, true, 1, image).join()).isEqualTo(FeedOutcome.ACCEPTED);
        await(() -> cluster.node("a2").watermarkNs == 1);
        assertThat(cluster.node("a2").marks).hasSize(10_000);
        assertThat(client.publish("main", 6, false, 2, List.of()).join()).isEqualTo(FeedOutcome.ACCEPTED);

        await(() -> cluster.node("a2").watermarkNs == 2);
        cluster.node("a2").losePrices();
        assertThat(onHearingFrom("a2", client, () -> client.publish("main", 7, false, 3, List.of()))
                        .status())
                .isEqualTo(FeedOutcome.Status.GAP);
        cluster.node("a2").stop();
        assertFails(client.queryNode("a2", new Query.Shortfalls(1)), Reason.UNAVAILABLE, "a2");
        assertFails(client.publish("main", 8, true, 4, image), Reason.UNAVAILABLE, "a2");

        await(() -> cluster.node("a1").watermarkNs == 4);
        cluster.node("a1").losePrices();
        assertThat(client.publish("main", 9, false, 5, List.of()).join().status())
                .isEqualTo(FeedOutcome.Status.GAP);
    }

    @Test
    void aMessageThatIsRefusedDoesNotReachAFrozenNode() {
        ShortfallClient client = cluster.roaming();
        assertThat(client.publish("main", 1, true, 1, List.of(new Tick("ELM", 70, 1)))
                        .join())
                .isEqualTo(FeedOutcome.ACCEPTED);
        cluster.node("a2").freeze();
        long[] sequence = {1};
        // An outcome comes only once the client has ceased to wait for that node.
        await(() -> client.publish("main", ++sequence[0], false, 1, List.of())
                .completeOnTimeout(FeedOutcome.gap("no outcome"), 100, TimeUnit.MILLISECONDS)
                .join()
                .equals(FeedOutcome.ACCEPTED));

        cluster.node("a1").refusesTicks = true;
        FeedOutcome outcome = onHearingFrom(
                "a1", client, () -> client.publish("main", ++sequence[0], false, 2, List.of(new Tick("ELM", 90, 2))));
        assertThat(outcome.status()).isEqualTo(FeedOutcome.Status.REFUSED);
        cluster.node("a1").refusesTicks = false;
        cluster.node("a2").wake();
        await(() -> {
            var _ = client.publish("main", ++sequence[0], true, 3, List.of());
            return cluster.node("a2").watermarkNs == 3;
        });
        assertThat(cluster.node("a2").marks).containsEntry("ELM", 70L);
    }

    /** An outcome waits only for the nodes that the client has lately heard from, so this publishes as the client handles a reply. */
    private FeedOutcome onHearingFrom(
            String name, ShortfallClient client, Supplier<CompletableFuture<FeedOutcome>> publish) {
        FakeNode node = cluster.node(name);
        node.holding = true;
        CompletableFuture<FeedOutcome> outcome =
                client.queryNode(name, new Query.Shortfalls(1)).thenCompose(_ -> publish.get());
        await(() -> !node.heldReplies.isEmpty());
        node.holding = false;
        node.heldReplies.remove().run();
        return outcome.join();
    }

    private void tick(FeedPublisher feed, int instrument) {
        timeNs++;
        prices.put("I" + instrument, timeNs);
        feed.tick("I" + instrument, timeNs, timeNs);
    }

    private void assertComplete(FeedPublisher feed, String... nodes) {
        feed.completeTo(++timeNs);
        for (String node : nodes) {
            await(() -> cluster.node(node).watermarkNs == timeNs);
            assertThat(cluster.node(node).marks).isEqualTo(prices);
        }
    }
}
