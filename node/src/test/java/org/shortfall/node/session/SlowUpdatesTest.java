package org.shortfall.node.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.testing.Waits.await;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.client.StreamCursor;
import org.shortfall.model.LazyList;
import org.shortfall.model.Tag;
import org.shortfall.protocol.service.StreamSink;

@org.junit.jupiter.api.Tag("network")
class SlowUpdatesTest extends WithCluster {
    private static final Duration WORK = Duration.ofMillis(100);

    @Test
    void aSubscriberIsBusyWhileAListIsSearchedAndForSevenTimesAsLong() throws Exception {
        ShortfallClient client = cluster.pinned();
        client.subscribe(StreamCursor.start(client.cluster()), Consistency.SESSION, new BigDecimal("0.1"), _ -> {});
        StreamSink sink = cluster.node("a1").followers.take().sink();
        assertThat(sink.isBusyWithShortfalls()).isFalse();
        Tag tag = new Tag(1, 1, 1);
        CompletableFuture<Boolean> built = new CompletableFuture<>();

        sink.onShortfalls(
                tag,
                new LazyList<>(1, () -> {
                    built.join();
                    return List.of(FakeShard.answer(first, -1, tag));
                }),
                System.nanoTime());
        Thread.sleep(WORK);
        boolean wasBusy = sink.isBusyWithShortfalls();
        long builtNs = System.nanoTime();
        built.complete(true);
        await(() -> !sink.isBusyWithShortfalls());

        assertThat(wasBusy).isTrue();
        assertThat(Duration.ofNanos(System.nanoTime() - builtNs)).isGreaterThanOrEqualTo(WORK.multipliedBy(7));
    }
}
