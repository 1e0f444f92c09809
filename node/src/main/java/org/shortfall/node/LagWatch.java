package org.shortfall.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.client.Consistency;
import org.shortfall.client.Seen;
import org.shortfall.client.ShortfallClient;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.model.ApiToken;
import org.shortfall.model.Clock;
import org.shortfall.model.FirmOrder;
import org.shortfall.protocol.service.PropagationStatus;
import org.shortfall.protocol.service.Query;
import org.shortfall.replica.LackedRevocations;
import org.shortfall.replica.PropagationLag;
import org.shortfall.replica.UnconfirmedTokens;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other shards what they have accepted, so that this node knows when its shard is behind. A shard that falls
 * silent is taken to have accepted nothing new, except for shard 1, which has a {@link DecidingShardWatch}. A node that has been away itself assumes nothing until shard 1 has answered.
 */
final class LagWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LagWatch.class);
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration RETRY = Duration.ofMillis(100);
    private static final Duration GLANCE = Duration.ofMillis(5);

    /** A round takes three seconds at most, so after one this long the process must have stood still. */
    private static final Duration AWAY = PATIENCE.multipliedBy(5);

    private final Clock clock;
    private final ShortfallClient client;
    private final int shard;
    private final PropagationLag lag;
    private final UnconfirmedTokens tokens;
    private final List<Thread> threads = new ArrayList<>();
    private final @Nullable DecidingShardWatch decidingShard;
    private final List<Integer> others;
    private final Semaphore returned = new Semaphore(0);

    /** What the other shards last said, by shard. */
    private final Map<Integer, PropagationStatus> heard = new ConcurrentHashMap<>();

    private List<PropagationStatus> lacked = List.of();
    private @Nullable PropagationStatus overdue;

    /** The tokens that a shard had revoked once it had accepted so much. */
    private record Revoked(long accepted, List<String> names) {}

    /** By shard. One is asked only while this shard lacks a revocation of its. */
    private final Map<Integer, Revoked> revoked = new ConcurrentHashMap<>();

    LagWatch(ShortfallClient client, NodeConfig node, PropagationLag lag, UnconfirmedTokens tokens, Clock clock) {
        this.tokens = tokens;
        tokens.expectOtherShards();
        this.clock = clock;
        this.client = client;
        this.lag = lag;
        shard = node.shard();
        lag.setAwaitsOtherShards(true);
        others = IntStream.rangeClosed(1, client.cluster().shardCount())
                .filter(other -> other != node.shard())
                .boxed()
                .toList();
        lag.whenBack(returned::release);
        lag.setMayLackAnything(shard != FirmOrder.DECIDING_SHARD);
        decidingShard = shard == FirmOrder.DECIDING_SHARD
                ? null
                : new DecidingShardWatch(client, lag, this::doubtOverdue, clock);
        threads.add(Thread.ofVirtual().name(node.name() + "-lag").start(this::run));
        if (decidingShard != null) {
            threads.add(Thread.ofVirtual().name(node.name() + "-shard-1").start(this::watchDecidingShard));
        }
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }

    /** It has a thread of its own, since a round waits for any shard that is down. */
    private void watchDecidingShard() {
        try {
            while (true) {
                var _ = reviewDecidingShard();
                Thread.sleep(RETRY);
            }
        } catch (InterruptedException _) {
            LOG.debug("Stopped watching shard 1");
        }
    }

    private CompletableFuture<?> reviewDecidingShard() {
        return decidingShard == null ? CompletableFuture.completedFuture(true) : decidingShard.review();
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
                long startNs = clock.monotonicNs();
                // A batch is usually taken within milliseconds, so only one that is not casts a doubt.
                boolean isUpToDate = awaitTaken();
                doubtWhatIsLacked();
                if (isUpToDate) {
                    var _ = returned.tryAcquire((isUnheard() ? RETRY : PATIENCE).toMillis(), TimeUnit.MILLISECONDS);
                }
                askOtherShards();
                if (clock.monotonicNs() - startNs > AWAY.toNanos() && shard != FirmOrder.DECIDING_SHARD) {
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
        boolean isStarting = isUnheard();
        Runnable asked = lag.beginAsking();
        long askedNs = clock.monotonicNs();
        Set<Integer> current = ConcurrentHashMap.newKeySet();
        CompletableFuture<?>[] replies = others.stream()
                .map(other -> client.query(
                                other,
                                new Query.Propagation(takenFrom(other).orElse(Long.MAX_VALUE)),
                                Consistency.STALE_OK)
                        .thenCompose(status -> {
                            heard.put(other, status.value());
                            if (!status.isBehind()) {
                                current.add(other);
                            }
                            return askWhatIsRevoked(other, status);
                        }))
                .toArray(CompletableFuture<?>[]::new);
        try {
            // A node that has just started would otherwise be ready a moment before its answers are fresh.
            CompletableFuture<?> confirmed =
                    isStarting ? reviewDecidingShard() : CompletableFuture.completedFuture(true);
            CompletableFuture.allOf(CompletableFuture.allOf(replies), confirmed)
                    .get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            LOG.debug("Some shard has not said what it has accepted: {}", e.toString());
        }
        boolean isEveryShardHeard = current.size() == others.size();
        refuseWhatIsRevoked();
        if (isEveryShardHeard) {
            tokens.onConfirmed(askedNs);
        }
        asked.run();
    }

    private CompletableFuture<?> askWhatIsRevoked(int other, Seen<PropagationStatus> status) {
        if (!status.value().awaitsRevocation()
                || revokedBy(other, status.value()).isPresent()) {
            return CompletableFuture.completedFuture(true);
        }
        return client.query(other, new Query.Tokens(), Consistency.after(status.token()))
                .thenAccept(list -> revoked.put(
                        other,
                        new Revoked(
                                status.value().accepted(),
                                list.value().tokens().stream()
                                        .filter(token -> token.state() == ApiToken.State.REVOKED)
                                        .map(ApiToken::name)
                                        .toList())));
    }

    private Optional<List<String>> revokedBy(int other, PropagationStatus status) {
        return Optional.ofNullable(revoked.get(other))
                .filter(known -> known.accepted() == status.accepted())
                .map(Revoked::names);
    }

    /** A node that knows which tokens its shard has yet to revoke refuses only those. Otherwise it vouches for none. */
    private void refuseWhatIsRevoked() {
        List<Optional<List<String>>> lacked = heard.entrySet().stream()
                .filter(other -> other.getValue().awaitsRevocation() && isAhead(other))
                .map(other -> revokedBy(other.getKey(), other.getValue()))
                .toList();
        lag.setLackedRevocations(new LackedRevocations(
                lacked.stream().flatMap(Optional::stream).flatMap(List::stream).collect(Collectors.toSet()),
                lacked.stream().anyMatch(Optional::isEmpty)));
    }

    private void doubtWhatIsLacked() {
        var _ = reviewDecidingShard();
        doubt(ahead());
        refuseWhatIsRevoked();
        lag.setMayLackAnything(isUnheard());
    }

    private synchronized void doubtOverdue(PropagationStatus confirmed) {
        overdue = confirmed;
        doubt(lacked);
    }

    /** The node of shard 1 that answers a round may be behind its leader, so the confirmed answer stands beside it. */
    private synchronized void doubt(List<PropagationStatus> ofRound) {
        lacked = ofRound;
        List<PropagationStatus> all = Stream.concat(
                        ofRound.stream(),
                        Stream.ofNullable(overdue)
                                .filter(status -> isAhead(Map.entry(FirmOrder.DECIDING_SHARD, status))))
                .toList();
        lag.doubt(all.stream()
                .flatMap(status -> status.awaited().stream())
                .distinct()
                .toList());
        lag.setLacksMarginRules(all.stream().anyMatch(PropagationStatus::awaitsMarginRules));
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
                .filter(this::isAhead)
                .map(Map.Entry::getValue)
                .toList();
    }

    private boolean isAhead(Map.Entry<Integer, PropagationStatus> other) {
        long accepted = other.getValue().accepted();
        return lag.taken(other.getKey(), accepted).orElse(0) < accepted;
    }

    /** Returns false if it has run out of patience. */
    private boolean awaitTaken() throws InterruptedException {
        long startNs = clock.monotonicNs();
        while (!ahead().isEmpty()) {
            if (clock.monotonicNs() - startNs > PATIENCE.toNanos()) {
                return false;
            }
            Thread.sleep(GLANCE);
        }
        return true;
    }
}
