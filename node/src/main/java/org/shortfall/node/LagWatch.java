package org.shortfall.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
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
 * Asks the other shards what they have accepted, so that this node knows when its shard is behind. A shard that falls
 * silent is taken to have accepted nothing new. But a node that has been away itself assumes nothing until shard 1 has answered.
 */
final class LagWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LagWatch.class);
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration RETRY = Duration.ofMillis(100);
    private static final Duration GLANCE = Duration.ofMillis(5);

    /** A round takes three seconds at most, so after one this long the process must have stood still. */
    private static final Duration AWAY = PATIENCE.multipliedBy(5);

    private final ShortfallClient client;
    private final int shard;
    private final PropagationLag lag;
    private final Thread thread;
    private final Semaphore returned = new Semaphore(0);

    /** What the other shards last said, by shard. */
    private final Map<Integer, PropagationStatus> heard = new ConcurrentHashMap<>();

    LagWatch(ShortfallClient client, NodeConfig node, PropagationLag lag) {
        this.client = client;
        this.lag = lag;
        shard = node.shard();
        lag.setAwaitsOtherShards(true);
        lag.whenBack(returned::release);
        lag.setMayLackAnything(shard != FirmOrder.DECIDING_SHARD);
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
            askOtherShards();
            doubtWhatIsLacked();
            awaitTaken();
            doubtWhatIsLacked();
            lag.setAwaitsOtherShards(false);
            while (true) {
                long startNs = System.nanoTime();
                // A batch is usually taken within milliseconds, so only one that is not casts a doubt.
                boolean isUpToDate = awaitTaken();
                doubtWhatIsLacked();
                if (isUpToDate) {
                    var _ = returned.tryAcquire((isUnheard() ? RETRY : PATIENCE).toMillis(), TimeUnit.MILLISECONDS);
                }
                askOtherShards();
                if (System.nanoTime() - startNs > AWAY.toNanos() && shard != FirmOrder.DECIDING_SHARD) {
                    heard.remove(FirmOrder.DECIDING_SHARD);
                    lag.setMayLackAnything(true);
                    askOtherShards();
                }
            }
        } catch (InterruptedException _) {
            LOG.debug("Stopped watching the other shards");
        }
    }

    private void askOtherShards() throws InterruptedException {
        returned.drainPermits();
        Runnable asked = lag.beginAsking();
        CompletableFuture<?>[] replies = IntStream.rangeClosed(
                        1, client.cluster().shardCount())
                .filter(other -> other != shard)
                .mapToObj(other -> client.query(
                                other,
                                new Query.Propagation(takenFrom(other).orElse(Long.MAX_VALUE)),
                                Consistency.STALE_OK)
                        .thenAccept(status -> heard.put(other, status.value())))
                .toArray(CompletableFuture<?>[]::new);
        try {
            CompletableFuture.allOf(replies).get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            LOG.debug("Some shard has not said what it has accepted: {}", e.toString());
        }
        if (ahead().stream().anyMatch(PropagationStatus::awaitsRevocation)) {
            lag.setLacksRevocation(true);
        }
        asked.run();
    }

    private void doubtWhatIsLacked() {
        boolean isUnheard = isUnheard();
        List<PropagationStatus> ahead = ahead();
        lag.doubt(ahead.stream().flatMap(status -> status.awaited().stream()).toList());
        lag.setLacksRevocation(ahead.stream().anyMatch(PropagationStatus::awaitsRevocation));
        lag.setLacksMarginRules(ahead.stream().anyMatch(PropagationStatus::awaitsMarginRules));
        lag.setMayLackAnything(isUnheard);
    }

    private OptionalLong takenFrom(int other) {
        PropagationStatus status = heard.get(other);
        return status == null ? lag.taken(other) : lag.taken(other, status.accepted());
    }

    private boolean isUnheard() {
        return shard != FirmOrder.DECIDING_SHARD && !heard.containsKey(FirmOrder.DECIDING_SHARD);
    }

    /** What was said by the shards that have accepted more than this one has taken. */
    private List<PropagationStatus> ahead() {
        return heard.entrySet().stream()
                .filter(other ->
                        takenFrom(other.getKey()).orElse(0) < other.getValue().accepted())
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Returns false if it has run out of patience. */
    private boolean awaitTaken() throws InterruptedException {
        long startNs = System.nanoTime();
        while (!ahead().isEmpty()) {
            if (System.nanoTime() - startNs > PATIENCE.toNanos()) {
                return false;
            }
            Thread.sleep(GLANCE);
        }
        return true;
    }
}
