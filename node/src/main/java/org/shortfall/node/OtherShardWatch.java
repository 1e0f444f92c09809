package org.shortfall.node;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.shortfall.client.Consistency;
import org.shortfall.client.ShardSender;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.ledger.Ledger;
import org.shortfall.ledger.backoffice.flags.LookAlikes;
import org.shortfall.ledger.backoffice.flags.ReportsWithNoAccount;
import org.shortfall.model.RuleChange;
import org.shortfall.protocol.ClosedReports;
import org.shortfall.protocol.WaitingAccounts;
import org.shortfall.protocol.service.Query;
import org.shortfall.replica.Replica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While this node leads, brings its shard the news from each other shard that raises or ends a flag: the names that wait there, for
 * {@link LookAlikes}, and the {@link ReportsWithNoAccount} that were closed there.
 */
final class OtherShardWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OtherShardWatch.class);
    private static final Duration PACE = Duration.ofMillis(500);

    /** A ledger that has been replaced never answers. */
    private static final long LEDGER_PATIENCE_S = 5;

    private final ShardSender sender;
    private final Replica replica;
    private final int shard;
    private final List<Thread> threads;

    /** The shards whose nodes are all known to read {@link Query.ClosedAmong}. */
    private final Set<Integer> upgraded = ConcurrentHashMap.newKeySet();

    OtherShardWatch(ShardSender sender, NodeConfig node, Replica replica) {
        this.sender = sender;
        this.replica = replica;
        shard = node.shard();
        threads = IntStream.rangeClosed(1, sender.client().cluster().shardCount())
                .filter(other -> other != shard)
                .mapToObj(other ->
                        Thread.ofVirtual().name(node.name() + "-watch-" + other).start(() -> watch(other)))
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
                        compareNames(other, ledger);
                        compareReports(other, ledger);
                    }
                } catch (ExecutionException | TimeoutException e) {
                    LOG.debug("Could not get the news of shard {}", other, e);
                }
            }
        } catch (InterruptedException _) {
            LOG.debug("Stopped asking shard {} for its news", other);
        }
    }

    private void compareNames(int other, Ledger ledger)
            throws InterruptedException, ExecutionException, TimeoutException {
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

    private void compareReports(int other, Ledger ledger)
            throws InterruptedException, ExecutionException, TimeoutException {
        CompletableFuture<Query.ClosedAmong> found = new CompletableFuture<>();
        ledger.withReportsWithNoAccount(reports -> found.complete(reports.question()));
        Query.ClosedAmong question = found.get(LEDGER_PATIENCE_S, TimeUnit.SECONDS);
        if (question.reports().isEmpty() || !hasUpgraded(other)) {
            return;
        }
        ClosedReports closed = sender.client()
                .query(other, question, Consistency.CONFIRMED)
                .get()
                .value();
        if (!closed.positions().isEmpty()) {
            var _ = sender.send(shard, closed).get();
        }
    }

    private boolean hasUpgraded(int other) throws InterruptedException, ExecutionException {
        if (!upgraded.contains(other)
                && UpgradeWatch.leastOf(sender.client().status().get().stream()
                                .filter(report -> report.node().shard() == other)
                                .toList())
                        .has(RuleChange.REPORTS_WITH_NO_ACCOUNT_OPEN_A_GAP)) {
            upgraded.add(other);
        }
        return upgraded.contains(other);
    }
}
