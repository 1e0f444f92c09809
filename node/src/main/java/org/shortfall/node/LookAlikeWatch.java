package org.shortfall.node;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShardSender;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.backoffice.flags.LookAlikes;
import org.shortfall.protocol.WaitingAccounts;
import org.shortfall.protocol.service.Query;
import org.shortfall.replica.Replica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** While this node leads, brings its shard's {@link LookAlikes} the names that wait in each other shard. */
final class LookAlikeWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LookAlikeWatch.class);
    private static final Duration PACE = Duration.ofMillis(500);

    /** A ledger that has been replaced never answers. */
    private static final long LEDGER_PATIENCE_S = 5;

    private final ShardSender sender;
    private final Replica replica;
    private final int shard;
    private final List<Thread> threads;

    LookAlikeWatch(ShardSender sender, NodeConfig node, Replica replica) {
        this.sender = sender;
        this.replica = replica;
        shard = node.shard();
        threads = IntStream.rangeClosed(1, sender.client().cluster().shardCount())
                .filter(other -> other != shard)
                .mapToObj(other ->
                        Thread.ofVirtual().name(node.name() + "-names-" + other).start(() -> watch(other)))
                .toList();
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }

    private void watch(int other) {
        try {
            while (true) {
                Thread.sleep(PACE);
                Ledger ledger = replica.ledgerIfLeading();
                try {
                    if (ledger != null) {
                        compare(other, ledger);
                    }
                } catch (ExecutionException | TimeoutException e) {
                    LOG.debug("Could not learn which names wait in shard {}", other, e);
                }
            }
        } catch (InterruptedException _) {
            LOG.debug("Stopped asking shard {} for names", other);
        }
    }

    private void compare(int other, Ledger ledger) throws InterruptedException, ExecutionException, TimeoutException {
        WaitingAccounts list = sender.client()
                .query(other, new Query.Undefined(), Consistency.CONFIRMED)
                .get()
                .value();
        CompletableFuture<Optional<WaitingAccounts>> found = new CompletableFuture<>();
        ledger.withLookAlikes(alikes -> found.complete(alikes.newsIn(list)));
        Optional<WaitingAccounts> news = found.get(LEDGER_PATIENCE_S, TimeUnit.SECONDS);
        if (news.isPresent()) {
            var _ = sender.send(shard, news.get()).get();
        }
    }
}
