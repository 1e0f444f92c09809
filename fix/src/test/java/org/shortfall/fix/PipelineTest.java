package org.shortfall.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.shortfall.client.ShortfallException;
import org.shortfall.testing.Waits;

@Timeout(60)
@Tag("network")
class PipelineTest {
    private record Call(List<Pipeline.Step> steps, CompletableFuture<Runnable> outcome) {}

    private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
    private final List<String> done = new CopyOnWriteArrayList<>();

    private CompletableFuture<Runnable> call(List<Pipeline.Step> steps) {
        Call call = new Call(steps, new CompletableFuture<>());
        calls.add(call);
        return call.outcome;
    }

    @Test
    void nothingPassesAnUnsavedMessage() throws Exception {
        try (Pipeline pipeline = new Pipeline("test", this::call, Scheduler.SYSTEM)) {
            Pipeline.Step message = new Pipeline.Book(new FixEnvelope("", "8", 2));
            pipeline.add(message);
            Call first = calls.take();
            pipeline.add(new Pipeline.Then(() -> done.add("bookmark")));
            calls.take().outcome.complete(() -> done.add("second"));
            first.outcome.completeExceptionally(new ShortfallException(ShortfallException.Reason.UNAVAILABLE, "no"));
            Call again = calls.take();
            assertThat(again.steps).containsExactly(message);
            assertThat(done).isEmpty();
            assertThat(pipeline.stalledFor()).isPositive();

            again.outcome.complete(() -> done.add("first"));
            Waits.await(() -> pipeline.stalledFor().equals(Duration.ZERO));
            assertThat(done).containsExactly("first", "second", "bookmark");
        }
    }

    @Test
    void batchesThatAShardLeavesUnansweredHoldUpNoLaterOnes() throws Exception {
        try (Pipeline pipeline = new Pipeline("test", this::call, Scheduler.SYSTEM)) {
            for (int number = 1; number < 300; number++) {
                Pipeline.Step message = new Pipeline.Book(new FixEnvelope("", "8", number));
                pipeline.add(message);
                assertThat(calls.take().steps).containsExactly(message);
            }
        }
    }

    @Test
    void noBatchIsReadBeforeOneWhoseLookUpFailed() throws Exception {
        BlockingQueue<Pipeline.Step> read = new LinkedBlockingQueue<>();
        AtomicBoolean isCutOff = new AtomicBoolean(true);
        Pipeline.Saver saver = steps -> {
            read.addAll(steps);
            if (isCutOff.get()) {
                throw new CompletionException(new ShortfallException(ShortfallException.Reason.UNAVAILABLE, "no"));
            }
            return CompletableFuture.completedFuture(() -> {});
        };
        try (Pipeline pipeline = new Pipeline("test", saver, Scheduler.SYSTEM)) {
            Pipeline.Step trade = new Pipeline.Book(new FixEnvelope("", "8", 2));
            Pipeline.Step bust = new Pipeline.Book(new FixEnvelope("", "8", 3));
            pipeline.add(trade);
            assertThat(read.take()).isEqualTo(trade);
            pipeline.add(bust);
            assertThat(List.of(read.take(), read.take())).containsOnly(trade);
            isCutOff.set(false);
            Waits.await(() -> read.contains(bust));
        }
    }

    @Test
    void failedBatchesGoAgainTogether() throws Exception {
        try (Pipeline pipeline = new Pipeline("test", this::call, Scheduler.SYSTEM)) {
            List<Call> failing = new ArrayList<>();
            for (int number = 1; number <= 4; number++) {
                pipeline.add(new Pipeline.Book(new FixEnvelope("", "8", number)));
                failing.add(calls.take());
            }
            failing.subList(0, 3)
                    .reversed()
                    .forEach(call -> call.outcome.completeExceptionally(new IllegalStateException("full")));
            assertThat(calls.take().steps).hasSize(3);
        }
    }

    @Test
    void anExceptionStopsNoThread() throws Exception {
        AtomicBoolean thrown = new AtomicBoolean();
        Pipeline.Saver saver = _ -> {
            if (!thrown.getAndSet(true)) {
                throw new IllegalStateException("in sending");
            }
            return CompletableFuture.completedFuture(() -> {
                throw new IllegalStateException("in answering");
            });
        };
        try (Pipeline pipeline = new Pipeline("test", saver, Scheduler.SYSTEM)) {
            pipeline.add(new Pipeline.Then(() -> done.add("bookmark")));
            Waits.await(() -> !done.isEmpty());
            assertThat(pipeline.isStopped()).isFalse();
        }
    }
}
