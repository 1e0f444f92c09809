package org.shortfall.replica.inputs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.shortfall.replica.inputs.Priority.BACKLOG;
import static org.shortfall.replica.inputs.Priority.LIVE;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.shortfall.protocol.InputBatch;

class FairQueueTest {
    private final FairQueue queue = new FairQueue();

    @Test
    void batchesThatAreSentAgainKeepTheirOrderAndWaitOnce() {
        add(1, LIVE, 10, 2, 3, 1, 2, 3, 4);
        assertThat(queue.sizeBytes()).isEqualTo(40);
        assertThat(take(LIVE, 4)).containsExactly(1L, 2L, 3L, 4L);
        assertThat(queue.has(LIVE)).isFalse();
    }

    @Test
    void connectionsGetEqualSharesOfBytes() {
        add(1, LIVE, 100, 1, 2, 3);
        add(2, LIVE, 30, 4, 5, 6, 7, 8);
        assertThat(take(LIVE, 6)).containsExactly(1L, 4L, 5L, 6L, 7L, 2L);
    }

    @Test
    void liveBatchesWaitBehindTheirOwnConnectionsBacklogAndNoOthers() {
        add(1, BACKLOG, 10, 1);
        add(1, LIVE, 10, 2);
        add(2, LIVE, 10, 3);
        assertThat(take(LIVE, 1)).containsExactly(3L);
        assertThat(queue.has(LIVE)).isFalse();
        assertThat(take(BACKLOG, 1)).containsExactly(1L);
        assertThat(take(LIVE, 1)).containsExactly(2L);
    }

    @Test
    void aWithdrawnLineHasNoTurnThoughAnOlderBatchOfAnotherPriorityCameLate() {
        add(1, LIVE, 10, 2);
        add(1, BACKLOG, 10, 1);
        queue.withdraw(new Withdrawal(7, 1, List.of(1L, 2L)));
        assertThat(queue.has(LIVE)).isFalse();
        assertThat(queue.has(BACKLOG)).isFalse();
    }

    private void add(long connection, Priority priority, int bytes, long... requests) {
        LongStream.of(requests)
                .mapToObj(request -> new InputBatch(7, request, ByteBuffer.allocate(bytes)))
                .forEach(batch -> queue.add(new Submission(batch, connection, priority)));
    }

    private List<Long> take(Priority priority, int count) {
        return Stream.generate(() -> queue.remove(priority).request())
                .limit(count)
                .toList();
    }
}
