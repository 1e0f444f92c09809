package org.shortfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.shortfall.protocol.Records;

class InputQueueTest {
    private static final long MS = 1_000_000;

    private final InputQueue queue = new InputQueue(0);
    private final Queue<Call> sent = new ArrayDeque<>();

    @ParameterizedTest
    @ValueSource(ints = {100, 1000})
    void whatIsInFlightIsAboutASeventhOfASecondOfTheShardsWork(int answeredPerMs) {
        for (long ms = 1; ms <= 400; ms++) {
            offer(2 * answeredPerMs);
            for (int i = 0; i < answeredPerMs; i++) {
                Call answered = sent.remove();
                queue.onEnded(answered);
                queue.onAnswered(answered, ms * MS);
            }
        }
        assertThat(sent.size() / answeredPerMs).isBetween(130, 150);
    }

    @Test
    void aCallThatIsOverdueIsLetOutToEnd() {
        offer(InputQueue.LEAST_IN_FLIGHT + 1);
        assertThat(queue.release(0)).isNull();
        assertThat(queue.release(1)).isNotNull();
    }

    private void offer(int count) {
        for (int i = 0; i < count; i++) {
            queue.add(new BodyCall(new Records(0, List.of()), Gathered.into(new CompletableFuture<>())));
        }
        for (Call call; (call = queue.release(0)) != null; ) {
            sent.add(call);
        }
    }
}
