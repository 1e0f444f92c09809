package org.shortfall.node;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.FirmOrder;
import org.shortfall.protocol.service.PropagationStatus;
import org.shortfall.protocol.service.Query;
import org.shortfall.replica.PropagationLag;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other shards what they have accepted, so that this node knows when its shard is behind. A shard that says
 * nothing is taken to have accepted nothing new.
 */
final class LagWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LagWatch.class);
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration GLANCE = Duration.ofMillis(5);

    private final ShortfallClient client;
    private final int shard;
    private final PropagationLag lag;
    private final Thread thread;

    /** What the other shards last said, by shard. */
    private final Map<Integer, PropagationStatus> heard = new ConcurrentHashMap<>();

    LagWatch(ShortfallClient client, NodeConfig node, PropagationLag lag) {
        this.client = client;
        this.lag = lag;
        shard = node.shard();
        lag.setAwaitsOtherShards(true);
        thread = Thread.ofVirtual().name(node.name() + "-lag").start(this::run);
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void run() {
        try {
            while (lag.taken(FirmOrder.DECIDING_SHARD).isEmpty()) {
                Thread.sleep(GLANCE);
            }
            ask(IntStream.rangeClosed(1, client.cluster().shardCount()).filter(other -> other != shard));
            doubtIfBehind();
            if (awaitTaken()) {
                lag.endDoubts();
            }
            lag.setAwaitsOtherShards(false);
            while (shard != FirmOrder.DECIDING_SHARD) {
                // A batch is usually taken within milliseconds, so only one that is not casts a doubt.
                if (awaitTaken()) {
                    lag.endDoubts();
                    Thread.sleep(PATIENCE);
                } else {
                    doubtIfBehind();
                }
                ask(IntStream.of(FirmOrder.DECIDING_SHARD));
            }
        } catch (InterruptedException _) {
            LOG.debug("Stopped watching the other shards");
        }
    }

    private void ask(IntStream shards) throws InterruptedException {
        CompletableFuture<?>[] replies = shards.mapToObj(other -> client.query(
                                other,
                                new Query.Propagation(lag.taken(other).orElse(Long.MAX_VALUE)),
                                Consistency.STALE_OK)
                        .thenAccept(status -> heard.put(other, status.value())))
                .toArray(CompletableFuture<?>[]::new);
        try {
            CompletableFuture.allOf(replies).get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            LOG.debug("Some shard has not said what it has accepted: {}", e.toString());
        }
    }

    private void doubtIfBehind() {
        PropagationStatus deciding = heard.get(FirmOrder.DECIDING_SHARD);
        if (deciding != null) {
            lag.doubt(deciding.awaited());
        }
    }

    /** Returns false if it has run out of patience. */
    private boolean awaitTaken() throws InterruptedException {
        long startNs = System.nanoTime();
        while (heard.entrySet().stream()
                .anyMatch(other ->
                        lag.taken(other.getKey()).orElse(0) < other.getValue().accepted())) {
            if (System.nanoTime() - startNs > PATIENCE.toNanos()) {
                return false;
            }
            Thread.sleep(GLANCE);
        }
        return true;
    }
}
