package org.shortfall.node;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.model.Clock;
import org.shortfall.model.FirmOrder;
import org.shortfall.protocol.service.PropagationStatus;
import org.shortfall.protocol.service.Query;
import org.shortfall.replica.PropagationLag;

/**
 * While shard 1's notice is open, keeps proving that this node knows of all that shard 1 has accepted. Only an answer that shard 1's
 * leader has confirmed counts, as a node that is cut off from its peers can't speak for them. Safe on any thread.
 */
final class DecidingShardWatch {
    private static final Duration BETWEEN_QUESTIONS = Duration.ofMillis(400);

    /** A batch is usually taken within milliseconds, so only one that is not casts a doubt. */
    private static final Duration TIME_TO_TAKE = Duration.ofSeconds(1);

    private record Reply(long askedNs, PropagationStatus status) {}

    private final ShortfallClient client;
    private final PropagationLag lag;
    private final Consumer<PropagationStatus> doubt;
    private final Clock clock;
    private final Queue<Reply> untaken = new ArrayDeque<>();
    private CompletableFuture<?> question = CompletableFuture.completedFuture(true);
    private long askedNs;
    private long acceptedThere;

    /** @param doubt flags the answers that the overdue batches may change, before it returns */
    DecidingShardWatch(ShortfallClient client, PropagationLag lag, Consumer<PropagationStatus> doubt, Clock clock) {
        this.client = client;
        this.lag = lag;
        this.doubt = doubt;
        this.clock = clock;
        askedNs = clock.monotonicNs() - BETWEEN_QUESTIONS.toNanos();
        lag.watchDecidingShard();
    }

    /** Call several times a second. The result completes once the latest question has been acted on, or has failed. */
    synchronized CompletableFuture<?> review() {
        long nowNs = clock.monotonicNs();
        if (lag.isNoticeClosed(nowNs)) {
            untaken.clear();
            lag.onDecidingShardHeard(nowNs);
            return CompletableFuture.completedFuture(true);
        }
        settle();
        if (question.isDone() && nowNs - askedNs >= BETWEEN_QUESTIONS.toNanos()) {
            lag.taken(FirmOrder.DECIDING_SHARD, acceptedThere).ifPresent(taken -> ask(taken, nowNs));
        }
        return question;
    }

    private void ask(long taken, long nowNs) {
        askedNs = nowNs;
        question = client.query(FirmOrder.DECIDING_SHARD, new Query.Propagation(taken), Consistency.CONFIRMED)
                .thenAccept(seen -> onReply(new Reply(nowNs, seen.value())));
    }

    private synchronized void onReply(Reply reply) {
        acceptedThere = reply.status.accepted();
        untaken.add(reply);
        settle();
    }

    private void settle() {
        for (Reply oldest; (oldest = untaken.peek()) != null; untaken.remove()) {
            long accepted = oldest.status.accepted();
            if (lag.taken(FirmOrder.DECIDING_SHARD, accepted).orElse(0) < accepted) {
                if (clock.monotonicNs() - oldest.askedNs < TIME_TO_TAKE.toNanos()) {
                    return;
                }
                doubt.accept(oldest.status);
            }
            lag.onDecidingShardHeard(oldest.askedNs);
        }
    }
}
